package io.causalkv.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.server.admission.RequestScheduler.TurnClass;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TurnQueuesTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final TurnQueues turns = new TurnQueues();
    private final Map<TurnClass, Long> millisByClass = new EnumMap<>(TurnClass.class);
    private long nowNanos;

    @Test
    void sharesTheTimeEquallyWhateverTheTurnsCostAndEachClassHasUsedAlone() {
        addEndlessTurn(TurnClass.ORDINARY, 1);
        runTurns(10_000);
        millisByClass.clear();
        addEndlessTurn(TurnClass.LARGE_START, 10);
        addEndlessTurn(TurnClass.LARGE_STEP, 2);

        runTurns(3000);

        assertThat(millisByClass.values()).hasSize(3).allMatch(millis -> Math.abs(millis - 1000) <= 10);
    }

    @Test
    void doesNotChargeAPauseToTheClassOfItsTurn() {
        turns.addTurn(TurnClass.ORDINARY, () -> nowNanos += 10_000 * MILLISECOND_NANOS);
        runTurns(1);
        addEndlessTurn(TurnClass.ORDINARY, 1);
        addEndlessTurn(TurnClass.LARGE_START, 10);

        runTurns(100);

        assertThat(millisByClass).containsKey(TurnClass.ORDINARY);
    }

    private void addEndlessTurn(TurnClass turnClass, long durationMillis) {
        turns.addTurn(turnClass, () -> {
            nowNanos += durationMillis * MILLISECOND_NANOS;
            millisByClass.merge(turnClass, durationMillis, Long::sum);
            addEndlessTurn(turnClass, durationMillis);
        });
    }

    private void runTurns(long durationMillis) {
        long endNanos = nowNanos + durationMillis * MILLISECOND_NANOS;
        while (nowNanos < endNanos) {
            turns.runNextTurn(nowNanos, () -> nowNanos);
        }
    }
}
