package io.causalkv.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import org.junit.jupiter.api.Test;

class VoterStepsTest {
    private static final NodeSet THREE_VOTERS = NodeSet.of(0, 1, 2);

    @Test
    void addsOneVoterBeforeItRemovesAny() {
        assertThat(new VoterSteps(THREE_VOTERS, THREE_VOTERS).findNextVoters(NodeSet.of(3, 4, 5)))
                .contains(NodeSet.of(0, 1, 2, 3));
    }

    @Test
    void removesOneVoterAtATime() {
        NodeSet voters = NodeSet.of(0, 1, 2, 3, 4, 5);

        assertThat(new VoterSteps(voters, voters).findNextVoters(NodeSet.of(3, 4, 5)))
                .contains(NodeSet.of(1, 2, 3, 4, 5));
    }

    @Test
    void waitsForALaggingVoterThatTheNextElectionCouldNeed() {
        NodeSet target = NodeSet.of(1, 2, 3);

        assertThat(new VoterSteps(THREE_VOTERS, NodeSet.of(0, 1)).findNextVoters(target))
                .isEmpty();
        assertThat(new VoterSteps(NodeSet.of(0, 1, 2, 3), THREE_VOTERS).findNextVoters(target))
                .isEmpty();
    }

    @Test
    void removesADeadVoterFirstIfTheOthersAreAMinimalMajority() {
        assertThat(new VoterSteps(NodeSet.of(0, 1, 2, 3, 4), THREE_VOTERS).findNextVoters(NodeSet.of(0, 1, 2, 5, 6)))
                .contains(NodeSet.of(0, 1, 2, 4));
    }
}
