package io.causalkv.simulator.scenario;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Site;
import io.causalkv.simulator.host.Endpoint;
import java.util.Collection;

/** The target of a fault: whole sites with their clients, and single nodes. */
public record Scope(NodeSet siteIds, NodeSet nodeIds, boolean inverted) {
    public static final Scope EVERYTHING = ofNodes().invertScope();

    public static Scope ofNodes(int... nodeIds) {
        return new Scope(NodeSet.EMPTY, NodeSet.of(nodeIds), false);
    }

    public static Scope ofNodes(Collection<Integer> nodeIds) {
        return ofNodes(nodeIds.stream().mapToInt(Integer::intValue).toArray());
    }

    public static Scope ofSites(Collection<Site> sites) {
        return new Scope(NodeSet.of(sites.stream().mapToInt(Site::id).toArray()), NodeSet.EMPTY, false);
    }

    public Scope invertScope() {
        return new Scope(siteIds, nodeIds, !inverted);
    }

    public boolean containsEndpoint(Endpoint endpoint) {
        boolean listed = siteIds.contains(endpoint.siteId())
                || (endpoint.nodeId() != Endpoint.NO_NODE && nodeIds.contains(endpoint.nodeId()));
        return listed != inverted;
    }

    @Override
    public String toString() {
        return (inverted ? "all but " : "") + (siteIds.isEmpty() ? "nodes " + nodeIds : "sites " + siteIds);
    }
}
