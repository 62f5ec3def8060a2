package io.causalkv.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Site;
import java.util.List;

/** The rules that every finished placement satisfies. */
public final class PlacementAssertions {
    private PlacementAssertions() {}

    public static void assertPoliciesHold(ClusterMap map) {
        for (Keyspace keyspace : map.getKeyspaces()) {
            List<Ring> rings = map.getRings().stream()
                    .filter(ring -> ring.keyspaceTag() == keyspace.getTag())
                    .toList();
            assertThat(rings).hasSize(map.getSites().size() + 1);
            for (Ring ring : rings) {
                List<Site> requiredHome = map.getSites().stream()
                        .filter(site -> Locator.computeTag(site.name()) == ring.homeTag()
                                && TopologyRules.isAllowed(keyspace, site)
                                && map.getNodes().stream().anyMatch(node -> node.siteId() == site.id()))
                        .toList();
                for (Ring.Slice slice : ring.slices()) {
                    List<Site> sites = map.getShards().get(slice.shardId()).members().stream()
                            .map(member -> map.getSiteOf(member.nodeId()))
                            .toList();
                    assertThat(sites)
                            .hasSize(keyspace.replicaCount())
                            .containsAll(requiredHome)
                            .allMatch(site -> TopologyRules.isAllowed(keyspace, site))
                            .allMatch(site ->
                                    sites.stream().filter(site::isIndependentOf).count() == sites.size() - 1);
                }
            }
        }
    }
}
