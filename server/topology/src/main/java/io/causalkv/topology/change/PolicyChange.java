package io.causalkv.topology.change;

import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.HomePolicy;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/**
 * One difference between two topologies.
 *
 * @param lowersProtection whether cursors of a change feed may expire, or keys get fewer replicas, may be stored at a site that their regions excluded, or may
 *     have two replicas at sites that were known to fail together
 */
public record PolicyChange(String description, boolean lowersProtection) {
    /** Returns every difference. {@code next} has all sites of {@code previous}, with their ids, and all its keyspaces. */
    public static List<PolicyChange> listChanges(Topology previous, Topology next) {
        List<PolicyChange> changes = new ArrayList<>();
        next.keyspaces().forEach(keyspace -> addKeyspaceChanges(changes, previous, keyspace));
        addListingChange(changes, previous, next);
        addGroupChanges(changes, previous, next);
        next.sites().forEach(site -> addSiteChanges(changes, previous, site));
        return changes;
    }

    /** Compares a new keyspace with the default policy, under which its keys may already exist. */
    private static void addKeyspaceChanges(List<PolicyChange> changes, Topology previous, Keyspace keyspace) {
        Keyspace old = previous.getKeyspace(keyspace.name());
        String subject = keyspace.name().isEmpty() ? "default keyspace" : "keyspace " + keyspace.name();
        if (!old.name().equals(keyspace.name())) {
            changes.add(new PolicyChange(subject + ": created", false));
        }
        if (old.replicaCount() != keyspace.replicaCount()) {
            changes.add(new PolicyChange(
                    subject + ": from " + old.replicaCount() + " to " + keyspace.replicaCount() + " replicas",
                    keyspace.replicaCount() < old.replicaCount()));
        }
        long oldHours = FeedRetention.fromSettings(old.settings()).getHours();
        long newHours = FeedRetention.fromSettings(keyspace.settings()).getHours();
        if (oldHours != newHours) {
            changes.add(new PolicyChange(
                    subject + ": from change_feed_hours " + oldHours + " to " + newHours, newHours < oldHours));
        }
        if (!old.regions().equals(keyspace.regions())) {
            changes.add(new PolicyChange(
                    subject + ": from " + formatRegions(old) + " to " + formatRegions(keyspace),
                    keyspace.exceedsRegionsOf(old)));
        }
    }

    private static void addListingChange(List<PolicyChange> changes, Topology previous, Topology next) {
        boolean isAllowed = next.getKeyspace("").allowsUnlisted();
        if (isAllowed != previous.getKeyspace("").allowsUnlisted()) {
            changes.add(new PolicyChange("default keyspace: allow_unlisted becomes " + isAllowed, isAllowed));
        }
        boolean isRequired = Keyspace.isListingRequired(next.keyspaces());
        if (isRequired != Keyspace.isListingRequired(previous.keyspaces())) {
            changes.add(new PolicyChange(
                    "unlisted keyspaces: writes will be " + (isRequired ? "refused" : "accepted"), false));
        }
    }

    private static void addGroupChanges(List<PolicyChange> changes, Topology previous, Topology next) {
        Map<String, List<String>> oldGroups = previous.getNamedGroups();
        Map<String, List<String>> newGroups = next.getNamedGroups();
        var groupNames = new TreeSet<>(oldGroups.keySet());
        groupNames.addAll(newGroups.keySet());
        for (String groupName : groupNames) {
            List<String> oldSites = oldGroups.getOrDefault(groupName, List.of());
            List<String> newSites = newGroups.getOrDefault(groupName, List.of());
            if (!oldSites.equals(newSites)) {
                List<Site> formerMembers = oldSites.stream().map(next::getSite).toList();
                changes.add(new PolicyChange(
                        "failure group " + groupName + ": " + describeGroupChange(oldSites, newSites),
                        formerMembers.stream()
                                .anyMatch(site -> formerMembers.stream().anyMatch(site::isIndependentOf))));
            }
        }
    }

    private static void addSiteChanges(List<PolicyChange> changes, Topology previous, Site site) {
        if (site.id() >= previous.sites().size()) {
            changes.add(new PolicyChange("site " + site.name() + ": created in region " + site.region(), false));
            return;
        }
        Site old = previous.sites().get(site.id());
        if (!old.region().equals(site.region())) {
            changes.add(new PolicyChange(
                    "site " + site.name() + ": from region " + old.region() + " to " + site.region(),
                    previous.keyspaces().stream()
                            .anyMatch(keyspace -> TopologyRules.isAllowed(keyspace, site)
                                    && !TopologyRules.isAllowed(keyspace, old))));
        }
        addHomeChanges(changes, "site " + site.name(), old.homePolicy(), site.homePolicy());
        for (Site other : previous.sites().subList(0, site.id())) {
            int oldMicros = old.roundTripMicros().get(other.id());
            int newMicros = site.roundTripMicros().get(other.id());
            if (oldMicros != newMicros) {
                changes.add(new PolicyChange(
                        "round trip between " + other.name() + " and " + site.name() + ": "
                                + formatMillisChange(oldMicros, newMicros),
                        false));
            }
        }
    }

    private static void addHomeChanges(List<PolicyChange> changes, String subject, HomePolicy old, HomePolicy next) {
        if (old.weight() != next.weight()) {
            changes.add(new PolicyChange(subject + ": from weight " + old.weight() + " to " + next.weight(), false));
        }
        if (old.allowedWriteMicros() != next.allowedWriteMicros()) {
            changes.add(new PolicyChange(
                    subject + ": allowed write round trip "
                            + formatMillisChange(old.allowedWriteMicros(), next.allowedWriteMicros()),
                    false));
        }
    }

    private static String formatMillisChange(int oldMicros, int newMicros) {
        return String.format(Locale.ROOT, "from %.1f to %.1f ms", oldMicros / 1000.0, newMicros / 1000.0);
    }

    private static String describeGroupChange(List<String> oldSites, List<String> newSites) {
        if (oldSites.isEmpty()) {
            return "created with " + newSites;
        }
        return newSites.isEmpty() ? "deleted; it had " + oldSites : "from " + oldSites + " to " + newSites;
    }

    private static String formatRegions(Keyspace keyspace) {
        return keyspace.regions().isEmpty() ? "any region" : "regions " + keyspace.regions();
    }
}
