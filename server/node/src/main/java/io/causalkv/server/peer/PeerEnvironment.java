package io.causalkv.server.peer;

import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.security.NodeSecurity;

/**
 * What all peer connections of a node share.
 *
 * @param bufferBytes the unsent output of one connection at which further messages are dropped
 * @param silenceTimeoutNanos how long sent data may remain unacknowledged before its connection counts as dead
 */
public record PeerEnvironment(
        NodeLoop loop, NodeSecurity security, ServerMetrics metrics, long bufferBytes, long silenceTimeoutNanos) {}
