package io.causalkv.server;

import java.io.Closeable;
import java.io.IOException;

/**
 * A service that runs inside a node, such as the Redis protocol or the status page. A module provides one through
 * {@link java.util.ServiceLoader}; the node process starts those on its class path.
 */
public interface NodeService {
    /** Starts the service, off the event loop, once the node has replayed its log. The result stops it. */
    Closeable start(NodeContext node) throws IOException;
}
