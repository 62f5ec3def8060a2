package io.causalkv.protocol.message;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The nodes that take part in the frontier.
 *
 * @param reporting the nodes with a replica that bounds the frontier, or with no replica
 * @param stopped those of them whose own streams have stopped or are capped, and the running nodes whose replicas the frontier has all passed. The other reporting nodes are <em>live</em>
 * @param busy whether any of them needs the frontier to advance every tick
 * @param hiddenLimits limits above a cap that their hidden writes depend on, or an empty context
 */
public record NodeStates(NodeSet reporting, NodeSet stopped, boolean busy, Context hiddenLimits) {
    public static final NodeStates NONE = new NodeStates(NodeSet.EMPTY, NodeSet.EMPTY, false, Context.EMPTY);

    public NodeSet computeLiveNodes() {
        return reporting.subtract(stopped);
    }

    /** Returns a 64-bit hash, by which an aggregator tells whether a node has these states. */
    public long computeHash() {
        return stopped.computeHash(
                reporting.computeHash(HashCommon.murmurHash3(2L * hiddenLimits.hashCode() + (busy ? 1 : 0))));
    }
}
