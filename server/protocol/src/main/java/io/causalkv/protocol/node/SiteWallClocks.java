package io.causalkv.protocol.node;

import io.causalkv.core.map.Node;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The wall clocks of all sites. Every node follows a forward move of cluster time, which expires values for good, so a
 * majority among one node's peers must not decide it.
 */
final class SiteWallClocks {
    /**
     * @param majorityMicros the latest time that most of the cluster's sites have reached, or all sampled ones if those are fewer
     * @param siteTimesMicros the times of the sampled sites, in ascending order
     * @param isQuorum whether those sites are a {@link GroupQuorum} of the cluster
     * @param hasAllSites whether every site has a sample
     */
    record Reading(long majorityMicros, List<Long> siteTimesMicros, boolean isQuorum, boolean hasAllSites) {}

    private final LocalNode node;
    private final WallSamples samples;

    SiteWallClocks(LocalNode node) {
        this.node = node;
        samples = new WallSamples(node);
    }

    void addSample(int nodeId, long wallClockMicros) {
        samples.addSample(nodeId, wallClockMicros);
    }

    /** Returns one node of each other site: one that has answered, or else each in turn. */
    IntStream selectNodesToSample() {
        Set<Integer> sampledIds = samples.findRecentNodeIds();
        long rotation = node.id() + node.getMonotonicMicros() / node.getTimeoutMicros();
        return groupNodeIdsBySite().stream()
                .filter(nodeIds -> !nodeIds.contains(node.id()))
                .mapToInt(nodeIds -> nodeIds.stream()
                        .filter(sampledIds::contains)
                        .findFirst()
                        .orElse(nodeIds.get(Math.floorMod(rotation, nodeIds.size()))));
    }

    /** Combines the samples with this node's clock, which shows {@code ownMicros}. */
    Reading readClocks(long ownMicros) {
        Set<Integer> sampledIds = samples.findRecentNodeIds();
        IntStream heardIds =
                IntStream.concat(IntStream.of(node.id()), sampledIds.stream().mapToInt(Integer::intValue));
        boolean isQuorum = GroupQuorum.createForCluster(node.getMap()).isMetBy(heardIds);
        Collection<List<Integer>> sites = groupNodeIdsBySite();
        List<Long> times = sites.stream()
                .map(nodeIds -> nodeIds.stream()
                        .filter(nodeId -> nodeId == node.id() || sampledIds.contains(nodeId))
                        .mapToLong(nodeId -> nodeId == node.id() ? ownMicros : samples.getTimeMicros(nodeId))
                        .toArray())
                .filter(nodeTimes -> nodeTimes.length > 0)
                .map(nodeTimes -> WallSamples.computeMedian(LongStream.of(nodeTimes)))
                .sorted()
                .toList();
        int majorityIndex = Math.max(0, times.size() - (sites.size() / 2 + 1));
        // A node that the map does not list has no site.
        return new Reading(
                times.isEmpty() ? ownMicros : times.get(majorityIndex), times, isQuorum, times.size() == sites.size());
    }

    private Collection<List<Integer>> groupNodeIdsBySite() {
        return node.getMap().getNodes().stream()
                .collect(Collectors.groupingBy(
                        Node::siteId, TreeMap::new, Collectors.mapping(Node::id, Collectors.toList())))
                .values();
    }
}
