package io.causalkv.server.admission;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the sockets whose TLS handshake has not ended. They may use the descriptors that clients leave free, because
 * after a restart all clients arrive at once. Thread-safe.
 */
final class PendingHandshakes {
    private final int maxSocketCount;
    private final ConnectionQuota clientConnections;
    private final SequencedSet<TlsHandshake> handshakes = new LinkedHashSet<>();

    /** {@code maxSocketCount} bounds the handshakes and the admitted clients together. */
    PendingHandshakes(int maxSocketCount, ConnectionQuota clientConnections) {
        this.maxSocketCount = maxSocketCount;
        this.clientConnections = clientConnections;
    }

    /** At the limit it closes the oldest socket, so that idle ones cannot lock out peers and working clients. */
    void addHandshake(TlsHandshake handshake) {
        int maxCount = maxSocketCount - clientConnections.getCount();
        TlsHandshake evicted;
        synchronized (this) {
            handshakes.add(handshake);
            evicted = handshakes.size() > maxCount ? handshakes.removeFirst() : null;
        }
        handshake.addEndListener(() -> removeHandshake(handshake));
        if (evicted != null) {
            evicted.abortHandshake();
        }
    }

    private synchronized void removeHandshake(TlsHandshake handshake) {
        handshakes.remove(handshake);
    }
}
