package io.causalkv.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.Target;
import io.causalkv.topology.placement.Placement;
import io.causalkv.topology.placement.PlacementReport;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class VotersTest {
    private final ClusterMap map = Placement.createMap(TopologyReader.readDefault(), 2, 1, AddressAllocator.NONE);
    private final List<Integer> founderIds = Voters.selectVoters(map, List.of(), _ -> true).stream()
            .map(Node::id)
            .toList();

    @Test
    void spreadsFiveVotersOverRegionsAndGroups() {
        assertThat(selectNames(map, List.of(), _ -> true)).containsExactly("ap1/0", "eu1/0", "na1/0", "sa1/0", "ap2/0");
    }

    @Test
    void keepsVotersThatAreDown() {
        assertThat(selectNames(map, founderIds, nodeId -> !founderIds.contains(nodeId)))
                .isEqualTo(selectNames(map, List.of(), _ -> true));
    }

    @Test
    void replacesVotersThatAreRemovedOrComeToShareAGroup() {
        Target target = new ChangePlanner(map, Target.createInitial(map))
                .removeNode(founderIds.get(1))
                .setFailureGroup("cable-ap", List.of("ap1", "ap2"))
                .createTarget();

        assertThat(selectNames(target.placement(), founderIds, _ -> true))
                .containsExactlyInAnyOrder("ap1/0", "na1/0", "sa1/0", "eu1/1", "sa2/0");
    }

    @Test
    void replacesADeadVoterOnlyIfThereIsACandidate() {
        List<Integer> deadIds = founderIds.subList(0, 2);
        int candidateId = deadIds.getLast() + 1;

        assertThat(Voters.replaceDeadVoters(map, founderIds, deadIds, nodeId -> nodeId == candidateId))
                .extracting(Node::id)
                .hasSize(5)
                .contains(deadIds.getFirst(), candidateId)
                .doesNotContain(deadIds.getLast());
    }

    private static List<String> selectNames(ClusterMap map, List<Integer> currentIds, IntPredicate isEligible) {
        return Voters.selectVoters(map, currentIds, isEligible).stream()
                .map(node -> PlacementReport.formatNode(map, node.id()))
                .toList();
    }
}
