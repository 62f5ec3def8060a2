package io.causalkv.server;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in the reverse order of their creation, each once, even if some fail. Thread-safe. */
final class ResourceStack implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResourceStack.class);

    private final ArrayDeque<Closeable> resources = new ArrayDeque<>();

    synchronized void addResource(Closeable resource) {
        resources.push(resource);
    }

    @Override
    public synchronized void close() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (IOException | RuntimeException e) {
                LOGGER.warn("event=close_failed", e);
            }
        }
    }
}
