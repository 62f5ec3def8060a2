package io.causalkv.monitoring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaExplanationTest {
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
