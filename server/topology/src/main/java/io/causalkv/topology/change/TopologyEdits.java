package io.causalkv.topology.change;

import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyException;
import io.causalkv.topology.TopologyRules;
import io.causalkv.topology.yaml.Suggestions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checked edits of a running cluster's topology. They keep the ids of existing sites. */
final class TopologyEdits {
    private TopologyEdits() {}

    static Topology setKeyspace(Topology topology, Keyspace keyspace) {
        if (!keyspace.name().isEmpty()) {
            if (keyspace.allowsUnlisted()) {
                throw new TopologyException(
                        "only the default keyspace, whose name is '', can allow unlisted keyspaces");
            }
            TopologyRules.checkName("keyspace", keyspace.name());
            TopologyRules.checkTagIsUnique("keyspace", keyspace.name(), listKeyspaceNames(topology));
        }
        List<String> knownRegions =
                topology.sites().stream().map(Site::region).distinct().toList();
        for (String region : keyspace.regions()) {
            if (!knownRegions.contains(region)) {
                throw new TopologyException(Suggestions.describeUnknown("region", region, knownRegions));
            }
        }
        List<Keyspace> keyspaces = new ArrayList<>(topology.keyspaces());
        keyspaces.removeIf(other -> other.name().equals(keyspace.name()));
        keyspaces.add(keepSettings(topology, keyspace).withRegions(List.copyOf(new TreeSet<>(keyspace.regions()))));
        keyspaces.sort(Comparator.comparing(Keyspace::name));
        return new Topology(topology.name(), topology.sites(), keyspaces);
    }

    static Topology setFailureGroup(Topology topology, String groupName, List<String> siteNames) {
        TopologyRules.checkGroupName(groupName, topology.getSiteNames());
        List<Site> members = siteNames.stream().map(topology::getSite).toList();
        if (members.isEmpty() && !topology.getFailureGroups().containsKey(groupName)) {
            throw new TopologyException(Suggestions.describeUnknown(
                    "failure group", groupName, topology.getFailureGroups().keySet()));
        }
        List<Site> sites = new ArrayList<>();
        for (Site site : topology.sites()) {
            SortedSet<String> groups = new TreeSet<>(site.failureGroups());
            groups.remove(groupName);
            if (members.contains(site)) {
                groups.add(groupName);
            }
            sites.add(new Site(
                    site.id(),
                    site.name(),
                    site.region(),
                    List.copyOf(groups),
                    site.roundTripMicros(),
                    site.homePolicy()));
        }
        return new Topology(topology.name(), sites, topology.keyspaces());
    }

    /** Returns {@code desired} with its sites renumbered: the existing ones first, in their present order. */
    static Topology adoptTopology(Topology topology, Topology desired) {
        checkAllListed("site", topology.getSiteNames(), desired.getSiteNames());
        checkAllListed("keyspace", listKeyspaceNames(topology), listKeyspaceNames(desired));
        for (String name : desired.getSiteNames()) {
            if (!Site.isAddableName(name) && !topology.getSiteNames().contains(name)) {
                throw new TopologyException("the name '" + name + "' of an added site must start with a letter and have"
                        + " no '.', because Redis keys such as 'a@" + name
                        + "/b' may already be stored without a home");
            }
        }
        List<Site> ordered = Stream.concat(topology.getSiteNames().stream(), desired.getSiteNames().stream())
                .distinct()
                .map(desired::getSite)
                .toList();
        List<Site> sites = new ArrayList<>();
        for (Site site : ordered) {
            List<Integer> roundTrips = ordered.stream()
                    .map(other -> site.roundTripMicros().get(other.id()))
                    .toList();
            sites.add(new Site(
                    sites.size(), site.name(), site.region(), site.failureGroups(), roundTrips, site.homePolicy()));
        }
        List<Keyspace> keyspaces = desired.keyspaces().stream()
                .map(keyspace -> keepSettings(topology, keyspace))
                .toList();
        return new Topology(desired.name(), sites, keyspaces);
    }

    /** Gives {@code keyspace} the settings that apply to its keys in {@code topology}, with the changes that it asks for. */
    private static Keyspace keepSettings(Topology topology, Keyspace keyspace) {
        return keyspace.withSettings(FeedRetention.changeSettings(
                topology.getKeyspace(keyspace.name()).settings(), keyspace.settings()));
    }

    private static void checkAllListed(String noun, List<String> existingNames, List<String> desiredNames) {
        for (String name : existingNames) {
            if (!desiredNames.contains(name)) {
                throw new TopologyException(
                        "the cluster's %s '%s' is missing from the topology; it must stay listed, since keys may name it"
                                .formatted(noun, name));
            }
        }
    }

    private static List<String> listKeyspaceNames(Topology topology) {
        return topology.keyspaces().stream().map(Keyspace::name).toList();
    }
}
