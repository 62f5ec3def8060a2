package io.causalkv.protocol.message;

import io.causalkv.core.context.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * The intersection of the reports that one aggregator has received.
 *
 * @param incarnation a random number that identifies this term of the aggregator
 * @param sequence increases with each summary of the incarnation
 * @param ageMicros how long relays have held the summary; 0 only if it comes from the aggregator itself
 * @param heardSiteIds the sites whose summaries reach the aggregator
 * @param directAggregatorIds the aggregators whose summaries reach it without a relay
 * @param holdings null if no node reports
 */
public record SiteSummary(
        int aggregatorId,
        int incarnation,
        long sequence,
        long ageMicros,
        NodeSet heardSiteIds,
        NodeSet directAggregatorIds,
        @Nullable Holdings holdings) {
    public NodeSet getReportingNodes() {
        return holdings == null ? NodeSet.EMPTY : holdings.nodes().reporting();
    }

    public SiteSummary withAge(long newAgeMicros) {
        return new SiteSummary(
                aggregatorId, incarnation, sequence, newAgeMicros, heardSiteIds, directAggregatorIds, holdings);
    }
}
