package io.causalkv.backup.repository;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Assigns the rows of each keyspace to a store.
 *
 * @param regionsByPolicy the key of the store in {@link RepositoryAddress#urlsByRegion}, by the name of a {@link Keyspace}
 *     policy. The empty name applies to all other keyspaces
 */
public record Routes(Map<String, String> regionsByPolicy) {
    public static final Routes MAIN_STORE = new Routes(Map.of("", RepositoryAddress.MAIN_REGION));

    /**
     * Sends each restricted keyspace to the first of its regions that has a store.
     *
     * @param relocatableKeyspaces may go to the main store instead. The empty name stands for the unlisted keyspaces
     */
    public static Routes planRoutes(ClusterMap map, Set<String> storeRegions, Set<String> relocatableKeyspaces) {
        var regionsByPolicy = new TreeMap<>(MAIN_STORE.regionsByPolicy);
        boolean isDefaultRestricted = map.getKeyspaces().stream()
                .anyMatch(policy -> policy.name().isEmpty() && !policy.regions().isEmpty());
        for (Keyspace policy : map.getKeyspaces()) {
            if (!policy.regions().isEmpty()) {
                regionsByPolicy.put(policy.name(), selectRegion(policy, storeRegions, relocatableKeyspaces));
            } else if (isDefaultRestricted) {
                regionsByPolicy.put(policy.name(), RepositoryAddress.MAIN_REGION);
            }
        }
        return new Routes(regionsByPolicy);
    }

    /** Returns the regions of each restricted policy of {@code map}. Routes are valid under the maps with the same result. */
    public static Map<String, List<String>> findRestrictions(ClusterMap map) {
        return map.getKeyspaces().stream()
                .filter(policy -> !policy.regions().isEmpty())
                .collect(Collectors.toMap(Keyspace::name, Keyspace::regions));
    }

    /** Rows of different policies never share a file, so that a restore sends none to a node outside its regions. */
    String findPolicy(String keyspace) {
        return regionsByPolicy.containsKey(keyspace) ? keyspace : "";
    }

    public String findRegion(String keyspace) {
        return Objects.requireNonNull(regionsByPolicy.get(findPolicy(keyspace)));
    }

    private static String selectRegion(Keyspace policy, Set<String> storeRegions, Set<String> relocatableKeyspaces) {
        return policy.regions().stream()
                .filter(storeRegions::contains)
                .findFirst()
                .or(() -> Optional.of(RepositoryAddress.MAIN_REGION)
                        .filter(_ -> relocatableKeyspaces.contains(policy.name())))
                .orElseThrow(() -> new IllegalArgumentException(
                        ("%s restricted to the regions %s. Name a store there with --regional-store %s=URL, which may"
                                        + " be the repository's own URL, or add --allow-relocation '%s'")
                                .formatted(
                                        policy.name().isEmpty()
                                                ? "unlisted keyspaces are"
                                                : "keyspace '" + policy.name() + "' is",
                                        policy.regions(),
                                        policy.regions().getFirst(),
                                        policy.name())));
    }
}
