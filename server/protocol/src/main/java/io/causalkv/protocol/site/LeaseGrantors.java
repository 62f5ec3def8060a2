package io.causalkv.protocol.site;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The lease grantors of one {@link LeaseGrantorTerm}.
 *
 * @param siteNodeCount the number of nodes of the site, each of which may be a holder
 */
public record LeaseGrantors(int siteId, int termEpoch, NodeSet nodeIds, int siteNodeCount) {
    /** The messages that one tick may cost a lease grantor for each direction, unless the site has more nodes. */
    private static final int MESSAGES_PER_TICK = 64;

    public static LeaseGrantors selectFor(ClusterMap map, int siteId) {
        return listTerms(map, siteId).getLast();
    }

    /** See {@link LeaseGrantorTerm#listTerms}. */
    static List<LeaseGrantors> listTerms(ClusterMap map, int siteId) {
        int siteNodeCount = (int)
                map.getNodes().stream().filter(node -> node.siteId() == siteId).count();
        return LeaseGrantorTerm.listTerms(map, siteId).stream()
                .map(term -> new LeaseGrantors(
                        siteId,
                        term.firstEpoch(),
                        NodeSet.of(term.nodeIds().stream().mapToInt(id -> id).toArray()),
                        siteNodeCount))
                .toList();
    }

    public int getMajorityCount() {
        return nodeIds.toBitSet().cardinality() / 2 + 1;
    }

    boolean isSameTerm(LeaseGrantors other) {
        return termEpoch == other.termEpoch && nodeIds.equals(other.nodeIds);
    }

    public boolean hasMajority(IntPredicate condition) {
        return nodeIds.stream().filter(condition).count() >= getMajorityCount();
    }

    /** Returns how often in one tick a holder may report, and a lease grantor may start a round. */
    int getBroadcastsPerTick() {
        return Math.max(1, MESSAGES_PER_TICK / Math.max(1, siteNodeCount));
    }
}
