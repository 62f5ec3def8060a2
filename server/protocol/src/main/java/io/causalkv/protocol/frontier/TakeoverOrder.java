package io.causalkv.protocol.frontier;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.node.LocalNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The order in which the nodes of each site become its aggregator. It is a hash of their ids, so that the aggregators of
 * different sites rarely share a shard. Only a few nodes at a time may take over or are probed, which bounds the
 * connections that a start or a stall of the whole cluster opens.
 */
final class TakeoverOrder {
    /** The number of nodes of a site that are admitted at a time. */
    static final int CANDIDATE_COUNT = 3;

    private static final int GOLDEN_RATIO_HASH = 0x9E3779B9;
    private static final Comparator<Integer> ORDER = Comparator.comparingInt(nodeId -> nodeId * GOLDEN_RATIO_HASH);

    private final LocalNode node;
    private int indexedEpoch = -1;
    private Map<Integer, List<Integer>> nodeIdsBySiteId = Map.of();

    TakeoverOrder(LocalNode node) {
        this.node = node;
    }

    static boolean precedesNode(int nodeId, int otherId) {
        return ORDER.compare(nodeId, otherId) < 0;
    }

    /** Returns the nodes of each site, in order. */
    Map<Integer, List<Integer>> getNodeIdsBySiteId() {
        ClusterMap map = node.getMap();
        if (indexedEpoch != map.getEpoch()) {
            indexedEpoch = map.getEpoch();
            nodeIdsBySiteId = map.getNodes().stream()
                    .map(Node::id)
                    .sorted(ORDER)
                    .collect(Collectors.groupingBy(id -> map.getNode(id).siteId(), TreeMap::new, Collectors.toList()));
        }
        return nodeIdsBySiteId;
    }

    List<Integer> listCandidateIds(int siteId) {
        return Objects.requireNonNull(getNodeIdsBySiteId().get(siteId)).stream()
                .limit(CANDIDATE_COUNT)
                .toList();
    }

    /** Returns the nodes of this node's site, in order; none if the map does not have this node. */
    List<Integer> getOwnSiteNodeIds() {
        Node self = node.getMap().findNode(node.id());
        return self == null
                ? List.of()
                : Objects.requireNonNull(getNodeIdsBySiteId().get(self.siteId()));
    }

    /** Returns for how long this node defers to the nodes before it that pass {@code mayTakeOver}. */
    long computeDelayMicros(IntPredicate mayTakeOver) {
        long rank = getOwnSiteNodeIds().stream()
                .takeWhile(id -> id != node.id())
                .filter(mayTakeOver::test)
                .count();
        return rank / CANDIDATE_COUNT * node.getTimeoutMicros()
                + rank % CANDIDATE_COUNT * 2 * node.config().tickMicros();
    }
}
