package io.causalkv.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.protocol.host.HostClock;
import io.causalkv.protocol.host.NodeEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3600 * SECOND;
    private static final long STEP_MICROS = 100_000;
    private static final long START_MICROS = 1_800_000_000 * SECOND;
    private static final int PEER_COUNT = 4;

    private final ManualClock host = new ManualClock();
    private final List<NodeEvent> events = new ArrayList<>();
    private final ClusterClock clock = new ClusterClock(ProtocolConfig.DEFAULT, host, events::add);

    @Test
    void hasNoTimeUntilPeerConfirmsIt() {
        runWithPeerErrors(10 * SECOND);
        assertThat(clock.isEstablished()).isFalse();
        assertThat(clock.getTimeMicros()).isZero();

        runWithPeerErrors(STEP_MICROS, 0, 0);
        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros());
        assertThat(events).isEmpty();
    }

    @Test
    void hasNoTimeWhileItsOnlyPeerDisagrees() {
        runWithPeerErrors(10 * SECOND, HOUR);

        assertThat(clock.isEstablished()).isFalse();
    }

    @Test
    void takesMedianWhenOwnWallClockIsWrong() {
        host.errorMicros = -HOUR;

        runWithPeerErrors(STEP_MICROS, 0, 0, 0, 0);

        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros());
        assertThat(events).extracting(NodeEvent::type).containsExactly(NodeEvent.Type.CLOCK_CORRECTED);
    }

    @Test
    void ignoresMinorityOfWrongPeers() {
        runWithPeerErrors(10 * SECOND, HOUR, HOUR, 0, 0);

        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros());
    }

    @Test
    void ignoresJumpOfWallClockWhileNoPeerIsReachable() {
        runWithPeerErrors(SECOND, 0, 0, 0, 0);
        host.errorMicros = HOUR;

        runWithPeerErrors(10 * SECOND);

        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros());
    }

    @Test
    void followsMajorityOnlyAfterTwoFailureTimeouts() {
        runWithPeerErrors(SECOND, 0, 0, 0, 0);

        runWithPeerErrors(2 * SECOND, HOUR, HOUR, HOUR, 0);
        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros());

        runWithPeerErrors(STEP_MICROS, HOUR, HOUR, HOUR, 0);
        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros() + HOUR);
    }

    @Test
    void keepsTheTimeWhileItReadsMessagesThatWereQueuedDuringAPause() {
        runWithPeerErrors(SECOND, 0, 0, 0, 0);
        host.monotonicMicros += 26 * SECOND;

        runWithPeerErrors(3 * SECOND, -22 * SECOND, -22 * SECOND, -22 * SECOND, -22 * SECOND);
        runWithPeerErrors(4 * SECOND);

        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros());
        assertThat(events).isEmpty();
    }

    @Test
    void followsAMajorityThatStaysBehind() {
        runWithPeerErrors(SECOND, 0, 0, 0, 0);

        runWithPeerErrors(12 * SECOND, -HOUR, -HOUR, -HOUR, 0);

        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros() - HOUR);
    }

    @Test
    void leavesASlowStartTimeAlthoughNoMajorityOfClocksAgrees() {
        runWithPeerErrors(STEP_MICROS, -SECOND, -SECOND, -SECOND, -SECOND);
        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros() - SECOND);

        runWithPeerErrors(3 * SECOND, -400_000, -300_000, 300_000, HOUR);

        assertThat(clock.getTimeMicros()).isEqualTo(host.getTrueMicros());
    }

    @Test
    void assignsIncreasingPositionsAboveTheFloor() {
        runWithPeerErrors(SECOND, 0, 0, 0, 0);
        long nowMicros = clock.getTimeMicros();

        assertThat(clock.assignPosition(0)).isEqualTo(nowMicros);
        assertThat(clock.assignPosition(0)).isEqualTo(nowMicros + 1);
        assertThat(clock.assignPosition(nowMicros + 500)).isEqualTo(nowMicros + 501);
        assertThat(clock.peekPosition(0)).isEqualTo(nowMicros + 502);
        assertThat(clock.assignPosition(0)).isEqualTo(nowMicros + 502);
    }

    /** Advances the time, with a sample in each step from one peer for each element of {@code errorsMicros}. */
    private void runWithPeerErrors(long durationMicros, long... errorsMicros) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += STEP_MICROS) {
            host.monotonicMicros += STEP_MICROS;
            for (int peerId = 0; peerId < errorsMicros.length; peerId++) {
                clock.addSample(peerId, host.getTrueMicros() + errorsMicros[peerId]);
            }
            clock.updateOffset(PEER_COUNT);
        }
    }

    private static final class ManualClock implements HostClock {
        private long monotonicMicros;
        private long errorMicros;

        long getTrueMicros() {
            return START_MICROS + monotonicMicros;
        }

        @Override
        public long getMonotonicMicros() {
            return monotonicMicros;
        }

        @Override
        public long getWallClockMicros() {
            return getTrueMicros() + errorMicros;
        }
    }
}
