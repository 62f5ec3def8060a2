package io.causalkv.topology.change;

import static io.causalkv.topology.AddressAllocator.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeIdAllocatorTest {
    private static final int NODES_PER_SITE = 84;
    private static final ClusterMap MAP = Placement.createMap(TopologyReader.readDefault(), NODES_PER_SITE, 1, NONE);

    @Test
    void keepsEachSiteInFewRunsThroughAThousandReplacements() {
        var siteIdsByNodeId = new TreeMap<Integer, Integer>();
        MAP.getNodes().forEach(node -> siteIdsByNodeId.put(node.id(), node.siteId()));
        var usedIds = new HashSet<>(siteIdsByNodeId.keySet());
        var allocator = new NodeIdAllocator(Target.createInitial(MAP));
        var random = new Random(1);

        for (int count = 0; count < 1000; count++) {
            int siteId = siteIdsByNodeId.remove(
                    List.copyOf(siteIdsByNodeId.keySet()).get(random.nextInt(siteIdsByNodeId.size())));
            int nodeId = allocator.allocateId(siteId, NODES_PER_SITE);
            assertThat(usedIds.add(nodeId)).isTrue();
            siteIdsByNodeId.put(nodeId, siteId);
        }

        List<Integer> siteIds = List.copyOf(siteIdsByNodeId.values());
        long runCount = 1
                + IntStream.range(1, siteIds.size())
                        .filter(index -> !siteIds.get(index).equals(siteIds.get(index - 1)))
                        .count();
        assertThat(runCount).isLessThanOrEqualTo(3L * MAP.getSites().size());
    }

    @Test
    void continuesASitesBlockInALaterChange() {
        Target target = Target.createInitial(MAP);
        for (int nodeId : List.of(0, NODES_PER_SITE, 1)) {
            target = new ChangePlanner(MAP, target).replaceNode(nodeId, NONE).createTarget();
        }

        assertThat(target.placement().getNodes())
                .filteredOn(node -> node.index() >= NODES_PER_SITE)
                .extracting(Node::id)
                .containsExactlyInAnyOrder(1024, 1088, 1025);
    }
}
