package io.causalkv.protocol.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.model.VoterSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Node 0 has proposed the decision to the nodes 0 to 3. */
class LoggedVotesTest {
    private static final Ballot BALLOT = new Ballot(100, 0);
    private static final Decision DECISION = new Decision(
            1,
            50,
            List.of(new WriteItem(Key.of("items", "key"), new Version(10, 0, 60), null, Versioned.NO_EXPIRY)),
            Context.EMPTY,
            Versioned.NO_EXPIRY,
            null,
            Decision.Status.PROPOSED,
            new VoterSet(NodeSet.of(0, 1, 2, 3), 3));
    private static final Register PROPOSED = createRegister(BALLOT, Decision.Status.PROPOSED);
    private static final Register CLEAN = createRegister(BALLOT, Decision.Status.CLEAN);

    @Test
    void keepsADecisionThatAtMostOneVoterLacksACleanVoteFor() {
        assertThat(isValid(Map.of(1, CLEAN, 2, CLEAN, 3, Register.UNUSED))).isTrue();
        assertThat(isValid(Map.of(1, CLEAN, 2, PROPOSED, 3, Register.UNUSED))).isFalse();
    }

    @Test
    void trustsTheProposerAboutItsValidation() {
        assertThat(isValid(Map.of(0, PROPOSED, 1, CLEAN, 2, PROPOSED))).isFalse();
        assertThat(isValid(Map.of(0, createRegister(BALLOT, Decision.Status.VALIDATED), 1, CLEAN, 2, PROPOSED)))
                .isTrue();
    }

    @Test
    void countsOnlyTheVotersOfTheProposal() {
        assertThat(isValid(Map.of(1, CLEAN, 2, CLEAN, 3, PROPOSED, 4, PROPOSED)))
                .as("node 4 has joined")
                .isTrue();
        assertThat(isValid(Map.of(1, CLEAN, 2, PROPOSED))).as("node 3 has left").isTrue();
    }

    @Test
    void ignoresTheVotesOfAnotherBallot() {
        assertThat(isValid(Map.of(1, CLEAN, 2, createRegister(new Ballot(90, 0), Decision.Status.CLEAN), 3, PROPOSED)))
                .isFalse();
    }

    private static boolean isValid(Map<Integer, Register> registersByMemberId) {
        return new LoggedVotes(BALLOT, registersByMemberId).isValid(DECISION);
    }

    private static Register createRegister(Ballot ballot, Decision.Status status) {
        return new Register(ballot, new RegisterVersion(ballot, 2), List.of(DECISION.withStatus(status)));
    }
}
