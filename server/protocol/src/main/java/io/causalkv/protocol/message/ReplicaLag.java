package io.causalkv.protocol.message;

import io.causalkv.core.context.NodeSet;

/**
 * The streams in which one replica does not bound the frontier.
 *
 * @param isPassed whether the frontier has passed the replica, so that it bounds none of its streams
 * @param origins the live origins whose streams have stalled; for a passed replica, only the node itself if its own has
 */
public record ReplicaLag(int nodeId, int shardId, boolean isPassed, NodeSet origins) {}
