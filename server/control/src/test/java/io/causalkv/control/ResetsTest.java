package io.causalkv.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.Target;
import io.causalkv.topology.placement.Placement;
import org.junit.jupiter.api.Test;

class ResetsTest {
    private final ClusterMap map = Placement.createMap(TopologyReader.readDefault(), 1, 1, AddressAllocator.NONE);

    @Test
    void ofTwoIndependentResetsOneAbandonsTheEpochsOfTheOther() {
        ClusterMap first = Resets.createFirstMap(map, Resets.selectGeneration(0, 0));
        ClusterMap second = Resets.createFirstMap(map, Resets.selectGeneration(0, 1));

        assertThat(second.getProperties().isAbandoned(first.getEpoch())).isTrue();
        assertThat(second.getProperties().isAbandoned(first.getEpoch() + 1000)).isTrue();
    }

    @Test
    void reusesNoIdOrIndexOfAnAbandonedGrowth() {
        Target abandoned = new ChangePlanner(map, Target.createInitial(map))
                .growSites(84, AddressAllocator.NONE)
                .createTarget();

        Target recovered = ChangePlanner.recoverTarget(Resets.createFirstMap(map, Resets.selectGeneration(0, 0)));

        assertThat(abandoned.placement().getNodes())
                .allMatch(node -> node.id() < recovered.nextNodeId()
                        && node.index() < recovered.nextIndexes().get(node.siteId()));
    }

    @Test
    void skipsNodeIdsIfAChangedMapHasNoRecordOfThem() {
        ClusterMap firstMap =
                Resets.createFirstMap(map.createSuccessor(map.getShards()), Resets.selectGeneration(1, 0));

        assertThat(ChangePlanner.recoverTarget(firstMap).nextNodeId()).isGreaterThan(1000);
    }
}
