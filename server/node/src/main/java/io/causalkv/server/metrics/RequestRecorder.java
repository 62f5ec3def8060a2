package io.causalkv.server.metrics;

import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.server.metrics.RecentSamples.Sample;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.security.Principal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the latency of requests, a sample of their keys and users, and the slow ones. Only the node's loop may use it. */
public final class RequestRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestRecorder.class);
    private static final int MAX_SLOW_REQUEST_COUNT = 8;
    private static final long SLOW_REQUEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SLOW_REQUEST_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** A prime, so that a periodic mix of requests is sampled evenly. */
    private static final int HISTOGRAM_SAMPLE_INTERVAL = 31;

    /** A request that has been answered at {@code endNanos}. */
    public record FinishedRequest(RequestKind kind, Key key, long durationNanos, long endNanos) {}

    /** A copy of the records, taken at {@code nowNanos}. */
    public record Snapshot(
            List<Sample<FinishedRequest>> requests,
            List<Sample<String>> userNames,
            List<FinishedRequest> slowRequests,
            long nowNanos) {}

    private final ServerMetrics metrics;
    private final RecentSamples<FinishedRequest> requests = new RecentSamples<>();
    private final RecentSamples<String> userNames = new RecentSamples<>();
    private final ArrayDeque<FinishedRequest> slowRequests = new ArrayDeque<>();
    private int requestsUntilSample;
    private long omittedSlowCount;

    public RequestRecorder(ServerMetrics metrics) {
        this.metrics = metrics;
    }

    public void countRequest(RequestKind kind) {
        metrics.addCount(kind.counter, 1);
    }

    /** Counts a request or Redis command at the node that has authenticated its client. */
    public void countUser(Principal principal, long nowNanos) {
        if (principal != Principal.UNRESTRICTED && userNames.countEvent(nowNanos)) {
            userNames.setSample(principal.getName());
        }
    }

    /** Returns whether the next reply is recorded in a histogram, for which the caller reads the clock again. */
    public boolean isHistogramDue() {
        return requestsUntilSample == 0;
    }

    public void recordReply(RequestKind kind, Key key, Reply reply, long arrivalNanos, long nowNanos) {
        long durationNanos = nowNanos - arrivalNanos;
        if (requestsUntilSample-- == 0) {
            requestsUntilSample = HISTOGRAM_SAMPLE_INTERVAL - 1;
            metrics.recordDuration(kind.timer, durationNanos);
        }
        sampleRequest(kind, key, durationNanos, nowNanos);
        if (durationNanos >= kind.slowNanos) {
            recordSlowRequest(new FinishedRequest(kind, key, durationNanos, nowNanos), reply);
        }
    }

    public void sampleRequest(RequestKind kind, Key key, long durationNanos, long nowNanos) {
        if (requests.countEvent(nowNanos)) {
            requests.setSample(new FinishedRequest(kind, key, durationNanos, nowNanos));
        }
    }

    public Snapshot takeSnapshot(long nowNanos) {
        slowRequests.removeIf(request -> nowNanos - request.endNanos > SLOW_REQUEST_RETENTION_NANOS);
        return new Snapshot(
                requests.listSamples(nowNanos), userNames.listSamples(nowNanos), List.copyOf(slowRequests), nowNanos);
    }

    /** The log names no key, because its readers need no right on the keyspace. */
    private void recordSlowRequest(FinishedRequest request, Reply reply) {
        metrics.addCount(Counter.SLOW_REQUESTS, 1);
        if (!slowRequests.isEmpty()
                && request.endNanos - slowRequests.getLast().endNanos < SLOW_REQUEST_INTERVAL_NANOS) {
            omittedSlowCount++;
            return;
        }
        if (slowRequests.size() == MAX_SLOW_REQUEST_COUNT) {
            slowRequests.remove();
        }
        slowRequests.add(request);
        LOGGER.info(
                "event=slow_request kind={} keyspace={} duration_ms={} outcome={} omitted={}",
                request.kind,
                request.key.getKeyspace(),
                TimeUnit.NANOSECONDS.toMillis(request.durationNanos),
                reply instanceof Reply.Failure failure ? failure.code() : "OK",
                omittedSlowCount);
        omittedSlowCount = 0;
    }
}
