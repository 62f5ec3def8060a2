package io.causalkv.backup;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Carries the regions of restricted keyspaces from one cluster, through a backup or an export, to another. */
final class Residency {
    private Residency() {}

    /** Returns the regions of those of {@code keyspaceNames} that {@code map} restricts. */
    static Map<String, List<String>> findRestrictions(ClusterMap map, Collection<String> keyspaceNames) {
        var regionsByKeyspace = new TreeMap<String, List<String>>();
        keyspaceNames.forEach(
                name -> regionsByKeyspace.put(name, findPolicy(map, name).regions()));
        regionsByKeyspace.values().removeIf(List::isEmpty);
        return regionsByKeyspace;
    }

    /** Throws {@link IllegalArgumentException} if {@code map} allows a restricted keyspace outside its regions. */
    static void checkRestrictions(
            Map<String, List<String>> regionsByKeyspace, ClusterMap map, Set<String> relocatableKeyspaces) {
        regionsByKeyspace.forEach((name, allowedRegions) -> {
            Keyspace policy = findPolicy(map, name);
            Set<String> otherRegions = listRegions(map, policy);
            allowedRegions.forEach(otherRegions::remove);
            if ((policy.regions().isEmpty() || !otherRegions.isEmpty()) && !relocatableKeyspaces.contains(name)) {
                throw new IllegalArgumentException(
                        ("keyspace '%s' is restricted to the regions %s, but this cluster allows"
                                        + " it in %s. Restrict it in the topology, or add --allow-relocation %s")
                                .formatted(
                                        name,
                                        allowedRegions,
                                        policy.regions().isEmpty() ? "all regions" : otherRegions,
                                        name));
            }
        });
    }

    /** Returns the keyspace's own policy, or else the default one, whose name is empty. */
    private static Keyspace findPolicy(ClusterMap map, String keyspaceName) {
        return map.getKeyspaces().stream()
                .filter(policy ->
                        policy.name().equals(keyspaceName) || policy.name().isEmpty())
                .max(Comparator.comparing(Keyspace::name))
                .orElseThrow();
    }

    /** Includes the regions of the current replicas, which follow a changed policy only once they have moved. */
    private static Set<String> listRegions(ClusterMap map, Keyspace policy) {
        var regions = new TreeSet<>(policy.regions());
        map.getRings().stream()
                .filter(ring -> ring.keyspaceTag() == policy.getTag())
                .flatMap(ring -> ring.slices().stream())
                .flatMap(slice -> map.getShards().get(slice.shardId()).members().stream())
                .forEach(member -> regions.add(map.getSiteOf(member.nodeId()).region()));
        return regions;
    }
}
