package io.causalkv.topology.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.topology.change.SilenceTracker.Observation;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** When a voter adopts the start of the silence of node 0 from another. All times are in seconds. */
class SilenceAdoptionTest {
    private final SilenceTracker tracker = new SilenceTracker();
    private long lastPollMicros;

    @Test
    void keepsAnAdoptedStartUntilTheNodeAnswers() {
        recordPoll(500, true);
        adoptStart(100, 495);
        recordPoll(510, true);
        assertStart(100);

        recordPoll(520, false);
        recordPoll(530, true);
        assertStart(530);
    }

    @Test
    void ignoresAnObserverWhosePollsEndedLongBeforeItsOwn() {
        recordPoll(500, true);
        adoptStart(100, 469);

        assertStart(500);
    }

    @Test
    void ignoresASilenceDuringWhichItGotAnAnswer() {
        recordPoll(490, false);
        recordPoll(500, true);
        recordPoll(600, true);

        adoptStart(100, 600);
        assertStart(600);

        adoptStart(495, 600);
        assertStart(495);
    }

    @Test
    void forgetsAnAdoptedStartAfterAnInterruption() {
        recordPoll(500, true);
        adoptStart(100, 500);

        recordPoll(531, true);

        assertStart(531);
    }

    @Test
    void adoptsNothingForANodeThatAnswers() {
        recordPoll(500, false);
        adoptStart(100, 500);
        recordPoll(510, true);

        assertStart(510);
    }

    private void recordPoll(long seconds, boolean isSilent) {
        tracker.recordPoll(isSilent ? NodeSet.of(0) : NodeSet.EMPTY, NodeSet.EMPTY, TimeUnit.SECONDS.toNanos(seconds));
        lastPollMicros = TimeUnit.SECONDS.toMicros(seconds);
    }

    private void adoptStart(long startSeconds, long lastPollSeconds) {
        tracker.adoptStarts(
                new Observation(
                        TimeUnit.SECONDS.toMicros(lastPollSeconds), Map.of(0, TimeUnit.SECONDS.toMicros(startSeconds))),
                lastPollMicros);
    }

    private void assertStart(long expectedSeconds) {
        assertThat(tracker.computeSilenceStarts(lastPollMicros))
                .isEqualTo(Map.of(0, TimeUnit.SECONDS.toMicros(expectedSeconds)));
    }
}
