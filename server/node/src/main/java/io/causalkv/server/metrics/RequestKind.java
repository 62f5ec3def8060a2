package io.causalkv.server.metrics;

import com.fasterxml.jackson.annotation.JsonValue;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.metrics.ServerMetrics.Timer;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** A kind of request for data, with its metrics. A write is slow later than a read, because it waits for another site. */
public enum RequestKind {
    GET(Counter.GET_REQUESTS, Timer.GET_LATENCY, 250),
    SCAN(Counter.SCAN_REQUESTS, Timer.SCAN_LATENCY, 250),
    WRITE(Counter.WRITE_REQUESTS, Timer.WRITE_LATENCY, 1000),
    TRANSACTION(Counter.TRANSACTION_REQUESTS, Timer.TRANSACTION_LATENCY, 1000);

    final Counter counter;
    final Timer timer;
    final long slowNanos;

    RequestKind(Counter counter, Timer timer, long slowMillis) {
        this.counter = counter;
        this.timer = timer;
        slowNanos = TimeUnit.MILLISECONDS.toNanos(slowMillis);
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
