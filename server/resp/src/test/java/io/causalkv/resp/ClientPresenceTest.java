package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Version;
import io.causalkv.resp.ClientPresence.SocketState;
import io.causalkv.server.admission.PauseDetector;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientPresenceTest {
    private static final long TICK_MILLIS = 40;

    private final PauseDetector pauses = new PauseDetector();
    private final PauseDetector briefPauses = PauseDetector.createBriefPauseDetector();
    private long nowNanos;
    private boolean acknowledged;
    private @Nullable SocketState socketState = new SocketState(true, 0);
    private final ClientPresence presence = new ClientPresence(
            () -> nowNanos,
            () -> pauses.recordTime(nowNanos),
            () -> briefPauses.recordTime(nowNanos),
            () -> acknowledged,
            () -> socketState);

    @BeforeEach
    void connectClient() {
        runLoop(1000);
        presence.recordInput(true);
    }

    @Test
    void neverLimitsAConnectedClient() {
        runLoop(60_000);

        assertThat(presence.hasExpired()).isFalse();
        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(getMicros());

        pauseLoop(4000);
        assertThat(presence.hasExpired()).isFalse();
        runLoop(1000);

        assertThat(presence.hasExpired()).isFalse();
        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(getMicros());
    }

    @Test
    void trustsAnOpenSocketAfterAShortPauseOnlyOnceItHasBeenRead() {
        long pauseStartMicros = getMicros();
        presence.recordReading(false);
        pauseLoop(3000);
        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(pauseStartMicros);
        runLoop(1200);
        assertThat(presence.isUndecided()).isTrue();

        presence.recordReading(true);
        runLoop(280);

        assertThat(presence.isUndecided()).isFalse();
        assertThat(presence.mayHaveLeft()).isFalse();
        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(getMicros());
    }

    @Test
    void keepsAnUnreadOpenSocketThatAcceptsRepliesAfterAShortPause() {
        presence.recordReading(false);
        pauseLoop(4300);
        for (int count = 0; count < 50; count++) {
            assertThat(presence.hasExpired()).isFalse();
            runLoop(40);
            presence.recordSentReply();
        }

        assertThat(presence.mayHaveLeft()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 4900})
    void trustsAnUnreadSocketAfterAPauseOnceItsReplyIsAcknowledged(int pauseMillis) {
        presence.recordReading(false);
        presence.recordBacklog(true);
        pauseLoop(pauseMillis);
        presence.detectPause();
        runLoop(400);
        presence.recordSentReply();
        runLoop(40);
        assertThat(presence.isUndecided()).isTrue();

        acknowledged = true;

        assertThat(presence.hasExpired()).isFalse();
        assertThat(presence.mayHaveLeft()).isFalse();
    }

    @Test
    void waitsForAReplyThatTheSitesSessionDelaysAfterAPause() {
        presence.recordReading(false);
        pauseLoop(4900);
        presence.detectPause();

        runLoop(2000);

        assertThat(presence.isUndecided()).isTrue();
    }

    @Test
    void datesABacklogAtItsLastReplyAlsoAfterTheReset() {
        presence.recordReading(false);
        presence.recordBacklog(true);
        for (int count = 0; count < 50; count++) {
            runLoop(200);
            presence.recordSentReply();
            assertThat(presence.mayHaveLeft()).isFalse();
        }
        long replyMicros = getMicros();
        runLoop(40);
        var own = new Version(getMicros(), 0);
        presence.recordOwnWrite(own);
        runLoop(240);
        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(replyMicros);
        assertThat(presence.isLaterWrite(own, getMicros())).isFalse();

        runLoop(2000);
        presence.recordSentReply();
        presence.recordClose();

        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(replyMicros);
    }

    @Test
    void probesASilentBacklogBeforeItsContactTimeExpires() {
        presence.recordReading(false);
        presence.recordBacklog(true);
        for (int count = 0; count < 4; count++) {
            acknowledged = false;
            runLoop(3000);
            assertThat(presence.hasExpired()).isFalse();
            assertThat(presence.needsProbe()).isFalse();
            runLoop(1000);
            assertThat(presence.needsProbe()).isTrue();
            presence.recordSentReply();
            assertThat(presence.needsProbe()).isFalse();
            acknowledged = true;
            presence.detectPause();
        }
    }

    @Test
    void waitsOnceForTheAcknowledgmentOfARefusal() {
        presence.recordReading(false);
        presence.recordBacklog(true);
        runLoop(9000);
        assertThat(presence.isUndecided()).isFalse();

        presence.recordRefusal();
        assertThat(presence.isUndecided()).isTrue();

        runLoop(1000);
        presence.recordRefusal();
        assertThat(presence.isUndecided()).isFalse();
    }

    @Test
    void trustsASocketWhoseBacklogHasBeenRead() {
        presence.recordReading(false);
        presence.recordBacklog(true);
        runLoop(400);
        assertThat(presence.isUndecided()).isTrue();

        presence.recordReading(true);
        presence.recordBacklog(false);
        runLoop(10_000);

        assertThat(presence.hasExpired()).isFalse();
        assertThat(presence.mayHaveLeft()).isFalse();
    }

    @Test
    void datesASecondPauseAtTheLastConfirmedReply() {
        presence.recordReading(false);
        pauseLoop(4000);
        presence.detectPause();
        long replyMicros = getMicros();
        presence.recordSentReply();
        runLoop(520);
        presence.recordSentReply();

        pauseLoop(2000);

        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(replyMicros);
        assertThat(presence.mayHaveLeft()).isTrue();
    }

    @Test
    void keepsAHalfClosedClientForAsLongAsItAcceptsReplies() {
        presence.recordEndOfInput();
        for (int count = 0; count < 100; count++) {
            runLoop(200);
            presence.recordSentReply();
            assertThat(presence.hasExpired()).isFalse();
        }
        assertThat(presence.mayHaveLeft()).isFalse();

        runLoop(5000);

        assertThat(presence.hasExpired()).isTrue();
    }

    @Test
    void takesNoEvidenceFromRepliesThatPrecedeTheReset() {
        presence.recordEndOfInput();
        runLoop(4800);
        presence.recordSentReply();
        runLoop(40);
        presence.recordSentReply();
        runLoop(200);

        assertThat(presence.hasExpired()).isTrue();
    }

    @Test
    void datesAnEndOfInputAtTheStartOfThePauseBeforeIt() {
        long pauseStartMicros = getMicros();
        pauseLoop(3000);
        runLoop(80);

        presence.recordEndOfInput();

        assertThat(presence.hasExpired()).isFalse();
        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(pauseStartMicros);
    }

    @Test
    void datesAnEndOfInputAtTheEarliestUndrainedPause() {
        long pauseStartMicros = getMicros();
        pauseLoop(1500);
        runLoop(40);
        pauseLoop(2000);

        presence.recordEndOfInput();

        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(pauseStartMicros);
    }

    @Test
    void drainsAShorterSecondPauseForAsLongAsTheFirst() {
        pauseLoop(2000);
        runLoop(960);
        long pauseStartMicros = getMicros();
        pauseLoop(1500);
        runLoop(80);

        presence.recordEndOfInput();

        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(pauseStartMicros);
    }

    @Test
    void datesAnEndOfInputAfterABriefPauseOneTickAfterItsData() {
        long receiptMicros = getMicros() + 20_000;
        pauseLoop(200);
        socketState = new SocketState(false, 180_000_000);
        presence.recordInput(true);

        presence.recordEndOfInput();

        assertThat(presence.createVersionTimeLimiter(presence.getLastInputNanos())
                        .applyAsLong(getMicros()))
                .isEqualTo(receiptMicros + 10_000);
    }

    /** In the last case the receive buffer was full, so the end of the command arrived after the pause. */
    @ParameterizedTest
    @CsvSource({"200, 180, 178", "200, 4, 2", "30, 20, 28", "200, 0, 150"})
    void checksTheKeyOfAWriteThatABriefPauseHasDelayed(int pauseMillis, int inputAgeMillis, int laterWriteAgeMillis) {
        pauseLoop(pauseMillis);
        socketState = new SocketState(false, inputAgeMillis * 1_000_000L);
        presence.recordInput(true);

        presence.recordEndOfInput();

        assertThat(presence.canDateWrite(0, nowNanos, getMicros())).isFalse();
        assertThat(presence.mayBeDelayedByPause(nowNanos)).isFalse();
        assertThat(presence.isLaterWrite(new Version(getMicros() - laterWriteAgeMillis * 1000L, 0), getMicros()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void checksNoKeyForAHalfClosedConnectionThatNoPauseHasDelayed(int pauseMillis) {
        pauseLoop(pauseMillis);
        runLoop(40);
        presence.recordConnectionAge(4_000_000);
        socketState = new SocketState(false, 4_000_000);
        presence.recordInput(true);

        presence.recordEndOfInput();

        assertThat(presence.canDateWrite(getMicros() - 1, nowNanos, getMicros()))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "300, true"})
    void appliesAPauseOnlyToConnectionsFromBeforeItsEnd(int connectionAgeMillis, boolean expectedDelayed) {
        pauseLoop(2000);
        runLoop(40);
        pauseLoop(400);
        runLoop(200);
        presence.recordConnectionAge(connectionAgeMillis * 1_000_000L);
        presence.recordInput(true);

        presence.recordEndOfInput();

        assertThat(presence.mayBeDelayedByPause(nowNanos)).isEqualTo(expectedDelayed);
    }

    @ParameterizedTest
    @CsvSource({"40, 500000, false", "160, 1000, false", "160, 500000, true"})
    void refusesAfterABriefPauseOnlyInputThatMayHaveFilledTheReceiveBuffer(
            int pauseMillis, int byteCount, boolean expectedDelayed) {
        pauseLoop(pauseMillis);
        presence.recordInput(true);
        presence.countInputBytes(byteCount);

        presence.recordEndOfInput();

        assertThat(presence.mayBeDelayedByPause(nowNanos)).isEqualTo(expectedDelayed);
    }

    @ParameterizedTest
    @CsvSource({"200, 2048, true, true", "200, 32768, false, true", "200, 32767, false, false", "40, 65536, true, false"
    })
    void checksTheKeyOnAnOpenSocketOnlyIfABriefPauseMayHaveFilledIt(
            int pauseMillis, int byteCount, boolean mayHaveUnreadInput, boolean expectedCheck) {
        var laterVersion = new Version(getMicros() + 1000, 0);
        pauseLoop(pauseMillis);

        readInput(byteCount, mayHaveUnreadInput);

        assertThat(presence.canDateWrite(0, nowNanos, getMicros())).isEqualTo(!expectedCheck);
        assertThat(presence.isLaterWrite(laterVersion, getMicros())).isEqualTo(expectedCheck);
        assertThat(presence.mayBeDelayedByPause(nowNanos)).isFalse();
        assertThat(presence.createVersionTimeLimiter(nowNanos).applyAsLong(getMicros()))
                .isEqualTo(getMicros());
    }

    @Test
    void checksTheKeyAfterABriefPauseThatFollowsALongOneAndAReply() {
        pauseLoop(300);
        readInput(16, false);
        presence.recordSentReply();
        acknowledged = true;
        presence.detectPause();
        acknowledged = false;
        assertThat(presence.mayHaveLeft()).isFalse();
        var laterVersion = new Version(getMicros() + 1000, 0);
        pauseLoop(180);

        readInput(2048, true);

        assertThat(presence.isLaterWrite(laterVersion, getMicros())).isTrue();
    }

    @Test
    void endsTheBacklogOfABriefPauseOnceItHasBeenRead() {
        pauseLoop(200);
        readInput(2048, true);
        presence.recordBacklog(false);
        runLoop(200);
        assertThat(presence.isUndecided()).isTrue();

        runLoop(80);

        assertThat(presence.isUndecided()).isFalse();
        assertThat(presence.mayHaveLeft()).isFalse();
    }

    @Test
    void trustsTheBacklogOfABriefPauseOnceAReplyIsAcknowledged() {
        pauseLoop(200);
        readInput(2048, true);
        presence.recordSentReply();
        assertThat(presence.isUndecided()).isTrue();

        acknowledged = true;
        presence.recordInput(false);
        presence.detectBacklogFromBriefPause(true);

        assertThat(presence.mayHaveLeft()).isFalse();
    }

    @Test
    void expiresNoNewPipelineAfterALongSeriesOfBriefPauses() {
        for (int index = 0; index < 100; index++) {
            pauseLoop(200);
        }

        readInput(2048, true);

        assertThat(presence.hasExpired()).isFalse();
    }

    @Test
    void detectsAnUnpolledEndOfInputWhenItDatesAWrite() {
        runLoop(400);
        long queryMicros = getMicros();
        presence.detectEndOfInput();
        var limiter = presence.createVersionTimeLimiter(presence.getLastInputNanos());
        pauseLoop(200);
        socketState = new SocketState(false, 600_000_000);

        assertThat(limiter.applyAsLong(getMicros())).isEqualTo(queryMicros);
    }

    @Test
    void datesAResetBeforeAnyUndetectedPause() {
        runLoop(4000);
        socketState = null;

        presence.recordClose();

        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(getMicros() - 250_000);
    }

    @Test
    void neverLimitsAnEstablishedSocketAfterABriefPause() {
        pauseLoop(200);
        socketState = new SocketState(true, 180_000_000);
        presence.recordInput(true);

        presence.detectEndOfInput();

        assertThat(presence.mayHaveLeft()).isFalse();
        assertThat(presence.limitVersionTime(getMicros())).isEqualTo(getMicros());
    }

    @Test
    void datesAWriteAtItsArrivalWhileItCanBeAcknowledged() {
        long pauseStartMicros = getMicros();
        pauseLoop(4000);
        presence.recordInput(true);
        long arrivalMicros = getMicros();
        var limiter = presence.createVersionTimeLimiter(presence.getLastInputNanos());
        assertThat(presence.isDecidedByReading()).isTrue();
        runLoop(400);
        presence.recordInput(false);

        presence.recordEndOfInput();
        assertThat(presence.isDecidedByReading()).isFalse();
        assertThat(limiter.applyAsLong(getMicros())).isEqualTo(arrivalMicros);

        presence.recordClose();
        assertThat(limiter.applyAsLong(getMicros())).isEqualTo(pauseStartMicros);
    }

    @Test
    void boundsTheBackdatingOfACommandFromABacklog() {
        presence.recordReading(false);
        presence.recordBacklog(true);
        runLoop(3000);

        presence.recordReading(true);
        presence.recordInput(false);

        assertThat(presence.isDecidedByReading()).isFalse();
        assertThat(presence.createVersionTimeLimiter(presence.getLastInputNanos())
                        .applyAsLong(getMicros()))
                .isEqualTo(getMicros());
    }

    @Test
    void datesAWriteAtAnOldContactTimeOnlyIfItHadArrivedByThen() {
        long inputNanos = presence.getLastInputNanos();
        presence.recordReading(false);
        presence.recordBacklog(true);
        long contactMicros = getMicros();
        runLoop(2000);

        assertThat(presence.canDateWrite(contactMicros - 1, inputNanos, getMicros()))
                .isTrue();
        assertThat(presence.canDateWrite(contactMicros, inputNanos, getMicros()))
                .isFalse();
        assertThat(presence.canDateWrite(contactMicros - 1, nowNanos, getMicros()))
                .isFalse();
    }

    @Test
    void distrustsInputAfterALongPauseUntilTheClientSendsANewCommand() {
        pauseLoop(6000);
        presence.recordInput(true);
        runLoop(2000);
        assertThat(presence.hasExpired()).isTrue();

        presence.recordInput(true);

        assertThat(presence.hasExpired()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trustsAConnectionFromAfterALongPauseOnceItHasBeenRead(boolean isFromPause) {
        pauseLoop(20_000);
        runLoop(200);
        presence.recordConnectionAge(isFromPause ? 300_000_000 : 0);
        presence.recordInput(true);
        assertThat(presence.hasExpired()).isTrue();
        assertThat(presence.isUndecided()).isEqualTo(!isFromPause);

        runLoop(1000);

        assertThat(presence.hasExpired()).isEqualTo(isFromPause);
    }

    @Test
    void tellsLaterWritesFromEarlierAndOwnOnes() {
        var earlier = new Version(getMicros() - 1, 0);
        presence.recordClose();
        runLoop(200);
        var own = new Version(getMicros() - 1, 0);
        presence.recordOwnWrite(own);

        assertThat(presence.isLaterWrite(earlier, getMicros())).isFalse();
        assertThat(presence.isLaterWrite(own, getMicros())).isFalse();
        assertThat(presence.isLaterWrite(new Version(own.timestamp(), 1), getMicros()))
                .isTrue();
        assertThat(presence.isLaterWrite(new Version(getMicros(), 0), getMicros()))
                .isTrue();
    }

    private void readInput(int byteCount, boolean mayHaveUnreadInput) {
        presence.recordInput(true);
        presence.countInputBytes(byteCount);
        presence.detectBacklogFromBriefPause(mayHaveUnreadInput);
    }

    private long getMicros() {
        return nowNanos / 1000;
    }

    private void runLoop(long millis) {
        for (long elapsed = 0; elapsed < millis; elapsed += TICK_MILLIS) {
            pauseLoop(TICK_MILLIS);
        }
    }

    private void pauseLoop(long millis) {
        nowNanos += millis * 1_000_000;
        pauses.recordTime(nowNanos);
        briefPauses.recordTime(nowNanos);
    }
}
