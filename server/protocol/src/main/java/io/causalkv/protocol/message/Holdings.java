package io.causalkv.protocol.message;

import io.causalkv.core.context.Context;
import java.util.List;

/**
 * What one node, or a set of nodes, contributes to the frontier.
 *
 * @param limits the writes that their replicas hold, apart from {@code lags}
 */
public record Holdings(NodeStates nodes, Context limits, List<ReplicaLag> lags) {}
