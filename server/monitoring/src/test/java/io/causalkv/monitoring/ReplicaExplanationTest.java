package io.causalkv.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaExplanationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersAfterALossWithAnUndecidedWriteOnlyIfTheTokenListsIt(boolean isListed) {
        var undecided = new ReplicaExplanation.UnsettledVersion(new Version(2000, 1), 0, false, false, isListed);
        var explanation = new ReplicaExplanation(NodeState.SERVING, null, List.of(), List.of(undecided), null, 1000L);

        assertThat(explanation.applyLoss(0, 500).refusal() == null).isEqualTo(isListed);
    }

    @Test
    void refusesAQueryWithMoreCapsThanARequestMayHave() {
        Context context = Context.of(
                0,
                10_000,
                IntStream.range(0, 2000)
                        .mapToObj(nodeId -> new Cap(nodeId, NodeSet.of(nodeId)))
                        .toList());
        byte[] payload = new ReplicaExplanation.Query(Key.of("items", "key"), context).toBytes();

        assertThatThrownBy(() -> ReplicaExplanation.Query.fromBytes(payload)).isInstanceOf(InvalidInputException.class);
    }
}
