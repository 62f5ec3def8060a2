package io.causalkv.bench.plan;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.server.emulation.EmulationRules;
import io.causalkv.server.emulation.EmulationRules.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An interval in which no fault begins or ends, and who can reach whom in it. It is derived from the workload alone,
 * not from what the store reports. Immutable.
 */
public final class FaultPeriod {
    private static final Set<FaultAction> DISK_FAULTS =
            Set.of(FaultAction.DISK_STALL, FaultAction.DISK_FULL, FaultAction.DISK_FAILURE);
    /** A site that reaches fewer failure groups than this, and no majority of the sites, is cut off. */
    private static final int MIN_CONNECTED_GROUPS = 3;

    private final long startMicros;
    private final List<Fault> faults;
    private final Set<Integer> downNodeIds;
    private final EmulationRules rules;
    private final int[] reachableSiteCounts;
    private final boolean[] downSites;

    FaultPeriod(long startMicros, List<Fault> faults, ClusterMap map) {
        this.startMicros = startMicros;
        this.faults = List.copyOf(faults);
        rules = Fault.createEmulationRules(faults, map);
        downNodeIds = faults.stream()
                .filter(fault -> fault.action().stopsProcess() || DISK_FAULTS.contains(fault.action()))
                .flatMap(fault -> fault.target().findNodes(map).stream())
                .map(Node::id)
                .collect(Collectors.toUnmodifiableSet());
        reachableSiteCounts = new int[map.getSites().size()];
        downSites = new boolean[map.getSites().size()];
        int activeSiteCount = RunPlan.listActiveSites(map).size();
        for (Site site : map.getSites()) {
            List<Site> reachable = map.getNodes().stream()
                    .filter(node -> canReach(map, site, node))
                    .map(node -> map.getSiteOf(node.id()))
                    .distinct()
                    .toList();
            reachableSiteCounts[site.id()] = reachable.size();
            downSites[site.id()] = !reachable.contains(site)
                    || (2 * reachable.size() <= activeSiteCount && countGroups(reachable) < MIN_CONNECTED_GROUPS);
        }
    }

    public long getStartMicros() {
        return startMicros;
    }

    /** Returns the faults that are active throughout the period. */
    public List<Fault> getFaults() {
        return faults;
    }

    /** Returns whether the node's process is stopped or its disk is unusable. */
    public boolean isNodeDown(int nodeId) {
        return downNodeIds.contains(nodeId);
    }

    /** Returns whether the site has no running node or is cut off, so that its sessions have to rebind. */
    public boolean isSiteDown(int siteId) {
        return siteId < downSites.length && downSites[siteId];
    }

    /** Returns {@code siteId}, or the best connected site if that one is down: the links that a client could use. */
    public int findUsableSite(int siteId) {
        int best = siteId;
        for (int other = 0; isSiteDown(siteId) && other < downSites.length; other++) {
            if (!downSites[other] && (downSites[best] || reachableSiteCounts[other] > reachableSiteCounts[best])) {
                best = other;
            }
        }
        return best;
    }

    /** Returns the serving members of {@code shard} that run and exchange packets with the clients of {@code site}. */
    public List<Node> findReachableReplicas(ClusterMap map, Site site, Shard shard) {
        return listServingNodes(map, shard).stream()
                .filter(node -> canReach(map, site, node))
                .toList();
    }

    /** Returns the running members of {@code shard} whose acknowledgment would save a write of {@code origin}. */
    public List<Node> findAcknowledgers(ClusterMap map, Node origin, Shard shard) {
        return shard.members().stream()
                .filter(member -> member.isSecondCopyFor(origin.id(), map))
                .map(member -> map.getNode(member.nodeId()))
                .filter(node ->
                        !downNodeIds.contains(node.id()) && isLinked(toEndpoint(map, origin), toEndpoint(map, node)))
                .toList();
    }

    /** Returns whether a client at {@code site} can have a write saved in two failure groups. */
    public boolean isWritable(ClusterMap map, Site site, Shard shard) {
        return shard.members().stream()
                .filter(Member::isActive)
                .map(member -> map.getNode(member.nodeId()))
                .anyMatch(origin -> canReach(map, site, origin)
                        && !findAcknowledgers(map, origin, shard).isEmpty());
    }

    private boolean canReach(ClusterMap map, Site site, Node node) {
        return !downNodeIds.contains(node.id()) && isLinked(Endpoint.ofSite(site.name()), toEndpoint(map, node));
    }

    private boolean isLinked(Endpoint first, Endpoint second) {
        return !rules.dropsTraffic(first, second) && !rules.dropsTraffic(second, first);
    }

    private static List<Node> listServingNodes(ClusterMap map, Shard shard) {
        return shard.members().stream()
                .filter(Member::isServing)
                .map(member -> map.getNode(member.nodeId()))
                .toList();
    }

    private static Endpoint toEndpoint(ClusterMap map, Node node) {
        return new Endpoint(map.getSiteOf(node.id()).name(), node.index());
    }

    private static int countGroups(List<Site> sites) {
        List<Site> independent = new ArrayList<>();
        for (Site site : sites) {
            if (independent.stream().allMatch(site::isIndependentOf)) {
                independent.add(site);
            }
        }
        return independent.size();
    }
}
