package io.causalkv.server.peer;

import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Notices two processes with one node id, whose connections keep superseding each other. */
public final class DuplicateDetector {
    /** A late connection of a process that has ended causes two returns: its own, and that of its successor. */
    private static final int MIN_RETURN_COUNT = 8;

    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** {@code returnCount} counts the consecutive changes between the same two incarnations. */
    private record History(long incarnation, long previousIncarnation, SocketAddress address, int returnCount) {}

    private final Map<Integer, History> historiesByNodeId = new HashMap<>();
    private long nextReportNanos = Long.MIN_VALUE;

    /** Records a connection from {@code address}. Returns the address of the other process, at most once a minute, or null. */
    public @Nullable SocketAddress recordConnection(
            int nodeId, long incarnation, SocketAddress address, long nowNanos) {
        History last = historiesByNodeId.putIfAbsent(nodeId, new History(incarnation, incarnation, address, 0));
        if (last == null || last.incarnation == incarnation) {
            return null;
        }
        int returnCount = last.previousIncarnation == incarnation ? last.returnCount + 1 : 0;
        historiesByNodeId.put(nodeId, new History(incarnation, last.incarnation, address, returnCount));
        if (returnCount < MIN_RETURN_COUNT || nowNanos < nextReportNanos) {
            return null;
        }
        nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
        return last.address;
    }
}
