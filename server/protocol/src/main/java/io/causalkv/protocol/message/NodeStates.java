package io.causalkv.protocol.message;

import io.causalkv.core.context.NodeSet;

/**
 * The nodes that take part in the frontier.
 *
 * @param reporting the nodes with a replica that bounds the frontier, or with no replica
 * @param stopped those of them whose own streams have stopped or are capped; the others are <em>live</em>
 * @param busy whether any of them needs the frontier to advance every tick
 */
public record NodeStates(NodeSet reporting, NodeSet stopped, boolean busy) {
    public static final NodeStates NONE = new NodeStates(NodeSet.EMPTY, NodeSet.EMPTY, false);

    private static final long BUSY_HASH_SEED = 0x9E3779B97F4A7C15L;

    public NodeSet computeLiveNodes() {
        return reporting.subtract(stopped);
    }

    /** Returns a 64-bit hash, by which an aggregator tells whether a node has these states. */
    public long computeHash() {
        return stopped.computeHash(reporting.computeHash(busy ? BUSY_HASH_SEED : 0));
    }
}
