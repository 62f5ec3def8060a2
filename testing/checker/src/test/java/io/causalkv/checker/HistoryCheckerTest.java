package io.causalkv.checker;

import static io.causalkv.checker.history.Outcome.INDETERMINATE;
import static io.causalkv.checker.history.Outcome.OK;
import static io.causalkv.checker.history.Outcome.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Recorder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final int MESSAGE = 0;
    private static final int LISTING = 1;
    private static final int ALICE = 0;
    private static final int BOB = 1;
    private static final int CAROL = 2;

    private final History history = new History();
    private final Recorder recorder = history.createRecorder();
    private long timeMicros;

    @AfterEach
    void closeHistory() {
        history.close();
    }

    @Test
    void acceptsOldVersionsOfConcurrentWrites() {
        recorder.recordPreload(MESSAGE, 1, 0, 0);
        recordPut(ALICE, MESSAGE, 10);
        recordPut(CAROL, LISTING, 20);
        recordRead(BOB, LISTING, 20);
        recordRead(BOB, MESSAGE, 1);
        assertNoViolation();
    }

    @Test
    void explainsStaleReadWithItsCausalChain() {
        history.setKeyNames(List.of("message", "listing")::get);
        recordPut(ALICE, MESSAGE, 10);
        recordPut(ALICE, LISTING, 20);
        recordRead(BOB, LISTING, 20);
        beginOperation(BOB).recordAbsentRead(MESSAGE);
        assertThat(assertOneViolation(ViolationType.STALE_READ).chain())
                .containsExactly(
                        "[0.000010 s, 0.000015 s] session 0 at site 0: put message, version (10, 0): ok",
                        "[0.000020 s, 0.000025 s] session 0 at site 0: put listing, version (20, 0): ok",
                        "[0.000030 s, 0.000035 s] session 1 at site 1: read listing: version (20, 0)",
                        "[0.000040 s, 0.000045 s] session 1 at site 1: read message: not found, no version");
    }

    @Test
    void findsStaleReadThroughFiftyThousandSessions() {
        int sessionCount = 50_000;
        recorder.recordPreload(0, 0, 0, 0);
        recordPut(0, 0, 1);
        for (int session = 1; session < sessionCount; session++) {
            recordRead(session, session - 1, session);
            recordPut(session, session, session + 1);
        }
        recordRead(sessionCount, sessionCount - 1, sessionCount);
        recordRead(sessionCount, 0, 0);
        assertThat(assertOneViolation(ViolationType.STALE_READ).chain()).hasSize(2 * sessionCount + 1);
    }

    @Test
    void findsMissedOwnWrite() {
        recordPut(BOB, MESSAGE, 10);
        recordPut(ALICE, MESSAGE, 20);
        recordRead(ALICE, MESSAGE, 10);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void findsNonMonotonicReadsOfIndeterminateWrite() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordPut(MESSAGE, 20, 0, 0, INDETERMINATE);
        recordRead(ALICE, MESSAGE, 10);
        recordRead(BOB, MESSAGE, 20);
        assertNoViolation();
        recordRead(BOB, MESSAGE, 10);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void findsResurrectedValue() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordDelete(MESSAGE, 20, 0, OK);
        beginOperation(BOB).recordTombstoneRead(MESSAGE, 20, 0);
        recordRead(BOB, MESSAGE, 10);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void findsMissedPreload() {
        recorder.recordPreload(MESSAGE, 1, 0, 0);
        beginOperation(BOB).recordAbsentRead(MESSAGE);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void acceptsAbsenceOnlyAfterDeleteHasBegun() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordAbsentRead(MESSAGE);
        beginOperation(BOB).recordDelete(MESSAGE, 20, 0, INDETERMINATE);
        beginOperation(ALICE).recordAbsentRead(MESSAGE);
        assertOneViolation(ViolationType.STALE_READ);
        history.setClockErrorMicros(5);
        assertNoViolation();
    }

    @Test
    void inheritsDependenciesOfDeleteThatScanOmitted() {
        recorder.recordPreload(LISTING, 1, 0, 0);
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordDelete(LISTING, 20, 0, OK);
        beginOperation(BOB).recordAbsentRead(LISTING);
        beginOperation(BOB).recordAbsentRead(MESSAGE);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void inheritsDependenciesOfOnlyDeleteThatIsNewerThanKnownValue() {
        beginOperation(CAROL).recordDelete(LISTING, 5, 0, OK);
        recordPut(CAROL, LISTING, 6);
        recordRead(BOB, LISTING, 6);
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordDelete(LISTING, 20, 0, OK);
        beginOperation(BOB).recordAbsentRead(LISTING);
        beginOperation(BOB).recordAbsentRead(MESSAGE);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void findsValueThatReappearsAfterOneOfSeveralDeletesOfOneSession() {
        recordPut(ALICE, LISTING, 10);
        recordRead(BOB, LISTING, 10);
        beginOperation(ALICE).recordDelete(LISTING, 20, 0, OK);
        beginOperation(ALICE).recordDelete(LISTING, 30, 0, OK);
        beginOperation(BOB).recordAbsentRead(LISTING);
        recordRead(BOB, LISTING, 10);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void inheritsNothingFromOneOfTwoConcurrentDeletes() {
        recorder.recordPreload(LISTING, 1, 0, 0);
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordDelete(LISTING, 20, 0, OK);
        beginOperation(CAROL).recordDelete(LISTING, 30, 0, OK);
        beginOperation(BOB).recordAbsentRead(LISTING);
        beginOperation(BOB).recordAbsentRead(MESSAGE);
        assertNoViolation();
    }

    @Test
    void findsFracturedSnapshotThatSeparateGetsMayReturn() {
        recordPut(ALICE, MESSAGE, 10);
        recordPut(ALICE, LISTING, 20);
        beginOperation(CAROL).recordAbsentRead(MESSAGE);
        recordRead(CAROL, LISTING, 20);
        assertNoViolation();
        beginOperation(BOB).recordAbsentRead(MESSAGE);
        recorder.recordValueRead(LISTING, 20, 0, 0);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void importsOnlyWhatPrecedesExport() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordExport(7);
        recordPut(ALICE, LISTING, 20);
        beginOperation(BOB).recordImport(7);
        beginOperation(BOB).recordAbsentRead(LISTING);
        assertNoViolation();
        beginOperation(BOB).recordAbsentRead(MESSAGE);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void rejectsImportOfUnknownToken() {
        beginOperation(BOB).recordImport(7);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> HistoryChecker.checkHistory(history))
                .withMessageContaining("never exported");
    }

    @Test
    void followsSessionAcrossRecorders() {
        Recorder other = history.createRecorder();
        other.beginOperation(ALICE, 0, 0, 5).recordPut(MESSAGE, 10, 0, 0, OK);
        beginOperation(ALICE).recordAbsentRead(MESSAGE);
        assertOneViolation(ViolationType.STALE_READ);
    }

    @Test
    void findsVersionOfAnotherKey() {
        recordPut(ALICE, LISTING, 10);
        recordRead(BOB, MESSAGE, 10);
        assertOneViolation(ViolationType.THIN_AIR_READ);
    }

    @Test
    void findsReadOfRejectedWrite() {
        beginOperation(ALICE).recordPut(MESSAGE, 10, 0, 0, REJECTED);
        recordRead(BOB, MESSAGE, 10);
        assertOneViolation(ViolationType.REJECTED_WRITE_READ);
    }

    @Test
    void findsCorruptValue() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(BOB).recordValueRead(MESSAGE, 10, 0, 99);
        assertOneViolation(ViolationType.WRONG_VALUE);
    }

    @Test
    void findsPutReturnedAsTombstone() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(BOB).recordTombstoneRead(MESSAGE, 10, 0);
        assertOneViolation(ViolationType.WRONG_VALUE);
    }

    @Test
    void findsDuplicateVersionUnlessRejected() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(CAROL).recordPut(MESSAGE, 10, 0, 0, REJECTED);
        recordRead(CAROL, MESSAGE, 10);
        assertNoViolation();
        recordPut(BOB, MESSAGE, 10);
        assertOneViolation(ViolationType.DUPLICATE_VERSION);
    }

    @Test
    void findsCycle() {
        recordRead(ALICE, LISTING, 20);
        recordPut(ALICE, MESSAGE, 10);
        recordRead(BOB, MESSAGE, 10);
        recordPut(BOB, LISTING, 20);
        assertThat(HistoryChecker.checkHistory(history).examples())
                .filteredOn(violation -> violation.type() == ViolationType.CAUSAL_CYCLE)
                .singleElement()
                .satisfies(cycle -> assertThat(cycle.chain()).hasSize(4));
    }

    @Test
    void findsVersionOrderThatContradictsCausality() {
        recordPut(ALICE, MESSAGE, 20);
        recordRead(BOB, MESSAGE, 20);
        recordPut(BOB, LISTING, 10);
        assertThat(assertOneViolation(ViolationType.VERSION_ORDER).chain()).hasSize(3);
    }

    @Test
    void findsWriteOlderThanPreload() {
        recorder.recordPreload(MESSAGE, 20, 0, 0);
        recordPut(ALICE, MESSAGE, 10);
        assertOneViolation(ViolationType.VERSION_ORDER);
    }

    @Test
    void acceptsReplicasWithIndeterminateWriteOrPurgedTombstone() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordPut(MESSAGE, 20, 0, 0, INDETERMINATE);
        recordPut(BOB, LISTING, 10);
        beginOperation(BOB).recordDelete(LISTING, 20, 0, OK);
        recordReplicas(MESSAGE, 20, 20, 20);
        recorder.recordReplicaTombstone(0, 3, LISTING, 20, 0);
        assertNoViolation();
    }

    @Test
    void findsLostAcknowledgedWrite() {
        recordPut(ALICE, MESSAGE, 10);
        recordPut(ALICE, MESSAGE, 20);
        recordReplicas(MESSAGE, 10, 10, 10);
        assertOneViolation(ViolationType.LOST_WRITE);
    }

    @Test
    void findsLostIndeterminateWriteOnlyIfItWasRead() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordPut(LISTING, 20, 0, 0, INDETERMINATE);
        recordReplicas(MESSAGE, 10, 10, 10);
        assertNoViolation();
        recordRead(BOB, LISTING, 20);
        assertOneViolation(ViolationType.LOST_WRITE);
    }

    @Test
    void findsLostDelete() {
        recordPut(ALICE, MESSAGE, 10);
        beginOperation(ALICE).recordDelete(MESSAGE, 20, 0, OK);
        recordReplicas(MESSAGE, 10, 10, 10);
        assertOneViolation(ViolationType.LOST_WRITE);
    }

    @Test
    void findsReplicaWithOlderVersion() {
        recordPut(ALICE, MESSAGE, 10);
        recordPut(ALICE, MESSAGE, 20);
        recordReplicas(MESSAGE, 20, 10, 20);
        assertOneViolation(ViolationType.DIVERGENT_REPLICAS);
    }

    @Test
    void findsReplicaWithoutKey() {
        recordPut(ALICE, MESSAGE, 10);
        recordReplicas(MESSAGE, 10, 10);
        assertOneViolation(ViolationType.DIVERGENT_REPLICAS);
    }

    @Test
    void judgesRefusedReadByTrueCausalPast() {
        recordPut(CAROL, MESSAGE, 10);
        recordPut(ALICE, MESSAGE, 20);
        recordPut(ALICE, LISTING, 30);
        beginOperation(BOB).recordRefusedRead(MESSAGE);
        recordRead(BOB, LISTING, 30);
        beginOperation(BOB).recordRefusedRead(MESSAGE);
        assertThat(countAvoidable(new FaultTimeline.Holding.Version(10, 0))).isEqualTo(1);
        assertThat(countAvoidable(new FaultTimeline.Holding.Version(20, 0))).isEqualTo(2);
        assertThat(countAvoidable(new FaultTimeline.Holding.Absent())).isEqualTo(1);
        assertThat(countAvoidable(new FaultTimeline.Holding.Unknown())).isEqualTo(2);
        assertThat(countAvoidable(new FaultTimeline.Holding.Unreachable())).isZero();
    }

    @Test
    void judgesFailedWritesAfterGracePeriod() {
        beginOperation(ALICE).recordPut(MESSAGE, 10, 0, 0, REJECTED);
        beginOperation(ALICE).recordPut(MESSAGE, 20, 0, 0, INDETERMINATE);
        beginOperation(ALICE).recordPut(LISTING, 30, 0, 0, REJECTED);
        CheckResult.Refusals refusals = HistoryChecker.checkHistory(
                        history, new Outage(new FaultTimeline.Holding.Unknown()))
                .refusals();
        assertThat(refusals.judgedCount()).isEqualTo(2);
        assertThat(refusals.avoidableWriteCount()).isEqualTo(1);
    }

    /** The first operation is in the grace period, and only the message is writable. */
    private record Outage(Holding holding) implements FaultTimeline {
        @Override
        public boolean isJudged(long startMicros, long endMicros) {
            return startMicros > 10;
        }

        @Override
        public boolean isWritable(int site, int key, long startMicros, long endMicros) {
            return key == MESSAGE;
        }

        @Override
        public Holding findNewestReachable(int site, int key, long startMicros, long endMicros) {
            return holding;
        }
    }

    private long countAvoidable(FaultTimeline.Holding holding) {
        return HistoryChecker.checkHistory(history, new Outage(holding))
                .refusals()
                .getAvoidableCount();
    }

    private Recorder beginOperation(int session) {
        timeMicros += 10;
        return recorder.beginOperation(session, session % 12, timeMicros, timeMicros + 5);
    }

    private void recordPut(int session, int key, long timestamp) {
        beginOperation(session).recordPut(key, timestamp, 0, 0, OK);
    }

    private void recordRead(int session, int key, long timestamp) {
        beginOperation(session).recordValueRead(key, timestamp, 0, 0);
    }

    private void recordReplicas(int key, long... timestamps) {
        for (int node = 0; node < timestamps.length; node++) {
            recorder.recordReplicaValue(node, 3, key, timestamps[node], 0, 0);
        }
    }

    private void assertNoViolation() {
        assertThat(HistoryChecker.checkHistory(history).examples()).isEmpty();
    }

    private Violation assertOneViolation(ViolationType expected) {
        CheckResult result = HistoryChecker.checkHistory(history);
        assertThat(result.violationCounts()).isEqualTo(Map.of(expected, 1L));
        return result.examples().getFirst();
    }
}
