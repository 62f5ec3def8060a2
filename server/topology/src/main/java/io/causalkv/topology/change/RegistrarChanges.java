package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.RegistrarTerm;
import java.util.List;
import java.util.Map;

/**
 * Keeps the registrars of the site sessions in step with the nodes. Their successors take a node that has left the map
 * for stopped, so a running node leaves only after it has learned that it is no registrar.
 */
record RegistrarChanges(ClusterMap current, Target target, Map<Integer, NodeProgress> reports) {
    /** Returns {@code next} with registrars that are neither dead nor about to leave the map. */
    ClusterMap recordTerms(ClusterMap next) {
        List<Node> candidates = Layout.mergeNodes(next, target.placement(), List.of()).stream()
                .filter(node -> !target.deadNodes().contains(node.id()))
                .toList();
        return RegistrarTerm.recordTerms(current, next, candidates);
    }

    boolean isRegistrar(Node node) {
        return findTermEndEpoch(node) == Integer.MAX_VALUE;
    }

    boolean mayGrantLeases(Node node) {
        NodeProgress report = reports.get(node.id());
        return !target.deadNodes().contains(node.id())
                && (report == null ? 0 : report.epoch()) < findTermEndEpoch(node);
    }

    /** Returns the epoch at which the last term of {@code node} ended, the maximum if it has not, or 0 if it had none. */
    private int findTermEndEpoch(Node node) {
        int endEpoch = 0;
        for (int siteId = 0; siteId < current.getSites().size(); siteId++) {
            int nextTermEpoch = Integer.MAX_VALUE;
            for (RegistrarTerm term : RegistrarTerm.listTerms(current, siteId).reversed()) {
                endEpoch = term.nodeIds().contains(node.id()) ? Math.max(endEpoch, nextTermEpoch) : endEpoch;
                nextTermEpoch = term.firstEpoch();
            }
        }
        return endEpoch;
    }
}
