package io.causalkv.topology;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.HomePolicy;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.topology.yaml.Suggestions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The input of placement.
 *
 * @param sites indexed by site id; {@link TopologyReader} sorts them by name
 * @param keyspaces includes the default policy, whose name is empty
 */
public record Topology(String name, List<Site> sites, List<Keyspace> keyspaces) {
    public Topology {
        sites = List.copyOf(sites);
        keyspaces = List.copyOf(keyspaces);
    }

    /** Returns the topology of a running cluster, drained sites included. */
    public static Topology fromMap(ClusterMap map) {
        return new Topology("cluster", map.getSites(), map.getKeyspaces());
    }

    /** Orders sites by their round trip from {@code origin}, which itself comes first. */
    public static Comparator<Site> orderByDistanceFrom(Site origin) {
        return Comparator.comparingInt(
                site -> site.id() == origin.id() ? -1 : origin.roundTripMicros().get(site.id()));
    }

    /**
     * Returns the site with a name.
     *
     * @throws TopologyException if there is none
     */
    public Site getSite(String siteName) {
        int siteId = getSiteNames().indexOf(siteName);
        if (siteId < 0) {
            throw new TopologyException(Suggestions.describeUnknown("site", siteName, getSiteNames()));
        }
        return sites.get(siteId);
    }

    public Topology withDefaultHomes() {
        return new Topology(
                name,
                sites.stream()
                        .map(site -> site.withHomePolicy(HomePolicy.DEFAULT))
                        .toList(),
                keyspaces);
    }

    public List<String> getSiteNames() {
        return sites.stream().map(Site::name).toList();
    }

    /** Returns the sites of each failure group. Each site is also a group of its own, under its own name. */
    public SortedMap<String, List<Site>> getFailureGroups() {
        SortedMap<String, List<Site>> groups = new TreeMap<>();
        for (Site site : sites) {
            groups.put(site.name(), List.of(site));
            site.failureGroups()
                    .forEach(group -> groups.computeIfAbsent(group, _ -> new ArrayList<>())
                            .add(site));
        }
        return groups;
    }

    /** Returns the site names of each failure group, except the groups that single sites form. */
    public SortedMap<String, List<String>> getNamedGroups() {
        SortedMap<String, List<String>> groups = new TreeMap<>();
        getFailureGroups()
                .forEach((group, members) ->
                        groups.put(group, members.stream().map(Site::name).toList()));
        getSiteNames().forEach(groups::remove);
        return groups;
    }

    /** Returns the policy of a keyspace, which is the default policy if the keyspace is not listed. */
    public Keyspace getKeyspace(String keyspaceName) {
        return keyspaces.stream()
                .filter(keyspace -> keyspace.name().equals(keyspaceName))
                .findFirst()
                .or(() -> keyspaces.stream()
                        .filter(keyspace -> keyspace.name().isEmpty())
                        .findFirst())
                .orElseThrow();
    }
}
