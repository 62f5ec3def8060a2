package io.causalkv.client.transport;

import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Combines the requests to a distant node into one socket write for each interval. A write costs the client and the
 * node more than several requests, and a client's remote reads are spread over so many nodes that each would have its
 * own. A request waits only if the connection has already sent in this interval. See journal/node-speed.md.
 */
final class RequestPacer {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final EventLoop loop;
    private final FrameWriter writer;
    private final List<Request> heldRequests = new ArrayList<>();
    private boolean timerScheduled;

    /** The end of the interval of the last paced write. Intervals are aligned, so that connections share wake-ups. */
    private long intervalEndNanos;

    RequestPacer(EventLoop loop, FrameWriter writer) {
        this.loop = loop;
        this.writer = writer;
    }

    /** Sends {@code request} with the next write, and after those that are held. */
    void sendRequest(Request request) {
        releaseRequests();
        writer.writeFrame(RequestCodec::writeRequest, request);
    }

    /** Sends {@code request} within {@link #INTERVAL_NANOS}. */
    void sendPacedRequest(Request request) {
        if (writer.isFlushScheduled() || (!timerScheduled && tryStartInterval())) {
            sendRequest(request);
            return;
        }
        heldRequests.add(request);
        if (!timerScheduled) {
            timerScheduled = true;
            var unused = loop.schedule(
                    this::handleTimer, intervalEndNanos - loop.ticker().nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void handleTimer() {
        timerScheduled = false;
        if (!heldRequests.isEmpty()) {
            tryStartInterval();
            releaseRequests();
        }
    }

    private boolean tryStartInterval() {
        long nowNanos = loop.ticker().nanoTime();
        if (nowNanos < intervalEndNanos) {
            return false;
        }
        intervalEndNanos = (nowNanos / INTERVAL_NANOS + 1) * INTERVAL_NANOS;
        return true;
    }

    private void releaseRequests() {
        if (!heldRequests.isEmpty()) {
            heldRequests.forEach(request -> writer.writeFrame(RequestCodec::writeRequest, request));
            heldRequests.clear();
        }
    }
}
