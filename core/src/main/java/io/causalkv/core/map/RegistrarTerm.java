package io.causalkv.core.map;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that record the session of one site, from the map of {@code firstEpoch} until the site's next term: up to
 * {@link #MAX_NODE_COUNT} of its own, and in a smaller site some of the nearest other sites, which decide between the
 * halves of a divided site. The site's own nodes are always a majority.
 *
 * @param nodeIds in ascending order
 */
public record RegistrarTerm(int siteId, int firstEpoch, List<Integer> nodeIds) {
    /** With 4% of all nodes down, one site in 90,000 lacks a majority of this many. */
    private static final int MAX_NODE_COUNT = 9;

    public RegistrarTerm {
        nodeIds = List.copyOf(nodeIds);
    }

    /** Returns the site's terms, with the current one last. The oldest ones may have been dropped. */
    public static List<RegistrarTerm> listTerms(ClusterMap map, int siteId) {
        List<RegistrarTerm> terms = map.getProperties().registrarTerms().stream()
                .filter(term -> term.siteId == siteId)
                .toList();
        return terms.isEmpty()
                ? List.of(new RegistrarTerm(siteId, 0, selectNodeIds(map.getSites(), map.getNodes(), siteId)))
                : terms;
    }

    /**
     * Returns {@code next}, the successor of {@code current}, with a new term for each site whose registrars change.
     *
     * @param candidates the nodes of {@code next} that may be registrars
     */
    public static ClusterMap recordTerms(ClusterMap current, ClusterMap next, List<Node> candidates) {
        List<RegistrarTerm> recorded = new ArrayList<>();
        for (Site site : next.getSites()) {
            List<RegistrarTerm> terms = new ArrayList<>(listTerms(current, site.id()));
            List<Integer> nodeIds = selectNodeIds(next.getSites(), candidates, site.id());
            if (!nodeIds.equals(terms.get(terms.size() - 1).nodeIds)) {
                terms.add(new RegistrarTerm(site.id(), next.getEpoch(), nodeIds));
            }
            while (terms.size() > 1 && terms.get(0).hasLeftMap(next)) {
                terms.remove(0);
            }
            if (terms.get(terms.size() - 1).firstEpoch > 0) {
                recorded.addAll(terms);
            }
        }
        return next.withProperties(next.getProperties().withRegistrarTerms(recorded));
    }

    /** Returns whether too few members remain in {@code map} to grant a lease or to supply the session's past. */
    private boolean hasLeftMap(ClusterMap map) {
        long remainingCount =
                nodeIds.stream().filter(id -> map.findNode(id) != null).count();
        return nodeIds.isEmpty() || 2 * remainingCount < nodeIds.size();
    }

    private static List<Integer> selectNodeIds(List<Site> sites, List<Node> candidates, int siteId) {
        List<Integer> ownIds =
                rankNodes(candidates, siteId, siteId).limit(MAX_NODE_COUNT).toList();
        if (ownIds.isEmpty()) {
            return ownIds;
        }
        Stream<Integer> remoteIds = rankOtherSites(sites, candidates, sites.get(siteId))
                .flatMap(site -> rankNodes(candidates, site.id(), siteId).limit(1))
                .limit(Math.min(ownIds.size() - 1, MAX_NODE_COUNT - ownIds.size()));
        return Stream.concat(ownIds.stream(), remoteIds).sorted().toList();
    }

    /** Orders the nodes of {@code siteId} by a hash, since nodes with consecutive ids tend to fail together. */
    private static Stream<Integer> rankNodes(List<Node> candidates, int siteId, int hashSeed) {
        return candidates.stream()
                .filter(node -> node.siteId() == siteId)
                .map(Node::id)
                .sorted(Comparator.comparingInt(id -> (id + (hashSeed << 16)) * 0x9E3779B9));
    }

    /** Orders by distance, but first the sites that share no failure group with {@code site} or with each other. */
    private static Stream<Site> rankOtherSites(List<Site> sites, List<Node> candidates, Site site) {
        List<Site> nearestFirst = candidates.stream()
                .map(Node::siteId)
                .distinct()
                .sorted(Comparator.comparing(site.roundTripMicros()::get))
                .map(sites::get)
                .toList();
        var independent = new ArrayList<>(List.of(site));
        for (Site candidate : nearestFirst) {
            if (independent.stream().allMatch(candidate::isIndependentOf)) {
                independent.add(candidate);
            }
        }
        return Stream.concat(independent.stream(), nearestFirst.stream())
                .distinct()
                .skip(1);
    }
}
