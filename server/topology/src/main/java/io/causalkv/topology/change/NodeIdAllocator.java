package io.causalkv.topology.change;

import java.util.HashMap;
import java.util.Map;

/**
 * Assigns unused node ids. A token names the nodes of a failed site as runs of consecutive ids, so a large site takes its
 * ids from blocks of its own, which are aligned to their size.
 */
final class NodeIdAllocator {
    private static final int BLOCK_SIZE = 64;
    /** A smaller site has few runs in any case, and blocks would only make the sets of ids longer. */
    private static final int MIN_NODE_COUNT_FOR_BLOCKS = 16;

    private final Map<Integer, Integer> nextBlockIdsBySiteId;
    private int nextNodeId;

    NodeIdAllocator(Target previous) {
        nextNodeId = previous.nextNodeId();
        nextBlockIdsBySiteId = new HashMap<>(previous.nextBlockIdsBySiteId());
    }

    /** Returns the id for one more node at a site that has {@code siteNodeCount}. */
    int allocateId(int siteId, long siteNodeCount) {
        Integer nodeId = nextBlockIdsBySiteId.remove(siteId);
        if (nodeId == null) {
            if (siteNodeCount < MIN_NODE_COUNT_FOR_BLOCKS) {
                return nextNodeId++;
            }
            nodeId = Math.ceilDiv(nextNodeId, BLOCK_SIZE) * BLOCK_SIZE;
            nextNodeId = nodeId + BLOCK_SIZE;
        }
        if ((nodeId + 1) % BLOCK_SIZE != 0) {
            nextBlockIdsBySiteId.put(siteId, nodeId + 1);
        }
        return nodeId;
    }

    int getNextNodeId() {
        return nextNodeId;
    }

    Map<Integer, Integer> getNextBlockIdsBySiteId() {
        return Map.copyOf(nextBlockIdsBySiteId);
    }
}
