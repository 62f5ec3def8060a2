package io.causalkv.audit.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.causalkv.audit.batch.BatchChecker.Kind;
import io.causalkv.audit.batch.Call.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each test checks that a history is valid, and that one more read makes it invalid. */
class BatchCheckerTest {
    private static final int X = Call.SHARED_PARTITION_COUNT * Call.ITEMS_PER_PARTITION;
    private static final int Y = X + 1;
    private static final int Z = X + Call.ITEMS_PER_PARTITION;

    private final List<Call> calls = new ArrayList<>();

    @Test
    void detectsAPartialBatchInASequenceOfGets() {
        addWrite("writer", 1, 0, Map.of(X, 1, Y, 1), Outcome.INDETERMINATE);
        addRead("reader", Map.of(Y, Call.ABSENT));
        addRead("reader", Map.of(X, 1));
        assertViolation(Kind.MISSING_VALUE, "reader", Map.of(Y, Call.ABSENT));
    }

    @Test
    void detectsAPartialBatchInASnapshot() {
        addWrite("writer", 1, 0, Map.of(X, 1, Y, 1), Outcome.SUCCEEDED);
        addWrite("writer", 2, 0, Map.of(X, 2, Y, Call.ABSENT), Outcome.SUCCEEDED);
        assertViolation(Kind.STALE_READ, "reader", Map.of(X, 1, Y, Call.ABSENT));
    }

    @Test
    void detectsAMissingTransitiveDependency() {
        addWrite("writer", 1, 0, Map.of(X, 1), Outcome.SUCCEEDED);
        addRead("relay", Map.of(X, 1));
        addWrite("relay", 2, 0, Map.of(Z, 2), Outcome.SUCCEEDED);
        addRead("reader", Map.of(Z, 2));
        assertViolation(Kind.MISSING_VALUE, "reader", Map.of(X, Call.ABSENT));
    }

    @Test
    void detectsAnEarlyExpiry() {
        addWrite("writer", 1, 1000, Map.of(X, 1), Outcome.SUCCEEDED);
        assertViolation(Kind.EARLY_EXPIRY, "writer", Map.of(X, Call.ABSENT));
    }

    @Test
    void detectsTheReturnOfAnExpiredValue() {
        addWrite("writer", 1, 1, Map.of(X, 1), Outcome.SUCCEEDED);
        addRead("writer", Map.of(X, Call.ABSENT));
        addRead("reader", Map.of(X, 1));
        assertViolation(Kind.EXPIRED_VALUE_RETURNED, "writer", Map.of(X, 1));
    }

    @Test
    void detectsAnOlderValueAfterAnExpiry() {
        addWrite("writer", 1, 0, Map.of(X, 1), Outcome.SUCCEEDED);
        addRead("reader", Map.of(X, 1));
        addWrite("writer", 2, 1, Map.of(X, 2), Outcome.SUCCEEDED);
        addRead("reader", Map.of(X, Call.ABSENT));
        assertViolation(Kind.STALE_READ, "reader", Map.of(X, 1));
    }

    @Test
    void detectsAValueThatNeverExpires() {
        addWrite("writer", 1, 1, Map.of(X, 1), Outcome.SUCCEEDED);
        assertViolation(Kind.NO_EXPIRY, "final-a", Map.of(X, 1));
    }

    @Test
    void detectsALostWrite() {
        addWrite("writer", 1, 0, Map.of(X, 1), Outcome.SUCCEEDED);
        assertViolation(Kind.MISSING_VALUE, "final-a", Map.of(X, Call.ABSENT));
    }

    @Test
    void detectsARejectedWrite() {
        addWrite("writer", 1, 0, Map.of(X, 1), Outcome.REJECTED);
        assertViolation(Kind.UNWRITTEN_VALUE, "reader", Map.of(X, 1));
    }

    @Test
    void detectsAMixOfConcurrentBatches() {
        addConcurrentBatches();
        assertViolation(Kind.MIXED_BATCHES, "reader", Map.of(1, 1, 2, 2));
    }

    @Test
    void detectsDivergence() {
        addConcurrentBatches();
        addRead("final-a", Map.of(1, 1));
        assertViolation(Kind.DIVERGENCE, "final-b", Map.of(1, 2));
    }

    private void addConcurrentBatches() {
        addWrite("first", 1, 0, Map.of(1, 1, 2, 1), Outcome.SUCCEEDED);
        addWrite("second", 2, 0, Map.of(1, 2, 2, 2), Outcome.SUCCEEDED);
    }

    private void assertViolation(Kind expected, String session, Map<Integer, Integer> values) {
        assertEquals(List.of(), BatchChecker.checkHistory(calls));
        addRead(session, values);
        assertEquals(
                List.of(expected),
                BatchChecker.checkHistory(calls).stream()
                        .map(BatchChecker.Violation::kind)
                        .toList());
    }

    private void addRead(String session, Map<Integer, Integer> values) {
        long startMicros = 10L * calls.size();
        calls.add(new Call(session, startMicros, startMicros + 5, 0, 0, values, Outcome.SUCCEEDED, ""));
    }

    private void addWrite(
            String session, int writeId, long timeToLiveMicros, Map<Integer, Integer> values, Outcome outcome) {
        long startMicros = 10L * calls.size();
        calls.add(new Call(session, startMicros, startMicros + 5, writeId, timeToLiveMicros, values, outcome, ""));
    }
}
