package io.causalkv.core.map;

import io.causalkv.core.Locator;
import io.causalkv.core.TaggedFields;
import java.util.List;

/**
 * The placement policy of a keyspace.
 *
 * @param name empty for the policy of all keyspaces that are not listed
 * @param regions the regions that may hold replicas, or empty for all
 * @param allowsUnlisted for the policy with the empty name, whether the operator accepts writes to keyspaces that are not
 *     listed even if it admits a region that a listed keyspace excludes
 * @param settings empty below feature level 5
 */
public record Keyspace(
        String name, int replicaCount, List<String> regions, boolean allowsUnlisted, TaggedFields settings) {
    /** The tag of the rings that serve keyspaces with no ring of their own. */
    public static final int DEFAULT_TAG = 0;

    public Keyspace {
        regions = List.copyOf(regions);
    }

    public Keyspace(String name, int replicaCount, List<String> regions) {
        this(name, replicaCount, regions, false);
    }

    public Keyspace(String name, int replicaCount, List<String> regions, boolean allowsUnlisted) {
        this(name, replicaCount, regions, allowsUnlisted, TaggedFields.EMPTY);
    }

    /** Returns whether writes must name one of {@code keyspaces}, lest a misspelled name escape its regions. */
    public static boolean isListingRequired(List<Keyspace> keyspaces) {
        return keyspaces.stream()
                .filter(policy -> policy.name.isEmpty() && !policy.allowsUnlisted)
                .anyMatch(defaultPolicy -> keyspaces.stream().anyMatch(defaultPolicy::exceedsRegionsOf));
    }

    /** Returns whether this policy admits a region that {@code other} excludes. */
    public boolean exceedsRegionsOf(Keyspace other) {
        return !other.regions.isEmpty() && (regions.isEmpty() || !other.regions.containsAll(regions));
    }

    public Keyspace withRegions(List<String> newRegions) {
        return new Keyspace(name, replicaCount, newRegions, allowsUnlisted, settings);
    }

    public Keyspace withSettings(TaggedFields newSettings) {
        return new Keyspace(name, replicaCount, regions, allowsUnlisted, newSettings);
    }

    public int getTag() {
        return name.isEmpty() ? DEFAULT_TAG : Locator.computeTag(name);
    }
}
