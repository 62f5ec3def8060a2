package io.causalkv.topology;

import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The rules that a topology must satisfy. Each check throws {@link TopologyException} with the reason. */
public final class TopologyRules {
    public static final int MIN_REPLICA_COUNT = 3;
    public static final int MAX_REPLICA_COUNT = 4;
    public static final int MAX_SITE_COUNT = 64;

    /** Names appear in paths, fault targets and key syntax, so they exclude every separator of those. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

    private TopologyRules() {}

    public static void checkName(String noun, String name) {
        if (name.length() > Limits.MAX_NAME_BYTES || !NAME.matcher(name).matches()) {
            throw new TopologyException(String.format(
                    Locale.ROOT,
                    "%s name '%s' must have 1 to %d ASCII letters, digits, '.', '_' or '-', and start with a letter"
                            + " or digit",
                    noun,
                    name,
                    Limits.MAX_NAME_BYTES));
        }
    }

    public static void checkGroupName(String name, Collection<String> siteNames) {
        checkName("failure group", name);
        if (siteNames.contains(name)) {
            throw new TopologyException(
                    "failure group '%s' has the name of a site, which is already a group of its own".formatted(name));
        }
    }

    /** Checks that keys can tell the site or keyspace {@code name} from all of {@code otherNames}. */
    public static void checkTagIsUnique(String noun, String name, Collection<String> otherNames) {
        for (String otherName : otherNames) {
            if (!otherName.isEmpty()
                    && !otherName.equals(name)
                    && Locator.computeTag(otherName) == Locator.computeTag(name)) {
                throw new TopologyException(String.format(
                        Locale.ROOT,
                        "%s names '%s' and '%s' hash to the same tag %d; rename one of them",
                        noun,
                        otherName,
                        name,
                        Locator.computeTag(name)));
            }
        }
    }

    /** Checks that {@code sites} contain a replica set for {@code keyspace}, and one around each allowed home. */
    public static void checkPlaceable(Keyspace keyspace, List<Site> sites) {
        String subject = keyspace.name().isEmpty() ? "the default keyspace" : "keyspace '" + keyspace.name() + "'";
        if (keyspace.replicaCount() < MIN_REPLICA_COUNT || keyspace.replicaCount() > MAX_REPLICA_COUNT) {
            throw new TopologyException(String.format(
                    Locale.ROOT,
                    "%s has %d replicas; it must have %d or %d",
                    subject,
                    keyspace.replicaCount(),
                    MIN_REPLICA_COUNT,
                    MAX_REPLICA_COUNT));
        }
        List<Site> allowed =
                sites.stream().filter(site -> isAllowed(keyspace, site)).toList();
        List<Site> independent = findIndependentSites(List.of(), allowed, keyspace.replicaCount());
        if (independent.size() < keyspace.replicaCount()) {
            String scope = keyspace.regions().isEmpty() ? "" : " in " + String.join(", ", keyspace.regions());
            throw new TopologyException(String.format(
                    Locale.ROOT,
                    "%s needs %d sites%s that pairwise share no failure group, but the largest such set has %d: %s",
                    subject,
                    keyspace.replicaCount(),
                    scope,
                    independent.size(),
                    independent.stream().map(Site::name).toList()));
        }
        for (Site home : allowed) {
            List<Site> aroundHome = findIndependentSites(List.of(home), allowed, keyspace.replicaCount());
            if (aroundHome.size() < keyspace.replicaCount()) {
                throw new TopologyException(String.format(
                        Locale.ROOT,
                        "%s needs %d sites that pairwise share no failure group for keys whose home is %s, but the"
                                + " largest such set that contains %s has %d: %s",
                        subject,
                        keyspace.replicaCount(),
                        home.name(),
                        home.name(),
                        aroundHome.size(),
                        aroundHome.stream().map(Site::name).toList()));
            }
        }
    }

    /** Returns whether {@code sites} contain a replica set around {@code home}, or {@code keyspace} needs none there. */
    public static boolean isHomePlaceable(Keyspace keyspace, Site home, List<Site> sites) {
        List<Site> allowed =
                sites.stream().filter(site -> isAllowed(keyspace, site)).toList();
        return !isAllowed(keyspace, home)
                || findIndependentSites(List.of(home), allowed, keyspace.replicaCount())
                                .size()
                        == keyspace.replicaCount();
    }

    /** Returns whether the region restriction of {@code keyspace} admits {@code site}. */
    public static boolean isAllowed(Keyspace keyspace, Site site) {
        return keyspace.regions().isEmpty() || keyspace.regions().contains(site.region());
    }

    /**
     * Extends {@code chosen} to the largest set of at most {@code maxCount} pairwise independent sites. Earlier
     * elements of {@code candidates} are preferred.
     */
    public static List<Site> findIndependentSites(List<Site> chosen, List<Site> candidates, int maxCount) {
        List<Site> best = chosen;
        for (int index = 0; index < candidates.size() && best.size() < maxCount; index++) {
            Site candidate = candidates.get(index);
            if (chosen.stream().allMatch(candidate::isIndependentOf)) {
                List<Site> extended = new ArrayList<>(chosen);
                extended.add(candidate);
                List<Site> result =
                        findIndependentSites(extended, candidates.subList(index + 1, candidates.size()), maxCount);
                if (result.size() > best.size()) {
                    best = result;
                }
            }
        }
        return best;
    }
}
