package io.causalkv.audit.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.transaction.Attempt.Kind;
import io.causalkv.audit.transaction.Attempt.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each history is sequential, and each request has its own session unless it names one. */
class TransactionCheckerTest {
    private static final List<Long> AFTER_1 = Ledger.applyAppend(Ledger.EMPTY_STATE, 1);
    private static final List<Long> AFTER_2 = Ledger.applyAppend(AFTER_1, 2);

    private final List<Attempt> history = new ArrayList<>();

    @Test
    void acceptsAnIndeterminateAppendAndAStaleReadOfAnotherSession() {
        addFailure(1, Outcome.INDETERMINATE);
        addAppend(2, AFTER_1);
        addReply(3, Kind.READ, Ledger.EMPTY_STATE);
        addReply(4, Kind.SCAN, concatenate(AFTER_2, 2L, 3L));

        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void findsALostUpdate() {
        addAppend(1, Ledger.EMPTY_STATE);
        addAppend(2, Ledger.EMPTY_STATE);

        assertThat(checkHistory()).contains("another state at the same count", "misses the earlier");
    }

    @Test
    void findsASecondEffectOfAReceipt() {
        addAppend(1, Ledger.EMPTY_STATE);
        addAppend(1, AFTER_1);

        assertThat(checkHistory()).contains("second effect");
    }

    @Test
    void findsTheEffectOfARejectedAppend() {
        addFailure(1, Outcome.REJECTED);
        addReply(2, Kind.READ, AFTER_1);

        assertThat(checkHistory()).contains("which had none");
    }

    @Test
    void findsAPartialBatch() {
        addFailure(1, Outcome.INDETERMINATE);
        addReply(2, Kind.READ, List.of(1L, 1L, 1L, 0L, 0L, 0L, 0L));

        assertThat(checkHistory()).contains("does not follow");
    }

    @Test
    void findsAMissingEntry() {
        addAppend(1, Ledger.EMPTY_STATE);
        addReply(2, Kind.SCAN, concatenate(AFTER_1, 0L, 0L));

        assertThat(checkHistory()).contains("contradicts its own state");
    }

    @Test
    void findsAGuardedAppendAfterAnotherHead() {
        addAppend(1, Ledger.EMPTY_STATE);
        addReply(2, Kind.GUARDED_APPEND, concatenate(AFTER_1, 2L, 0L, 3L));

        assertThat(checkHistory()).contains("contradicts its own state");
    }

    @Test
    void findsABackupWithoutAnAcknowledgedAppend() {
        addAppend(1, Ledger.EMPTY_STATE);
        addReply(2, Kind.BACKUP, concatenate(Ledger.EMPTY_STATE, 0L, 0L));

        assertThat(checkHistory()).contains("misses the earlier");
    }

    @Test
    void findsAStaleReadOfTheWritersSession() {
        addAppend(1, Ledger.EMPTY_STATE);
        addAttempt(2, "session-1", Kind.READ, Outcome.OK, Ledger.EMPTY_STATE);

        assertThat(checkHistory()).contains("misses the earlier");
    }

    @Test
    void findsAnIncrementThatMissesAPlainWrite() {
        addReply(1, Kind.PUT_COUNTER, List.of(100L));
        addReply(2, Kind.INCREMENT, List.of(1L));

        assertThat(checkHistory()).contains("misses the earlier");
    }

    @Test
    void findsASecondWinner() {
        addReply(1, Kind.CLAIM, List.of(1L, 1L));
        addReply(2, Kind.CLAIM, List.of(2L, 1L));

        assertThat(checkHistory()).contains("another winner");
    }

    private void addAppend(long id, List<Long> stateBefore) {
        List<Long> stateAfter = Ledger.applyAppend(stateBefore, id);
        addReply(id, Kind.APPEND, concatenate(stateBefore, Ledger.getCount(stateAfter), 0L, Ledger.getSum(stateAfter)));
    }

    private void addReply(long id, Kind kind, List<Long> values) {
        addAttempt(id, "session-" + id, kind, Outcome.OK, values);
    }

    private void addFailure(long id, Outcome outcome) {
        addAttempt(id, "session-" + id, Kind.APPEND, outcome, List.of());
    }

    private void addAttempt(long id, String session, Kind kind, Outcome outcome, List<Long> values) {
        long startMicros = 10L * history.size();
        history.add(new Attempt(id, session, 0, kind, 0, startMicros, startMicros + 5, outcome, values, null));
    }

    private String checkHistory() {
        var findings = new Findings();
        TransactionChecker.checkHistory(history, findings);
        return String.join("\n", findings.listExamples());
    }

    private static List<Long> concatenate(List<Long> state, Long... values) {
        return Stream.concat(state.stream(), Stream.of(values)).toList();
    }
}
