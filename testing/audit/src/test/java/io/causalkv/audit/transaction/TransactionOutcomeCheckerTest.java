package io.causalkv.audit.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.Window;
import io.causalkv.audit.transaction.Attempt.Kind;
import io.causalkv.audit.transaction.Attempt.Outcome;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TransactionOutcomeCheckerTest {
    private static final List<String> REPLICA_SITES = List.of("a", "b", "c", "d");

    @Test
    void requiresSuccessWithOneReplicaDown() {
        assertThat(checkIncrement(Outcome.OK, Set.of("a", "e"))).isEmpty();
        assertThat(checkIncrement(Outcome.INDETERMINATE, Set.of("a", "e")))
                .containsExactly(Rule.AVOIDABLE_TRANSACTION_REFUSAL);
    }

    @Test
    void requiresFailureWithTwoReplicasDown() {
        assertThat(checkIncrement(Outcome.REJECTED, Set.of("a", "b"))).isEmpty();
        assertThat(checkIncrement(Outcome.OK, Set.of("a", "b"))).containsExactly(Rule.WEAK_ACKNOWLEDGMENT);
    }

    private static Set<Rule> checkIncrement(Outcome outcome, Set<String> downSites) {
        FaultState faults = FaultState.NONE.applyChange(downSites, Set.of(), 0, 0);
        var window = new Window(10, 40, faults, true, List.of(), List.of(REPLICA_SITES));
        String error = outcome == Outcome.OK ? null : "TIMEOUT";
        var attempt = new Attempt(1, "java-0", 0, Kind.INCREMENT, 0, 20, 30, outcome, List.of(), error);
        var findings = new Findings();
        TransactionOutcomeChecker.checkHistory(List.of(attempt), List.of(window), findings);
        return findings.findBrokenRules();
    }
}
