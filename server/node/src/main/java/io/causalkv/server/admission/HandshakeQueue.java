package io.causalkv.server.admission;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * The sockets of one thread that wait for their TLS handshake. It starts a few in each iteration, so that started
 * handshakes finish first. It starts the newest, because the clients of the oldest are about to give up. Only that thread
 * may use it.
 */
final class HandshakeQueue {
    private static final int STARTS_PER_ITERATION = 8;

    private final EventLoop loop;
    private final SequencedSet<TlsHandshake> waiting = new LinkedHashSet<>();
    private boolean scheduled;

    HandshakeQueue(EventLoop loop) {
        this.loop = loop;
    }

    void addHandshake(TlsHandshake handshake) {
        waiting.add(handshake);
        handshake.addEndListener(() -> {
            // A handshake that ends on the node's loop has left this queue before.
            if (loop.inEventLoop()) {
                waiting.remove(handshake);
            }
        });
        scheduleStarts();
    }

    private void scheduleStarts() {
        if (!scheduled && !waiting.isEmpty()) {
            scheduled = true;
            // Unlike a task that is executed, a scheduled one lets the loop read its sockets first.
            var _ = loop.schedule(this::startHandshakes, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void startHandshakes() {
        scheduled = false;
        for (int count = 0; count < STARTS_PER_ITERATION && !waiting.isEmpty(); count++) {
            waiting.removeLast().startHandshake();
        }
        scheduleStarts();
    }
}
