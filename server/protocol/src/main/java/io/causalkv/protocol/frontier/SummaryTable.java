package io.causalkv.protocol.frontier;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.SiteSummary;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The latest {@link SiteSummary} of each aggregator, its owner's included, and what they prove about connectivity. */
final class SummaryTable {
    /** The number of ticks without a direct summary after which the other aggregators relay it. */
    static final int DIRECT_SILENCE_TICKS = RoundSchedule.STATUS_INTERVAL_TICKS + 2;

    private static final class HeardSummary {
        private SiteSummary summary;
        private long heardAtMicros;
        private long heardDirectlyAtMicros = Long.MIN_VALUE / 2;
        /** Whether another aggregator has taken over all nodes of the summary. */
        private boolean superseded;

        HeardSummary(SiteSummary summary) {
            this.summary = summary;
        }
    }

    private final LocalNode node;
    private final Map<Integer, HeardSummary> summariesByAggregatorId = new TreeMap<>();
    private List<HeardSummary> current = List.of();

    SummaryTable(LocalNode node) {
        this.node = node;
    }

    void addSummary(int senderId, SiteSummary summary) {
        HeardSummary known = summariesByAggregatorId.get(summary.aggregatorId());
        // Incarnations have no order, and a relay may still hold a summary of the previous one.
        boolean isNew = known == null
                || (summary.incarnation() == known.summary.incarnation()
                        ? summary.sequence() > known.summary.sequence()
                        : summary.ageMicros() == 0 || isSilent(known.heardAtMicros, node.getTimeoutMicros() / 2));
        HeardSummary heard =
                summariesByAggregatorId.computeIfAbsent(summary.aggregatorId(), _ -> new HeardSummary(summary));
        if (isNew) {
            heard.summary = summary;
            heard.heardAtMicros = node.getMonotonicMicros() - summary.ageMicros();
            heard.superseded = false;
        }
        if (senderId == summary.aggregatorId()) {
            heard.heardDirectlyAtMicros = node.getMonotonicMicros();
        }
    }

    /** Selects the summaries that the other methods use: those that have neither timed out nor been superseded. */
    void selectCurrent() {
        var candidates = new ArrayList<HeardSummary>();
        for (HeardSummary heard : summariesByAggregatorId.values()) {
            heard.superseded = heard.superseded || (current.contains(heard) && isStale(heard) && hasSuccessor(heard));
            if (!heard.superseded) {
                candidates.add(heard);
            }
        }
        current = FailureDetector.selectCurrent(node, candidates, heard -> heard.heardAtMicros);
    }

    List<Holdings> listHoldings() {
        return current.stream()
                .map(heard -> heard.summary.holdings())
                .filter(Objects::nonNull)
                .toList();
    }

    NodeSet getAggregatorIds() {
        return collectAggregatorIds(_ -> true);
    }

    NodeSet getDirectAggregatorIds() {
        return collectAggregatorIds(heard -> !isSilent(heard.heardDirectlyAtMicros, getDirectSilenceMicros()));
    }

    /** Returns the aggregators that were heard within {@code windowMicros} and that hear this node's site too. */
    NodeSet findMutualAggregatorIds(long windowMicros) {
        int siteId = node.getMap().getNode(node.id()).siteId();
        return collectAggregatorIds(heard -> !isSilent(heard.heardAtMicros, windowMicros)
                && (heard.summary.aggregatorId() == node.id()
                        || heard.summary.heardSiteIds().contains(siteId)));
    }

    /** Returns the sites whose summaries were heard within {@code windowMicros}. */
    NodeSet findHeardSiteIds(long windowMicros) {
        var siteIds = new BitSet();
        for (HeardSummary heard : summariesByAggregatorId.values()) {
            Node aggregator = node.getMap().findNode(heard.summary.aggregatorId());
            if (aggregator != null && !isSilent(heard.heardAtMicros, windowMicros)) {
                siteIds.set(aggregator.siteId());
            }
        }
        return NodeSet.copyOf(siteIds);
    }

    /** Returns the other aggregators that are heard, but that do not hear this one directly. */
    NodeSet findUnreachedAggregatorIds() {
        return collectAggregatorIds(heard -> heard.summary.aggregatorId() != node.id()
                && !heard.summary.directAggregatorIds().contains(node.id()));
    }

    /** Returns this aggregator's summary, and those that {@code targetId} is not known to receive directly. */
    List<SiteSummary> listSummariesFor(int targetId) {
        HeardSummary target = summariesByAggregatorId.get(targetId);
        NodeSet directIds = target == null || isStale(target) ? NodeSet.EMPTY : target.summary.directAggregatorIds();
        var summaries = new ArrayList<SiteSummary>();
        for (HeardSummary heard : current) {
            int aggregatorId = heard.summary.aggregatorId();
            if (aggregatorId == node.id()) {
                summaries.add(heard.summary);
            } else if (aggregatorId != targetId && !directIds.contains(aggregatorId)) {
                summaries.add(heard.summary.withAge(Math.max(1, node.getMonotonicMicros() - heard.heardAtMicros)));
            }
        }
        return summaries;
    }

    private boolean hasSuccessor(HeardSummary stale) {
        NodeSet nodeIds = stale.summary.getReportingNodes();
        return !nodeIds.isEmpty()
                && current.stream()
                        .anyMatch(other -> !isStale(other)
                                && other.summary.getReportingNodes().containsAll(nodeIds));
    }

    private NodeSet collectAggregatorIds(Predicate<HeardSummary> condition) {
        var ids = new BitSet();
        for (HeardSummary heard : current) {
            ids.set(heard.summary.aggregatorId(), condition.test(heard));
        }
        return NodeSet.copyOf(ids);
    }

    private boolean isStale(HeardSummary heard) {
        return isSilent(heard.heardAtMicros, getDirectSilenceMicros());
    }

    private long getDirectSilenceMicros() {
        return DIRECT_SILENCE_TICKS * node.config().tickMicros();
    }

    private boolean isSilent(long heardAtMicros, long windowMicros) {
        return node.getMonotonicMicros() - heardAtMicros > windowMicros;
    }
}
