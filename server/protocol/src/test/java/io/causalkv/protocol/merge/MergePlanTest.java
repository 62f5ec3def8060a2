package io.causalkv.protocol.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.DeleteProof;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergePlanTest {
    @Test
    void dropsTheProofsOfASourceWhoseMapWasAbandoned() {
        ClusterMap base = new ClusterMap(7, 3, List.of(), List.of(), List.of(), List.of(), List.of());
        ClusterMap map = base.createResetSuccessor(1000);
        var proof = new DeleteProof(LocatorRanges.FULL, 10, 20);
        List<SourceState> states = IntStream.of(map.getEpoch(), base.getEpoch(), base.getEpoch() + 1)
                .mapToObj(epoch -> new SourceState(0, 0, epoch, List.of(proof), false, false, null, List.of()))
                .toList();

        assertThat(new MergePlan(map, states, 1).listStatesWithValidProofs())
                .extracting(SourceState::proofs)
                .containsExactly(List.of(proof), List.of(proof), List.of());
    }
}
