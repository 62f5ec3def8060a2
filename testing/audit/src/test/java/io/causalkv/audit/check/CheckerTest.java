package io.causalkv.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Window;
import io.causalkv.core.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each history is accepted up to its last operation, which breaks one rule. */
class CheckerTest {
    private static final int MESSAGE = 0;
    private static final int LISTING = Item.KEYS_PER_PARTITION;
    private static final long SECOND_MICROS = 1_000_000;

    private final List<Operation> history = new ArrayList<>();
    private final List<Window> windows = new ArrayList<>();
    private long nowMicros;
    private Operation.Protocol protocol = Operation.Protocol.JAVA;

    @Test
    void detectsAMissedOwnWrite() {
        addWrite(0, createPut(MESSAGE, 1));
        addWrite(0, createPut(MESSAGE, 2));
        addRead(1, createPut(MESSAGE, 1));
        addRead(0, createPut(MESSAGE, 1));
        assertLastOperationBreaks(Rule.STALE_READ);
    }

    @Test
    void detectsAReadThatGoesBackBetweenConcurrentWrites() {
        addWrite(0, createPut(MESSAGE, 1));
        addWrite(1, createPut(MESSAGE, 2));
        addRead(2, createPut(MESSAGE, 2));
        addRead(2, createPut(MESSAGE, 1));
        assertLastOperationBreaks(Rule.STALE_READ);
    }

    @Test
    void detectsAMissingDependency() {
        addWrite(0, createPut(MESSAGE, 1));
        addRead(1, createPut(MESSAGE, 1));
        addWrite(1, createPut(LISTING, 2));
        addRead(2, createAbsent(MESSAGE));
        addRead(2, createPut(LISTING, 2));
        addRead(2, createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.FALSE_NOT_FOUND);
    }

    @Test
    void detectsAnInconsistentSnapshot() {
        addWrite(0, createPut(MESSAGE, 1));
        addWrite(0, createPut(LISTING, 2));
        addRead(1, createAbsent(MESSAGE), createPut(LISTING, 2));
        assertLastOperationBreaks(Rule.FALSE_NOT_FOUND);
    }

    @Test
    void detectsAResurrectedValue() {
        addWrite(0, createPut(MESSAGE, 1));
        addWrite(0, createAbsent(MESSAGE));
        addRead(1, createPut(MESSAGE, 1));
        addRead(1, createAbsent(MESSAGE));
        addRead(1, createPut(MESSAGE, 1));
        assertLastOperationBreaks(Rule.STALE_READ);
    }

    @Test
    void followsTokensAndResets() {
        addWrite(0, createPut(MESSAGE, 1));
        long exportMicros = addOperation(0, Operation.Kind.EXPORT, 0, null);
        addOperation(1, Operation.Kind.IMPORT, exportMicros, null);
        addOperation(1, Operation.Kind.RESET, 0, null);
        addRead(1, createAbsent(MESSAGE));
        addOperation(1, Operation.Kind.IMPORT, exportMicros, null);
        addRead(1, createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.FALSE_NOT_FOUND);
    }

    @Test
    void treatsTheConnectionsOfASiteAsOneSession() {
        addWrite(0, createPut(LISTING, 1));
        protocol = Operation.Protocol.REDIS_SITE;
        addWrite(1, createPut(MESSAGE, 2));
        addRead(2, createAbsent(LISTING));
        addRead(2, createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.FALSE_NOT_FOUND);
    }

    @Test
    void treatsTheWritesOfABatchAsConcurrent() {
        addWrite(0, createPut(MESSAGE, 1), createPut(LISTING, 2));
        addRead(1, createPut(LISTING, 2), createAbsent(MESSAGE));
        addRead(0, createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.FALSE_NOT_FOUND);
    }

    @Test
    void letsAnIndeterminateWriteAppearUntilItIsSuperseded() {
        addWrite(0, createPut(MESSAGE, 1).withOutcome(Item.Outcome.INDETERMINATE, null));
        addRead(0, createAbsent(MESSAGE));
        addRead(0, createPut(MESSAGE, 1));
        addWrite(0, createPut(MESSAGE, 2));
        addRead(0, createPut(MESSAGE, 1));
        assertLastOperationBreaks(Rule.STALE_READ);
    }

    @Test
    void detectsARejectedWrite() {
        addWrite(0, createPut(MESSAGE, 1).withOutcome(Item.Outcome.REJECTED, null));
        addRead(1, createPut(MESSAGE, 1));
        assertLastOperationBreaks(Rule.REJECTED_WRITE_APPEARED);
    }

    @Test
    void detectsTheValueOfAnotherKey() {
        addWrite(0, createPut(MESSAGE, 1));
        addRead(1, createPut(LISTING, 1));
        assertLastOperationBreaks(Rule.UNKNOWN_VALUE);
    }

    @Test
    void detectsAWriteThatLosesToItsPast() {
        addWrite(0, createPut(MESSAGE, 2));
        addWrite(0, createPut(MESSAGE, 1));
        assertLastOperationBreaks(Rule.VERSION_ORDER);
    }

    @Test
    void detectsALostWrite() {
        addWindow(FaultState.NONE, "abc", "abc");
        addWrite(0, createPut(MESSAGE, 1));
        addRead(1, createAbsent(MESSAGE));
        nowMicros += 3 * SECOND_MICROS;
        addRead(1, createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.WRITE_NOT_VISIBLE);
    }

    @Test
    void detectsABackupThatMissesAWriteAcknowledgedJustBeforeIt() {
        addWindow(FaultState.NONE, "abc", "abc");
        addWrite(0, createPut(MESSAGE, 1));
        addRead(1, createAbsent(MESSAGE));
        protocol = Operation.Protocol.BACKUP;
        addRead(2, createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.WRITE_NOT_VISIBLE);
    }

    @Test
    void detectsAnAcknowledgmentByOneReplica() {
        addWindow(setDownSites(FaultState.NONE, "b", "c"), "abd", "abc");
        addWrite(0, createPut(MESSAGE, 1));
        addWrite(0, createPut(LISTING, 2));
        assertLastOperationBreaks(Rule.WEAK_ACKNOWLEDGMENT);
    }

    @Test
    void detectsAnAvoidableRefusal() {
        addWindow(setDownSites(FaultState.NONE, "b", "c"), "abc", "bc");
        addOperation(0, Operation.Kind.READ, 0, "UNREACHABLE", createAbsent(LISTING));
        addOperation(0, Operation.Kind.READ, 0, "UNREACHABLE", createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.AVOIDABLE_READ_REFUSAL);
    }

    @Test
    void detectsARefusalOfAClientThatReachesNoReplica() {
        var failedLinks = Set.of(Set.of("a", "b"), Set.of("a", "c"), Set.of("a", "d"));
        addWindow(new FaultState(List.of(), failedLinks), "bcd", "bcd");
        addOperation(0, Operation.Kind.WRITE, 0, "UNREACHABLE", Item.createRequest(LISTING, 1));
        assertLastOperationBreaks(Rule.AVOIDABLE_WRITE_REFUSAL);
    }

    @Test
    void detectsARefusalOfAKeyThatDidNotChangeWhileItsLastReplicaWasDown() {
        FaultState faults = setDownSites(FaultState.NONE, "b");
        addWrite(0, createPut(LISTING, 1));
        addWindow(setDownSites(faults, "c", "d"), "bcd", "bcd");
        addOperation(0, Operation.Kind.READ, 0, "REPLICA_BEHIND", createAbsent(LISTING));
        addOperation(0, Operation.Kind.READ, 0, "REPLICA_BEHIND", createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.AVOIDABLE_READ_REFUSAL);
    }

    @Test
    void detectsARefusalOfAChangedKeyWithAReplicaThatNeverFailed() {
        FaultState faults = setDownSites(FaultState.NONE, "b");
        addWrite(0, createPut(LISTING, 1), createPut(MESSAGE, 2));
        addWindow(setDownSites(faults, "c", "d"), "bce", "bcd");
        addOperation(0, Operation.Kind.READ, 0, "REPLICA_BEHIND", createAbsent(LISTING));
        addOperation(0, Operation.Kind.READ, 0, "REPLICA_BEHIND", createAbsent(MESSAGE));
        assertLastOperationBreaks(Rule.AVOIDABLE_READ_REFUSAL);
    }

    @Test
    void detectsAPermanentError() {
        addOperation(0, Operation.Kind.ROAM, 0, "TIMEOUT: no reply");
        addOperation(0, Operation.Kind.ROAM, 0, "TOKEN_FROM_FUTURE (permanent) ahead of cluster time");
        assertLastOperationBreaks(Rule.PERMANENT_ERROR);
    }

    private void assertLastOperationBreaks(Rule rule) {
        assertThat(checkHistory(history.subList(0, history.size() - 1))).isEmpty();
        assertThat(checkHistory(history)).containsExactly(rule);
    }

    private Set<Rule> checkHistory(List<Operation> operations) {
        var findings = new Findings();
        CausalChecker.checkHistory(0, operations, windows, findings);
        OutcomeChecker.checkHistory(0, operations, windows, findings);
        return findings.findBrokenRules();
    }

    /** Changes the sites that are down, 10 s after the previous operation and 10 s before the next. */
    private FaultState setDownSites(FaultState faults, String... sites) {
        long faultMicros = nowMicros + 10 * SECOND_MICROS;
        nowMicros = faultMicros + 10 * SECOND_MICROS;
        return faults.applyChange(Set.of(sites), Set.of(), faultMicros, faultMicros);
    }

    /** Each letter of {@code messageSites} and {@code listingSites} is the site of one replica. */
    private void addWindow(FaultState faults, String messageSites, String listingSites) {
        var replicaSites = List.of(List.of(messageSites.split("")), List.of(listingSites.split("")));
        windows.add(new Window(nowMicros, Long.MAX_VALUE, faults, true, List.of(replicaSites), List.of()));
    }

    private void addWrite(int session, Item... items) {
        addOperation(session, Operation.Kind.WRITE, 0, null, items);
    }

    private void addRead(int session, Item... items) {
        addOperation(session, Operation.Kind.READ, 0, null, items);
    }

    private long addOperation(
            int session, Operation.Kind kind, long exportMicros, @Nullable String error, Item... items) {
        nowMicros += 2;
        history.add(new Operation(
                session, kind, protocol, "a", nowMicros - 1, nowMicros, List.of(items), exportMicros, error));
        return nowMicros;
    }

    /** The version is in the order of {@code valueId}. */
    private static Item createPut(int key, long valueId) {
        return new Item(key, valueId, new Version(valueId, 0), Item.Outcome.OK);
    }

    private static Item createAbsent(int key) {
        return new Item(key, Item.ABSENT, null, Item.Outcome.OK);
    }
}
