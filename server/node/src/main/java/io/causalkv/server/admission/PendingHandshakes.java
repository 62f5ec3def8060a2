package io.causalkv.server.admission;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the sockets whose TLS handshake has not ended. They may use the descriptors that clients leave free, because
 * after a restart all clients arrive at once. Thread-safe.
 */
final class PendingHandshakes {
    private final AdmissionLimits limits;
    private final ConnectionQuota clientConnections;
    private final SequencedSet<TlsHandshake> handshakes = new LinkedHashSet<>();

    PendingHandshakes(AdmissionLimits limits, ConnectionQuota clientConnections) {
        this.limits = limits;
        this.clientConnections = clientConnections;
    }

    /** At the limit it closes the oldest socket, so that idle ones cannot lock out peers and working clients. */
    void addHandshake(TlsHandshake handshake) {
        int maxCount = limits.handshakeCount() + limits.clientConnectionCount() - clientConnections.getCount();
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
