package io.causalkv.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.server.metrics.RecentSamples.Sample;
import java.util.HashMap;
import org.junit.jupiter.api.Test;

class RequestRecorderTest {
    private static final long MILLISECOND = 1_000_000;
    private static final Key HOT_KEY = Key.of("carts", "hot");
    private static final Key OTHER_KEY = Key.of("carts", "other");
    private static final Reply REPLY = new Reply.Failure(1, ErrorCode.TIMEOUT, "");

    private final ServerMetrics metrics = new ServerMetrics();
    private final RequestRecorder recorder = new RequestRecorder(metrics);

    @Test
    void estimatesTheShareOfAKeyThatIsNeverFirstInABatch() {
        for (long nowNanos = 0; nowNanos < 5000 * MILLISECOND; nowNanos += 5 * MILLISECOND) {
            for (int index = 0; index < 100; index++) {
                recorder.recordReply(RequestKind.GET, index < 50 ? OTHER_KEY : HOT_KEY, REPLY, nowNanos, nowNanos);
            }
        }

        var samples = recorder.takeSnapshot(4999 * MILLISECOND).requests();

        assertThat(samples.stream().mapToInt(Sample::eventCount).sum()).isEqualTo(100_000);
        // The bounds are six standard deviations from the mean.
        assertThat(samples.stream().filter(sample -> sample.value().key().equals(HOT_KEY)))
                .hasSizeBetween(400, 600);
        assertThat(recorder.takeSnapshot(10_000 * MILLISECOND).requests()).isEmpty();
    }

    @Test
    void countsEverySlowRequestAndKeepsOneASecondForFiveMinutes() {
        for (long endMillis = 1000; endMillis < 4000; endMillis += 100) {
            recorder.recordReply(
                    RequestKind.GET, HOT_KEY, REPLY, (endMillis - 300) * MILLISECOND, endMillis * MILLISECOND);
            recorder.recordReply(
                    RequestKind.WRITE, OTHER_KEY, REPLY, (endMillis - 300) * MILLISECOND, endMillis * MILLISECOND);
        }

        var values = new HashMap<String, Long>();
        metrics.exportValues(values);
        assertThat(values).containsEntry("slow_requests_total", 30L);
        assertThat(recorder.takeSnapshot(4000 * MILLISECOND).slowRequests())
                .hasSize(3)
                .allMatch(request -> request.key().equals(HOT_KEY));
        assertThat(recorder.takeSnapshot(305_000 * MILLISECOND).slowRequests()).isEmpty();
    }
}
