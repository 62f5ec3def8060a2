package io.causalkv.topology.placement;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import io.causalkv.topology.placement.HashRanges.RingId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives a placement from a previous one. Keyspaces that have the same policy and the same shards are placed together:
 * {@link SiteSelector} chooses the sites of each home, and {@link NodeBalancer} the nodes within each site.
 */
final class MapBuilder {
    private final ClusterMap previous;
    private final RingTable previousRings;
    private final Topology topology;
    private final List<Node> nodes;
    private final Map<Integer, Integer> successorsByNodeId;

    private final List<List<Integer>> nodeIdsBySite = new ArrayList<>();
    private final Map<Integer, Integer> lanesByNodeId = new HashMap<>();
    private final int[] siteLoads;
    private final List<ShardDraft> drafts = new ArrayList<>();
    private int familyCount;

    /** Homes that share their shards, with the drafts of those shards by source shard id. */
    private record Family(List<Site> homes, long siteSet, Map<Integer, ShardDraft> draftsBySource) {}

    MapBuilder(ClusterMap previous, Topology topology, List<Node> nodes, Map<Integer, Integer> successorsByNodeId) {
        this.previous = previous;
        this.topology = topology;
        this.nodes = nodes;
        this.successorsByNodeId = successorsByNodeId;
        previousRings = new RingTable(previous);
        siteLoads = new int[topology.sites().size()];
        topology.sites().forEach(site -> nodeIdsBySite.add(new ArrayList<>()));
        for (Node node :
                nodes.stream().sorted(Comparator.comparingInt(Node::index)).toList()) {
            lanesByNodeId.put(node.id(), nodeIdsBySite.get(node.siteId()).size());
            nodeIdsBySite.get(node.siteId()).add(node.id());
        }
    }

    ClusterMap buildMap(boolean rebalanceSites) {
        Collection<List<Keyspace>> classes = groupBy(
                topology.keyspaces(),
                keyspace -> List.of(
                        keyspace.replicaCount(),
                        keyspace.regions(),
                        previousRings.getSlices(keyspace, Locator.NO_HOME)));
        classes.forEach(keyspaces -> addSiteLoads(findPreviousSets(keyspaces.getFirst()), 1));
        classes.forEach(keyspaces -> placeKeyspaces(keyspaces, rebalanceSites));
        return assembleMap();
    }

    private void placeKeyspaces(List<Keyspace> keyspaces, boolean rebalanceSites) {
        Keyspace policy = keyspaces.getFirst();
        int[] nodeCounts = nodeIdsBySite.stream().mapToInt(List::size).toArray();
        long[] previousSets = findPreviousSets(policy);
        addSiteLoads(previousSets, -1);
        long[] sets = previous.getNodes().isEmpty()
                ? selectFirstSites(policy, nodeCounts)
                : new SiteSelector(policy, topology, nodeCounts, previousSets, siteLoads)
                        .selectSites(previousSets, rebalanceSites);
        addSiteLoads(sets, 1);

        List<Family> families = groupBy(
                        topology.sites(),
                        home -> List.of(
                                sets[home.id()], previousRings.getSlices(policy, home), previousRings.isNewHome(home)))
                .stream()
                .map(homes ->
                        createFamily(keyspaces, homes, sets[homes.getFirst().id()]))
                .toList();
        distributeKeysWithoutHome(keyspaces, families);
        for (Family family : families) {
            List<ShardDraft> familyDrafts =
                    new ArrayList<>(family.draftsBySource().values());
            for (Site site : topology.sites()) {
                if (SiteSelector.containsSite(family.siteSet(), site.id())) {
                    new NodeBalancer(site.id(), nodeIdsBySite.get(site.id()), lanesByNodeId, familyDrafts, familyCount)
                            .balanceNodes();
                }
            }
            drafts.addAll(familyDrafts);
            familyCount++;
        }
    }

    /**
     * Selects the sites of a new cluster. With equal homes they get equal shares, whatever their sizes. Unequal homes
     * start from those sets too, which fixes their write latencies, and are then fitted to the sizes.
     */
    private long[] selectFirstSites(Keyspace policy, int[] nodeCounts) {
        long[] noSets = new long[nodeCounts.length];
        int[] equalCounts = new int[nodeCounts.length];
        Arrays.fill(equalCounts, 1);
        if (SiteSelectionCost.hasEqualWeights(topology.sites())) {
            return new SiteSelector(policy, topology, equalCounts, noSets, siteLoads).selectSites(noSets, true);
        }
        long[] startSets = new SiteSelector(
                        policy, topology.withDefaultHomes(), equalCounts, noSets, new int[nodeCounts.length])
                .selectSites(noSets, true);
        return new SiteSelector(policy, topology, nodeCounts, noSets, siteLoads).selectSites(startSets, true);
    }

    private long[] findPreviousSets(Keyspace keyspace) {
        return topology.sites().stream()
                .mapToLong(home -> previousRings.isNewHome(home)
                        ? 0
                        : SiteSelector.toSet(streamPreviousNodeIds(previousRings
                                        .getSlices(keyspace, home)
                                        .getFirst()
                                        .shardId())
                                .map(previous::getSiteOf)
                                .toList()))
                .toArray();
    }

    private void addSiteLoads(long[] sets, int sign) {
        for (Site home : topology.sites()) {
            for (long rest = sets[home.id()]; rest != 0; rest &= rest - 1) {
                siteLoads[Long.numberOfTrailingZeros(rest)] +=
                        sign * home.homePolicy().weight();
            }
        }
    }

    private Family createFamily(List<Keyspace> keyspaces, List<Site> homes, long siteSet) {
        Map<Integer, ShardDraft> draftsBySource = new TreeMap<>();
        List<Ring.Slice> slices = previousRings.getSlices(keyspaces.getFirst(), homes.getFirst());
        for (int index = 0; index < slices.size(); index++) {
            ShardDraft draft =
                    draftsBySource.computeIfAbsent(slices.get(index).shardId(), id -> createDraft(id, siteSet));
            HashRanges.Range range = RingTable.getRange(slices, index);
            draft.hashCount += range.getLength();
            for (Keyspace keyspace : keyspaces) {
                homes.forEach(home ->
                        draft.ranges.addRange(new RingId(keyspace.getTag(), Locator.computeTag(home.name())), range));
            }
        }
        return new Family(homes, siteSet, draftsBySource);
    }

    /** Returns a draft with no keys, and with those members of the source shard that can stay. */
    private ShardDraft createDraft(int sourceShardId, long siteSet) {
        var draft = new ShardDraft(sourceShardId, new HashRanges(), 0);
        streamPreviousNodeIds(sourceShardId).forEach(previousId -> {
            int siteId = previous.getNode(previousId).siteId();
            int nodeId = successorsByNodeId.getOrDefault(previousId, previousId);
            if (lanesByNodeId.containsKey(nodeId) && SiteSelector.containsSite(siteSet, siteId)) {
                draft.nodeIdsBySite.put(siteId, nodeId);
            }
        });
        return draft;
    }

    /** Divides each shard's keys with no home among the drafts of the shard, in proportion to their existing homes. */
    private void distributeKeysWithoutHome(List<Keyspace> keyspaces, List<Family> families) {
        Map<Integer, HashRanges> rangesBySource = new TreeMap<>();
        List<Ring.Slice> slices = previousRings.getSlices(keyspaces.getFirst(), Locator.NO_HOME);
        for (int index = 0; index < slices.size(); index++) {
            HashRanges ranges = rangesBySource.computeIfAbsent(slices.get(index).shardId(), _ -> new HashRanges());
            for (Keyspace keyspace : keyspaces) {
                ranges.addRange(new RingId(keyspace.getTag(), Locator.NO_HOME), RingTable.getRange(slices, index));
            }
        }
        rangesBySource.forEach((sourceShardId, ranges) -> {
            List<Family> owners = families.stream()
                    .filter(family -> family.draftsBySource().containsKey(sourceShardId)
                            && !previousRings.isNewHome(family.homes().getFirst()))
                    .toList();
            int remainingHomeCount =
                    owners.stream().mapToInt(family -> family.homes().size()).sum();
            for (Family family : owners) {
                Objects.requireNonNull(family.draftsBySource().get(sourceShardId))
                        .ranges
                        .addAll(ranges.removeFraction(family.homes().size(), remainingHomeCount));
                remainingHomeCount -= family.homes().size();
            }
        });
    }

    /** Numbers the drafts. Of those with one source, the one that keeps the most members inherits the shard id. */
    private ClusterMap assembleMap() {
        List<Shard> shards = new ArrayList<>(previous.getShards());
        Map<RingId, TreeMap<Integer, Integer>> shardIdsByRing = new LinkedHashMap<>();
        for (List<ShardDraft> siblings : groupBy(drafts, draft -> draft.sourceShardId)) {
            Shard source = shards.get(siblings.getFirst().sourceShardId);
            ShardDraft heir = siblings.stream()
                    .max(Comparator.comparingLong(draft -> streamPreviousNodeIds(source.id())
                            .filter(draft.nodeIdsBySite::containsValue)
                            .count()))
                    .orElseThrow();
            for (ShardDraft draft : siblings) {
                List<Member> members = draft.nodeIdsBySite.values().stream()
                        .map(Member::createFounder)
                        .toList();
                int shardId = draft.equals(heir) ? source.id() : shards.size();
                if (draft.equals(heir)) {
                    shards.set(shardId, new Shard(shardId, source.parentId(), 0, members));
                } else {
                    shards.add(new Shard(shardId, source.id(), 0, members));
                }
                draft.ranges
                        .getRangesByRing()
                        .forEach((ringId, ranges) -> ranges.forEach(range -> shardIdsByRing
                                .computeIfAbsent(ringId, _ -> new TreeMap<>())
                                .put(range.start(), shardId)));
            }
        }
        List<Ring> rings = new ArrayList<>();
        shardIdsByRing.forEach((ringId, shardIdsByStart) -> rings.add(createRing(ringId, shardIdsByStart)));
        return new ClusterMap(previous.getClusterId(), 0, topology.sites(), nodes, topology.keyspaces(), shards, rings);
    }

    private static Ring createRing(RingId ringId, Map<Integer, Integer> shardIdsByStart) {
        List<Ring.Slice> slices = new ArrayList<>();
        shardIdsByStart.forEach((start, shardId) -> {
            if (slices.isEmpty() || slices.getLast().shardId() != shardId) {
                slices.add(new Ring.Slice(start, shardId));
            }
        });
        return new Ring(ringId.keyspaceTag(), ringId.homeTag(), slices);
    }

    private Stream<Integer> streamPreviousNodeIds(int shardId) {
        return previous.getShards().get(shardId).members().stream().map(Member::nodeId);
    }

    /** Groups {@code elements} by key, in the order of first occurrence. */
    private static <T> Collection<List<T>> groupBy(List<T> elements, Function<T, Object> keyFunction) {
        return elements.stream()
                .collect(Collectors.groupingBy(keyFunction, LinkedHashMap::new, Collectors.toList()))
                .values();
    }
}
