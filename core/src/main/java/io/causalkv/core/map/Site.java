package io.causalkv.core.map;

import java.util.Collections;
import java.util.List;

/**
 * A data center.
 *
 * @param id the index in {@link ClusterMap#getSites()}; a drained site keeps its entry and has no nodes
 * @param failureGroups the named groups that contain the site, which is also a group of its own
 * @param roundTripMicros the expected round trip to each site, by site id
 */
public record Site(
        int id,
        String name,
        String region,
        List<String> failureGroups,
        List<Integer> roundTripMicros,
        HomePolicy homePolicy) {
    public Site {
        failureGroups = List.copyOf(failureGroups);
        roundTripMicros = List.copyOf(roundTripMicros);
    }

    public Site(int id, String name, String region, List<String> failureGroups, List<Integer> roundTripMicros) {
        this(id, name, region, failureGroups, roundTripMicros, HomePolicy.DEFAULT);
    }

    /**
     * Returns whether a running cluster may add a site with this valid {@code name}. In a Redis key, any other name that is not
     * a site is ordinary text, as in {@code alice@example.com/profile}, and such keys would move if it became a home.
     */
    public static boolean isAddableName(String name) {
        return Character.isLetter(name.charAt(0)) && name.indexOf('.') < 0;
    }

    public Site withHomePolicy(HomePolicy newPolicy) {
        return new Site(id, name, region, failureGroups, roundTripMicros, newPolicy);
    }

    /** Returns whether two of {@code sites} are independent. */
    public static boolean spansTwoGroups(List<Site> sites) {
        return sites.stream().anyMatch(site -> sites.stream().anyMatch(site::isIndependentOf));
    }

    /** Returns whether no single failure group contains both sites. */
    public boolean isIndependentOf(Site other) {
        return id != other.id && Collections.disjoint(failureGroups, other.failureGroups);
    }
}
