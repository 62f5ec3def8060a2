package io.causalkv.topology.placement;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;

/**
 * The share of keys that a set of live nodes can serve, as estimated by {@link KeyShares}.
 *
 * @param readable the share with a live replica
 * @param writable the share with live replicas at two sites that share no failure group
 * @param keyspaces the shares within each keyspace; the default keyspace is named {@link #DEFAULT_KEYSPACE_LABEL}
 */
public record Availability(double readable, double writable, Map<String, Shares> keyspaces) {
    public static final String DEFAULT_KEYSPACE_LABEL = "(default)";

    /** The readable and writable shares of one keyspace. */
    public record Shares(double readable, double writable) {}

    /** Returns the availability while exactly the nodes whose ids pass {@code isLive} are up. */
    public static Availability computeAvailability(ClusterMap map, IntPredicate isLive) {
        return computeAvailability(map, computeSharesByKeyspace(map), isLive);
    }

    public static String getLabel(Keyspace keyspace) {
        return keyspace.name().isEmpty() ? DEFAULT_KEYSPACE_LABEL : keyspace.name();
    }

    static Map<String, double[]> computeSharesByKeyspace(ClusterMap map) {
        Map<String, double[]> shares = new LinkedHashMap<>();
        map.getKeyspaces().forEach(keyspace -> shares.put(getLabel(keyspace), KeyShares.computeShares(map, keyspace)));
        return shares;
    }

    static Availability computeAvailability(
            ClusterMap map, Map<String, double[]> sharesByKeyspace, IntPredicate isLive) {
        List<Shard> unreadable = new ArrayList<>();
        List<Shard> unwritable = new ArrayList<>();
        for (Shard shard : map.getShards()) {
            List<Member> live = shard.members().stream()
                    .filter(member -> member.isServing() && isLive.test(member.nodeId()))
                    .toList();
            boolean writable = live.stream()
                    .filter(Member::isActive)
                    .anyMatch(origin -> live.stream().anyMatch(peer -> peer.isSecondCopyFor(origin.nodeId(), map)));
            if (live.isEmpty()) {
                unreadable.add(shard);
            }
            if (!writable) {
                unwritable.add(shard);
            }
        }
        return excludeShards(sharesByKeyspace, unreadable, unwritable);
    }

    /** Returns the availability while all shards but the given ones are readable and writable. */
    public static Availability excludeShards(ClusterMap map, List<Shard> unreadable, List<Shard> unwritable) {
        return excludeShards(computeSharesByKeyspace(map), unreadable, unwritable);
    }

    private static Availability excludeShards(
            Map<String, double[]> sharesByKeyspace, List<Shard> unreadable, List<Shard> unwritable) {
        Map<String, Shares> keyspaces = new LinkedHashMap<>();
        sharesByKeyspace.forEach((label, shares) -> keyspaces.put(
                label, new Shares(computeRemainder(shares, unreadable), computeRemainder(shares, unwritable))));
        return new Availability(
                computeMean(keyspaces, Shares::readable), computeMean(keyspaces, Shares::writable), keyspaces);
    }

    private static double computeRemainder(double[] shares, List<Shard> excluded) {
        return roundShare(
                1 - excluded.stream().mapToDouble(shard -> shares[shard.id()]).sum());
    }

    private static double computeMean(Map<String, Shares> keyspaces, ToDoubleFunction<Shares> field) {
        return roundShare(
                keyspaces.values().stream().mapToDouble(field).average().orElseThrow());
    }

    /** Removes floating-point noise, so that "all" is exactly 1 and "none" exactly 0. */
    static double roundShare(double share) {
        return Math.round(share * 1e6) / 1e6;
    }
}
