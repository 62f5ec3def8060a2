package io.causalkv.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayCandidatesTest {
    private static final List<String> REGIONS = List.of("eu", "eu", "eu", "na");

    @Test
    void keepsMessagesInsideRegionsOfRestrictedKeyspace() {
        ClusterMap map = createMap(1, List.of("eu"));
        assertThat(new RelayCandidates(map, 0, 1).listRelayIds(listAllNodes(map), true))
                .containsExactly(2);
        assertThat(new RelayCandidates(map, 0, 3).listRelayIds(listAllNodes(map), true))
                .containsExactly(1, 2);
    }

    @Test
    void restrictsTheRelaysOfAMemberWhoseRegionTheKeyspaceIsLeaving() {
        ClusterMap unrestricted = createMap(1, List.of());
        var keyspace = new Keyspace("orders", 3, List.of("eu"));
        var asiaSite = new Site(2, "site2", "asia", List.of(), Collections.nCopies(REGIONS.size(), 0));
        List<Site> sites = unrestricted.getSites();
        var shard = new Shard(
                0,
                Shard.NO_PARENT,
                0,
                Stream.of(0, 1, 3).map(Member::createFounder).toList());
        var map = new ClusterMap(
                1,
                0,
                List.of(sites.get(0), sites.get(1), asiaSite, sites.get(3)),
                unrestricted.getNodes(),
                List.of(keyspace),
                List.of(shard),
                List.of(new Ring(keyspace.getTag(), 0, List.of(new Ring.Slice(0, 0)))));

        assertThat(new RelayCandidates(map, 3, 0).listRelayIds(listAllNodes(map), true))
                .containsExactly(1);
        assertThat(RelayCandidates.keepsResidency(map, 3, 0, 2)).isFalse();
        assertThat(RelayCandidates.keepsResidency(map, 3, 2, 0)).isTrue();
    }

    @Test
    void boundsNewConnectionsInLargeCluster() {
        ClusterMap map = createMap(50, List.of());
        assertThat(new RelayCandidates(map, 0, 1).listRelayIds(listAllNodes(map), false))
                .containsExactly(2);
        assertThat(new RelayCandidates(map, 0, 1).listRelayIds(listAllNodes(map), true))
                .contains(2)
                .hasSizeBetween(REGIONS.size(), REGIONS.size() + 1);
    }

    @Test
    void boundsTheDestinationsOfARelayThatIsTheOnlyReportingNode() {
        ClusterMap map = createMap(50, List.of());
        NodeSet reportingNodes = NodeSet.of(10 * REGIONS.size() + 2);

        IntStream sourceIds = IntStream.range(0, 50)
                .map(index -> index * REGIONS.size())
                .filter(id -> !new RelayCandidates(map, id, id + 1)
                        .listRelayIds(reportingNodes, true)
                        .isEmpty());

        assertThat(sourceIds).containsExactly(9 * REGIONS.size(), 10 * REGIONS.size());
    }

    static ClusterMap createMap(int nodesPerSite, List<String> allowedRegions) {
        int siteCount = REGIONS.size();
        List<Site> sites = IntStream.range(0, siteCount)
                .mapToObj(
                        id -> new Site(id, "site" + id, REGIONS.get(id), List.of(), Collections.nCopies(siteCount, id)))
                .toList();
        List<Node> nodes = IntStream.range(0, siteCount * nodesPerSite)
                .mapToObj(id -> new Node(id, id % siteCount, id / siteCount, "host", 0, 0, 0, 0))
                .toList();
        var shard = new Shard(
                0,
                Shard.NO_PARENT,
                0,
                Stream.of(0, 1, 2).map(Member::createFounder).toList());
        return new ClusterMap(
                1, 0, sites, nodes, List.of(new Keyspace("orders", 3, allowedRegions)), List.of(shard), List.of());
    }

    private static NodeSet listAllNodes(ClusterMap map) {
        return NodeSet.of(map.getNodes().stream().mapToInt(Node::id).toArray());
    }
}
