package io.causalkv.protocol.site;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes that record the session of one site: up to {@link #MAX_COUNT} of its own, and in a smaller site some of the
 * nearest other sites, which decide between the halves of a divided site. The site's own nodes are always a majority.
 *
 * @param siteNodeCount the number of nodes of the site, each of which may be a holder
 */
public record Registrars(int siteId, NodeSet nodeIds, int siteNodeCount) {
    /** With 4% of all nodes down, one site in 90,000 lacks a majority of this many. */
    private static final int MAX_COUNT = 9;

    /** The messages that one tick may cost a registrar for each direction, unless the site has more nodes. */
    private static final int MESSAGES_PER_TICK = 64;

    public static Registrars selectFor(ClusterMap map, int siteId) {
        int[] siteNodeIds = rankNodes(map, siteId, siteId).toArray();
        int ownCount = Math.min(siteNodeIds.length, MAX_COUNT);
        IntStream remoteIds = rankOtherSites(map, map.getSites().get(siteId))
                .flatMapToInt(site -> rankNodes(map, site.id(), siteId).limit(1))
                .limit(Math.clamp(ownCount - 1L, 0, MAX_COUNT - ownCount));
        int[] nodeIds = IntStream.concat(IntStream.of(siteNodeIds).limit(ownCount), remoteIds)
                .toArray();
        return new Registrars(siteId, NodeSet.of(nodeIds), siteNodeIds.length);
    }

    public int getMajorityCount() {
        return nodeIds.toBitSet().cardinality() / 2 + 1;
    }

    /** Returns how often in one tick a holder may report, and a registrar may start a round. */
    int getBroadcastsPerTick() {
        return Math.max(1, MESSAGES_PER_TICK / Math.max(1, siteNodeCount));
    }

    /** Orders the nodes of {@code siteId} by a hash, since nodes with consecutive ids tend to fail together. */
    private static IntStream rankNodes(ClusterMap map, int siteId, int hashSeed) {
        return map.getNodes().stream()
                .filter(node -> node.siteId() == siteId)
                .sorted(Comparator.comparingInt(node -> (node.id() + (hashSeed << 16)) * 0x9E3779B9))
                .mapToInt(Node::id);
    }

    /** Orders by distance, but first the sites that share no failure group with {@code site} or with each other. */
    private static Stream<Site> rankOtherSites(ClusterMap map, Site site) {
        List<Site> nearestFirst = map.getNodes().stream()
                .map(Node::siteId)
                .distinct()
                .sorted(Comparator.comparing(site.roundTripMicros()::get))
                .map(map.getSites()::get)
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
