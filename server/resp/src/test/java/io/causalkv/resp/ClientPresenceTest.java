package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Version;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are in milliseconds. */
class ClientPresenceTest {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long POLL_MILLIS = 40;
    private static final long KERNEL_TICK_MILLIS = 10;
    private static final int WINDOW_BYTES = 64 << 10;
    private static final int TCP_CLOSE = 7;

    private long nowMillis;
    private long pauseBeforeClockReadMillis;
    private long currentPollMillis;
    private long previousPollMillis;
    private long handshakeMillis;
    private long lastDataMillis;
    private int tcpState = SocketState.TCP_ESTABLISHED;
    private int unreadBytes;
    private boolean hasUnacknowledgedOutput;
    private boolean hasQueuedOutput;
    private boolean isClosedByNode;

    private final ClientPresence.Host host = new ClientPresence.Host() {
        @Override
        public long readTimeNanos() {
            nowMillis += pauseBeforeClockReadMillis;
            return nowMillis * NANOS_PER_MILLI;
        }

        @Override
        public long toClusterMicros(long timeNanos) {
            return timeNanos / 1000;
        }

        @Override
        public long getPreviousPollNanos() {
            return previousPollMillis * NANOS_PER_MILLI;
        }

        @Override
        public long readConnectionAgeNanos() {
            return (nowMillis - handshakeMillis) * NANOS_PER_MILLI;
        }

        @Override
        public long readRoundTripNanos() {
            return NANOS_PER_MILLI;
        }

        @Override
        public SocketState readSocketState() {
            long tickCount = nowMillis / KERNEL_TICK_MILLIS - lastDataMillis / KERNEL_TICK_MILLIS;
            long ageNanos = tickCount * KERNEL_TICK_MILLIS * NANOS_PER_MILLI;
            return isClosedByNode ? null : new SocketState(tcpState, ageNanos, unreadBytes, hasUnacknowledgedOutput);
        }

        @Override
        public boolean hasQueuedOutput() {
            return hasQueuedOutput;
        }
    };

    private ClientPresence presence = new ClientPresence(host);

    @BeforeEach
    void connectClient() {
        runLoop(1000);
        receiveData(16);
        readInput();
        assertThat(presence.checkConnected()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 14, 200, 4000, 20_000})
    void provesAnOpenSocketWithLittleInputAfterAnyPause(int pauseMillis) {
        runLoop(60_000);
        receiveData((32 << 10) - 1);
        pauseLoop(pauseMillis);
        readInput();

        assertThat(presence.checkConnected()).isTrue();
        assertThat(presence.hasExpired()).isFalse();
        assertThat(readContactMillis()).isEqualTo(nowMillis);
    }

    @Test
    void provesEachCommandDuringRepeatedPauses() {
        for (int index = 0; index < 100; index++) {
            receiveData(16);
            pauseLoop(400);
            readInput();
            assertThat(presence.checkConnected()).isTrue();
            runLoop(80);
        }
    }

    @ParameterizedTest
    @CsvSource({"14, 32768", "200, 32768", "200, 65536", "3000, 65536"})
    void distrustsAnOpenSocketWhoseWindowMayHaveFilled(int pauseMillis, int byteCount) {
        long pauseStartMillis = nowMillis;
        receiveData(byteCount);
        pauseLoop(pauseMillis);
        readInput();

        assertThat(readContactMillis()).isEqualTo(pauseStartMillis);
    }

    @Test
    void countsTheUnreadInputBehindASmallRead() {
        long pauseStartMillis = nowMillis;
        receiveData(WINDOW_BYTES);
        pauseLoop(200);
        while (unreadBytes > 0) {
            unreadBytes -= 2048;
            presence.recordInput(2048, true);
        }

        assertThat(readContactMillis()).isEqualTo(pauseStartMillis);
    }

    @Test
    void provesASocketOnlyAfterItsBacklogHasDrained() {
        long backlogStartMillis = startBacklog();
        runLoop(1200);
        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);

        presence.recordFlow(true, false);
        readInput();
        runLoop(200);
        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);

        runLoop(80);
        assertThat(presence.checkConnected()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"16, true, 0", "65536, true, 80", "16, false, 161", "65536, false, 161"})
    void endsABacklogWithAnAcknowledgedReply(int nextByteCount, boolean acknowledged, int expectedAgeMillis) {
        receiveData(WINDOW_BYTES);
        readInput();
        pauseLoop(1);
        sendReply();
        hasUnacknowledgedOutput = !acknowledged;
        runLoop(160);
        receiveData(nextByteCount);
        readInput();

        assertThat(nowMillis - readContactMillis()).isEqualTo(expectedAgeMillis);
    }

    @Test
    void distrustsASocketThatTheNodeDoesNotReadEvenWithLittleUnreadInput() {
        long backlogStartMillis = startBacklog();
        unreadBytes = 1000;
        pauseLoop(500);

        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
    }

    @Test
    void takesNoProofFromPollsThatSkippedTheSocket() {
        long backlogStartMillis = startBacklog();
        runLoop(1200);
        presence.recordFlow(true, false);
        runLoop(POLL_MILLIS);
        readInput();

        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 4900, 9000})
    void runsABacklogAtItsStartOnceAReplyIsAcknowledged(int pauseMillis) {
        long backlogStartMillis = startBacklog();
        pauseLoop(pauseMillis);
        runLoop(400);
        long replyMillis = sendReply();
        runLoop(120);
        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
        assertThat(presence.mayHaveHalfClosed()).isFalse();

        hasUnacknowledgedOutput = false;

        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
        assertThat(presence.hasExpired()).isFalse();
        assertThat(presence.mayHaveHalfClosed()).isTrue();
        assertThat(presence.computeArrivalDelay(replyMillis * NANOS_PER_MILLI)).isZero();
        assertThat(presence.mayExceedContact()).isEqualTo(nowMillis - backlogStartMillis > 5000);
    }

    @Test
    void keepsTheContactTimeOfABacklogThatEndsInAHalfClose() {
        long backlogStartMillis = startBacklog();
        pauseLoop(2000);
        presence.recordFlow(true, false);
        readInput();
        receiveData(1000);
        readInput();
        endInput();
        for (int index = 0; index < 5; index++) {
            runLoop(200);
            sendAcknowledgedReply();
        }

        assertThat(presence.hasHalfClosed()).isTrue();
        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {WINDOW_BYTES, WINDOW_BYTES / 16})
    void takesNoProofFromRepliesThatAreAcknowledgedWhileABacklogDrains(int readByteCount) {
        long pauseStartMillis = nowMillis;
        receiveData(WINDOW_BYTES);
        pauseLoop(2000);
        readInput();
        for (int windowIndex = 0; windowIndex < 16; windowIndex++) {
            nowMillis++;
            sendReply();
            for (int byteCount = 0; byteCount < WINDOW_BYTES; byteCount += readByteCount) {
                hasUnacknowledgedOutput = byteCount + readByteCount < WINDOW_BYTES;
                receiveData(readByteCount);
                pauseLoop(2);
                readInput();
            }
        }

        assertThat(readContactMillis()).isEqualTo(pauseStartMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsABacklogAtItsStartAfterAReset(boolean closesSocket) {
        long backlogStartMillis = startBacklog();
        runLoop(200);
        sendAcknowledgedReply();
        runLoop(2000);
        sendReply();
        tcpState = TCP_CLOSE;
        hasUnacknowledgedOutput = false;
        isClosedByNode = closesSocket;
        presence.recordEndOfInput();

        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
        assertThat(presence.isReset()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4, false", "6, true"})
    void provesABacklogOnlyByMoreDataThanASendBufferHolds(int mebibyteCount, boolean expectedProven) {
        long pauseStartMillis = nowMillis;
        pauseLoop(200);
        long firstReadMillis = nowMillis;
        for (int byteCount = 0; byteCount <= mebibyteCount << 20; byteCount += WINDOW_BYTES) {
            receiveData(WINDOW_BYTES);
            readInput();
            pauseLoop(1);
        }

        assertThat(readContactMillis()).isEqualTo(expectedProven ? firstReadMillis : pauseStartMillis);
    }

    @Test
    void runsABacklogOnlyWhileTheClientHasUnreadReplies() {
        long backlogStartMillis = startBacklog();
        sendAcknowledgedReply();
        hasQueuedOutput = true;
        presence.recordFlow(false, true);
        runLoop(10_000);
        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
        assertThat(presence.hasExpired()).isFalse();

        pauseLoop(5040);
        hasQueuedOutput = false;

        assertThat(readContactMillis()).isEqualTo(backlogStartMillis);
        assertThat(presence.hasExpired()).isTrue();
    }

    @Test
    void requestsOneProbeAtATimeAndNoneAfterTheEndOfInput() {
        startBacklog();
        runLoop(4000);
        assertThat(presence.needsProbe()).isTrue();
        sendReply();
        assertThat(presence.needsProbe()).isFalse();
        hasUnacknowledgedOutput = false;
        presence.checkConnected();
        assertThat(presence.needsProbe()).isTrue();

        endInput();

        assertThat(presence.needsProbe()).isFalse();
    }

    @Test
    void expiresASilentBacklogAfterFiveSeconds() {
        startBacklog();
        runLoop(5000);
        assertThat(presence.checkConnected()).isFalse();
        assertThat(presence.hasExpired()).isFalse();

        runLoop(POLL_MILLIS);

        assertThat(presence.hasExpired()).isTrue();
    }

    @Test
    void expiresNoNewPipelineAfterALongSeriesOfPauses() {
        for (int index = 0; index < 100; index++) {
            pauseLoop(200);
        }
        receiveData(WINDOW_BYTES);
        readInput();

        assertThat(presence.hasExpired()).isFalse();
    }

    @Test
    void keepsAHalfClosedClientForAsLongAsItAcceptsReplies() {
        endInput();
        for (int index = 0; index < 100; index++) {
            runLoop(200);
            sendAcknowledgedReply();
            assertThat(presence.hasExpired()).isFalse();
        }

        runLoop(5040);

        assertThat(presence.checkConnected()).isFalse();
        assertThat(presence.hasExpired()).isTrue();
    }

    @Test
    void takesNoProofFromRepliesThatAProxyAcceptsBeforeItsReset() {
        endInput();
        runLoop(4800);
        sendAcknowledgedReply();
        runLoop(40);
        sendAcknowledgedReply();
        runLoop(200);

        assertThat(presence.hasExpired()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"14, 0, 0", "200, 0, 0", "3000, 0, 0", "180, 2, 300", "300, 2, 180", "1500, 40, 2000", "2000, 960, 1500"
    })
    void datesAnEndOfInputAtItsLastDataWhateverPausesFollow(int firstMillis, int runMillis, int secondMillis) {
        nowMillis += 12;
        long sendMillis = nowMillis;
        receiveData(16);
        pauseLoop(firstMillis - 12);
        // The loop handles other sockets of the same poll first.
        nowMillis += runMillis + secondMillis;
        readInput();
        endInput();

        assertThat(readContactMillis()).isBetween(sendMillis - 2 * KERNEL_TICK_MILLIS, sendMillis);
        long arrivalDelayMillis = presence.computeArrivalDelay(presence.getLastInputNanos()) / NANOS_PER_MILLI;
        assertThat(readContactMillis() + arrivalDelayMillis).isBetween(sendMillis, sendMillis + 2 * KERNEL_TICK_MILLIS);
    }

    @Test
    void takesNoProofFromDataThatAFullWindowHasDelayed() {
        long closeMillis = nowMillis;
        receiveData(WINDOW_BYTES);
        pauseLoop(160);
        readInput();
        pauseLoop(20);
        receiveData(1000);
        pauseLoop(1);
        readInput();
        endInput();

        assertThat(readContactMillis()).isEqualTo(closeMillis);
        assertThat(presence.computeArrivalDelay(presence.getLastInputNanos())).isEqualTo(181 * NANOS_PER_MILLI);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "200, false", "400, true"})
    void reportsAHalfClosedCommandThatWaitedInItsSocket(int pauseMillis, boolean expectedLate) {
        receiveData(16);
        pauseLoop(pauseMillis);
        readInput();
        endInput();

        assertThat(presence.wasReadLate(presence.getLastInputNanos())).isEqualTo(expectedLate);
    }

    @Test
    void detectsAnEndOfInputThatTheLoopHasNotPolled() {
        runLoop(400);
        long queryMillis = readContactMillis();
        tcpState = SocketState.TCP_CLOSE_WAIT;
        nowMillis += 200;

        assertThat(readContactMillis()).isEqualTo(queryMillis);
    }

    @Test
    void datesAResetBeforeThePollThatPrecedesIt() {
        runLoop(4000);
        long resetMillis = nowMillis;
        pauseLoop(30);
        isClosedByNode = true;
        presence.recordEndOfInput();

        assertThat(readContactMillis()).isEqualTo(resetMillis - POLL_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "300, false", "6000, true"})
    void startsANewConnectionAtItsHandshake(int ageMillis, boolean expectedExpired) {
        pauseLoop(20_000);
        runLoop(200);
        handshakeMillis = nowMillis - ageMillis;
        presence = new ClientPresence(host);
        receiveData(WINDOW_BYTES);
        pauseLoop(1);
        readInput();

        assertThat(readContactMillis()).isEqualTo(handshakeMillis);
        assertThat(presence.hasExpired()).isEqualTo(expectedExpired);
    }

    /** A lower version would lose to an import that began before the write. */
    @Test
    void datesAWriteAtTheContactTimeDespiteAPauseBeforeEachClockRead() {
        long contactMicros = nowMillis * 1000;

        pauseBeforeClockReadMillis = 2000;

        assertThat(presence.computeVersionMicros()).isEqualTo(contactMicros);
        assertThat(presence.computeContactMicros()).isEqualTo(contactMicros);
    }

    @Test
    void remembersOwnWritesUntilTheContactTimePassesThem() {
        startBacklog();
        runLoop(200);
        Version first = recordOwnWrite();
        runLoop(2000);
        recordOwnWrite();
        assertThat(presence.isOwnWrite(first)).isTrue();
        assertThat(presence.isOwnWrite(new Version(first.timestamp(), 1))).isFalse();

        presence.recordFlow(true, false);
        readInput();
        runLoop(40);
        sendAcknowledgedReply();
        recordOwnWrite();

        assertThat(presence.isOwnWrite(first)).isFalse();
    }

    /** The client sends up to 4 MiB and closes. Its kernel delivers the rest, and then the end, as the window allows. */
    @Test
    void neverPassesTheTimeOfTheCloseUnderRandomPauses() {
        for (int seed = 0; seed < 2000; seed++) {
            var random = new Random(seed);
            tcpState = SocketState.TCP_ESTABLISHED;
            handshakeMillis = nowMillis;
            presence = new ClientPresence(host);
            runLoop(random.nextInt(500));
            nowMillis += random.nextInt(300);
            long closeMillis = nowMillis;
            int unsentBytes = deliverData(1 << random.nextInt(4, 23));
            boolean isEndPolled = false;
            while (unreadBytes > 0) {
                // After a poll that reports the end of the input, Netty reads the whole socket.
                if (!isEndPolled) {
                    presence.recordFlow(random.nextInt(4) > 0, false);
                    pauseLoop(random.nextBoolean() ? 1 : random.nextInt(3000));
                    presence.recordFlow(true, false);
                    isEndPolled = tcpState == SocketState.TCP_CLOSE_WAIT;
                }
                int byteCount = Math.min(unreadBytes, 2048 << random.nextInt(6));
                unreadBytes -= byteCount;
                unsentBytes = deliverData(unsentBytes);
                nowMillis += random.nextBoolean() ? 0 : random.nextInt(1000);
                presence.recordInput(byteCount, unreadBytes > 0);
                assertThat(readContactMillis()).as("seed=%d", seed).isLessThanOrEqualTo(closeMillis);
            }
            presence.recordEndOfInput();
            assertThat(readContactMillis()).as("seed=%d", seed).isLessThanOrEqualTo(closeMillis);
        }
    }

    /** Returns how many of the closed client's {@code unsentBytes} do not fit in the window. */
    private int deliverData(int unsentBytes) {
        int byteCount = Math.min(unsentBytes, WINDOW_BYTES - unreadBytes);
        if (byteCount > 0) {
            receiveData(byteCount);
        }
        tcpState = byteCount == unsentBytes ? SocketState.TCP_CLOSE_WAIT : tcpState;
        return unsentBytes - byteCount;
    }

    private Version recordOwnWrite() {
        var version = new Version(nowMillis * 1000, 0);
        presence.recordOwnWrite(version, nowMillis * 1000);
        return version;
    }

    private long readContactMillis() {
        presence.checkConnected();
        return presence.computeContactMicros() / 1000;
    }

    private long startBacklog() {
        presence.recordFlow(false, false);
        receiveData(WINDOW_BYTES);
        return nowMillis;
    }

    private void receiveData(int byteCount) {
        unreadBytes += byteCount;
        lastDataMillis = nowMillis;
    }

    private void readInput() {
        int byteCount = unreadBytes;
        unreadBytes = 0;
        presence.recordInput(byteCount, false);
    }

    private void endInput() {
        tcpState = SocketState.TCP_CLOSE_WAIT;
        presence.recordEndOfInput();
    }

    private long sendReply() {
        presence.recordReply();
        hasUnacknowledgedOutput = true;
        return nowMillis;
    }

    private void sendAcknowledgedReply() {
        presence.recordReply();
        presence.checkConnected();
    }

    private void runLoop(long millis) {
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += POLL_MILLIS) {
            pauseLoop(POLL_MILLIS);
        }
    }

    /** Runs one poll, which returns after {@code millis}. */
    private void pauseLoop(long millis) {
        previousPollMillis = currentPollMillis;
        currentPollMillis = nowMillis;
        nowMillis += millis;
    }
}
