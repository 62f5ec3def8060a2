package io.causalkv.server.admission;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the sockets whose TLS handshake or whose authentication has not ended. They may use the descriptors that clients leave free, because
 * after a restart all clients arrive at once. Thread-safe.
 */
final class PendingHandshakes {
    private final int maxSocketCount;
    private final ConnectionQuota clientConnections;
    private final SequencedSet<Runnable> closers = new LinkedHashSet<>();

    /** {@code maxSocketCount} bounds the handshakes and the admitted clients together. */
    PendingHandshakes(int maxSocketCount, ConnectionQuota clientConnections) {
        this.maxSocketCount = maxSocketCount;
        this.clientConnections = clientConnections;
    }

    /**
     * Counts the socket that {@code closer} closes, and returns the action that ends this. At the limit it closes the
     * oldest socket, so that idle ones cannot lock out peers and working clients.
     */
    Runnable addSocket(Runnable closer) {
        int maxCount = maxSocketCount - clientConnections.getCount();
        Runnable evicted;
        synchronized (this) {
            closers.add(closer);
            evicted = closers.size() > maxCount ? closers.removeFirst() : null;
        }
        if (evicted != null) {
            evicted.run();
        }
        return () -> removeSocket(closer);
    }

    private synchronized void removeSocket(Runnable closer) {
        closers.remove(closer);
    }
}
