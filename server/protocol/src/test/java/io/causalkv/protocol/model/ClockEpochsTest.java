package io.causalkv.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Stamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origin 0 has a gap from second 10 to second 21, and every stamp names a later gap. */
class ClockEpochsTest {
    private static final long SECOND = 1_000_000;
    private static final GapTable.Range RANGE = createRange(1);

    private final ClockEpochs origins = new ClockEpochs();

    @ParameterizedTest
    @CsvSource({"1,true", "20,false", "30,true", "49,false", "50,false", "80,false", "90,true"})
    void suspectsOnlyTheOriginsOfNoLoggedRestartSinceTheGap(long stampSeconds, boolean expected) {
        logOrigins(0, 1, 20, 50, 80);

        assertThat(mayBeIssuedWithoutGap(stampSeconds)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1", "30", "49", "90"})
    void suspectsNoOriginIfTimeHasNotRestartedInsideTheGap(long stampSeconds) {
        logOrigins(0, 1, 50, 80);

        assertThat(mayBeIssuedWithoutGap(stampSeconds)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"49,true", "50,false"})
    void suspectsEveryUnloggedOriginIfTheStampNamesNoKnownGap(long stampSeconds, boolean expected) {
        logOrigins(0, 1, 20, 50, 80);
        var stamp = new Stamp(stampSeconds * SECOND, 35 * SECOND);

        assertThat(origins.mayBeIssuedWithoutGap(stamp, 0, RANGE, Long.MAX_VALUE, false))
                .isEqualTo(expected);
    }

    @Test
    void suspectsAnOriginUnderWhichTheFrontierPassedTheGapWithoutIt() {
        logOrigins(0, 1, 30);
        logOrigins(40, 50);

        assertThat(mayBeIssuedWithoutGap(30)).isTrue();
    }

    /** A {@code gapOriginSeconds} of 0 is {@link StreamGap#UNKNOWN_CLOCK_EPOCH}. */
    @ParameterizedTest
    @CsvSource({
        "20,1,true",
        "20,20,false",
        "20,30,true",
        "20,50,false",
        "20,90,true",
        "0,1,true",
        "0,30,true",
        "0,50,false",
        "0,90,true"
    })
    void suspectsTheOriginsOfTheLostPeriodAfterAMissedRestart(
            long gapOriginSeconds, long stampSeconds, boolean expected) {
        logOrigins(0, 1, 50, 80);
        var stamp = new Stamp(stampSeconds * SECOND, 35 * SECOND);

        assertThat(origins.mayBeIssuedWithoutGap(stamp, 0, createRange(gapOriginSeconds), Long.MAX_VALUE, true))
                .isEqualTo(expected);
    }

    private static GapTable.Range createRange(long clockEpochSeconds) {
        return new GapTable.Range(0, 10 * SECOND, 10 * SECOND, 21 * SECOND, false, clockEpochSeconds * SECOND);
    }

    private void logOrigins(long frontierSeconds, long... originSeconds) {
        for (long seconds : originSeconds) {
            origins.raiseOrigin(seconds * SECOND, Context.of(0, frontierSeconds * SECOND), GapTable.EMPTY);
        }
    }

    private boolean mayBeIssuedWithoutGap(long stampSeconds) {
        return origins.mayBeIssuedWithoutGap(
                new Stamp(stampSeconds * SECOND, 35 * SECOND), 0, RANGE, Long.MAX_VALUE, true);
    }
}
