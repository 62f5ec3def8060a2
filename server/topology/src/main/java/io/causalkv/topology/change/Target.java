package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The state that a cluster is moving to, or has reached.
 *
 * @param version 0 for a cluster that was never changed, and one more for each change
 * @param placement the final sites, nodes, rings and members; its epochs and roles have no meaning
 * @param nextNodeId above every node id that the cluster has ever used or reserved
 * @param nextBlockIdsBySiteId the next id of each site that has a partly used block; see {@link NodeIdAllocator}
 * @param nextIndexes by site id, above every node index that the site has ever used
 * @param deadNodes removed nodes that will not return, so nothing waits for them
 * @param forced whether to proceed where {@link LossRisk acknowledged writes may be lost}
 * @param maxCopiesPerNode how many shards a node may copy, or be copied from, at a time
 */
public record Target(
        int version,
        ClusterMap placement,
        int nextNodeId,
        Map<Integer, Integer> nextBlockIdsBySiteId,
        List<Integer> nextIndexes,
        NodeSet deadNodes,
        boolean forced,
        int maxCopiesPerNode) {
    public static final int DEFAULT_MAX_COPIES_PER_NODE = 2;

    /** Returns the target whose placement is {@code map}. */
    public static Target createInitial(ClusterMap map) {
        ClusterProperties properties = map.getProperties();
        int nextNodeId =
                map.getNodes().stream().mapToInt(node -> node.id() + 1).reduce(properties.nextNodeId(), Math::max);
        int[] nextIndexes = Arrays.copyOf(
                properties.nextIndexes().stream().mapToInt(Integer::intValue).toArray(),
                map.getSites().size());
        map.getNodes()
                .forEach(node -> nextIndexes[node.siteId()] = Math.max(nextIndexes[node.siteId()], node.index() + 1));
        return new Target(
                0,
                map,
                nextNodeId,
                Map.of(),
                Arrays.stream(nextIndexes).boxed().toList(),
                NodeSet.EMPTY,
                false,
                DEFAULT_MAX_COPIES_PER_NODE);
    }

    /** Returns this target with none of {@code runningNodes} among its dead nodes. */
    public Target withRunningNodes(NodeSet runningNodes) {
        return new Target(
                version,
                placement,
                nextNodeId,
                nextBlockIdsBySiteId,
                nextIndexes,
                deadNodes.subtract(runningNodes),
                forced,
                maxCopiesPerNode);
    }
}
