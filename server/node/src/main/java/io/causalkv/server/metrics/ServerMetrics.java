package io.causalkv.server.metrics;

import io.causalkv.core.ErrorCode;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Counters and distributions with a single writer. Only the node's loop may use them. */
public final class ServerMetrics {
    /** A count that only grows. */
    public enum Counter {
        GET_REQUESTS,
        SCAN_REQUESTS,
        WRITE_REQUESTS,
        TRANSACTION_REQUESTS,
        OTHER_REQUESTS,
        SLOW_REQUESTS,
        CLIENT_RECEIVED_BYTES,
        CLIENT_SENT_BYTES,
        PEER_RECEIVED_BYTES,
        PEER_SENT_BYTES,
        PEER_SENT_MESSAGES,
        /** Messages for a peer that was unreachable, or whose buffer was full. */
        PEER_DROPPED_MESSAGES,
        PEER_CONNECTS,
        /** Connections that were closed before or because of their first frame. */
        REJECTED_CONNECTIONS,
        /** Clients that were disconnected because they stopped reading or left a frame unfinished. */
        STALLED_CONNECTIONS
    }

    /** A distribution of durations. Request latencies are sampled, and run from arrival to reply. */
    public enum Timer {
        GET_LATENCY,
        SCAN_LATENCY,
        WRITE_LATENCY,
        TRANSACTION_LATENCY,
        LOOP_ITERATION
    }

    private final long[] counts = new long[Counter.values().length];
    private final long[] refusalCounts = new long[ErrorCode.values().length];
    private final Map<Timer, DurationHistogram> timers = new EnumMap<>(Timer.class);

    public void addCount(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    public long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    public void countRefusal(ErrorCode code) {
        refusalCounts[code.ordinal()]++;
    }

    public void recordDuration(Timer timer, long durationNanos) {
        getHistogram(timer).recordDuration(durationNanos);
    }

    /** Adds all values to {@code target}, under their Prometheus names. */
    public void exportValues(Map<String, Long> target) {
        for (Counter counter : Counter.values()) {
            target.put(formatName(counter) + "_total", counts[counter.ordinal()]);
        }
        for (ErrorCode code : ErrorCode.values()) {
            target.put("refusals_total{cause=\"" + code + "\"}", refusalCounts[code.ordinal()]);
        }
        for (Timer timer : Timer.values()) {
            getHistogram(timer).exportValues(formatName(timer), target);
        }
    }

    private DurationHistogram getHistogram(Timer timer) {
        return timers.computeIfAbsent(timer, _ -> new DurationHistogram());
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
