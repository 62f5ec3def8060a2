package io.causalkv.topology.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Node;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class KeyspaceCostTest {
    private static final long KEYSPACE_BYTES = 12_000_000;
    /** The five keyspaces have 17 replicas in all, on 12 nodes. */
    private static final long NODE_BYTES = 17 * KEYSPACE_BYTES / 12;

    private final ClusterMap map = Placement.createMap(TopologyReader.readDefault(), 1, 1, AddressAllocator.NONE);

    @Test
    void fewerReplicasDeleteOneCopyOfTheKeyspace() {
        KeyspaceCost cost = estimateCost(new Keyspace("orders", 3, List.of()));

        assertThat(cost.deletedBytes() - cost.copiedBytes()).isCloseTo(KEYSPACE_BYTES, withinPercentage(2));
    }

    @Test
    void aRestrictionSlowsTheWritesOfDistantHomes() {
        KeyspaceCost cost = estimateCost(new Keyspace("carts", 3, List.of("europe")));

        assertThat(cost.copiedBytes()).isGreaterThan(KEYSPACE_BYTES);
        assertThat(cost.writeLatencies())
                .anyMatch(
                        latency -> latency.home().equals("sa1") && latency.beforeMs() == 36 && latency.afterMs() > 200);
    }

    /** Node 0 does not report its size. */
    private KeyspaceCost estimateCost(Keyspace keyspace) {
        Target target = new ChangePlanner(map, Target.createInitial(map))
                .setKeyspace(keyspace)
                .createTarget();
        Map<Integer, Long> storeBytes =
                map.getNodes().stream().skip(1).collect(Collectors.toMap(Node::id, _ -> NODE_BYTES));

        List<KeyspaceCost> costs = KeyspaceCost.estimateCosts(map, target.placement(), storeBytes);

        assertThat(costs).extracting(KeyspaceCost::keyspace).containsExactly(keyspace.name());
        return costs.getFirst();
    }
}
