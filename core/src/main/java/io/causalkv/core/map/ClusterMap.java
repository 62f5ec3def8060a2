package io.causalkv.core.map;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.context.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One version of the cluster's sites, nodes and shards. Immutable; the first map has epoch 0. */
public final class ClusterMap {
    private final int clusterId;
    private final int epoch;
    private final List<Site> sites;
    private final List<Node> nodes;
    private final List<Keyspace> keyspaces;
    private final List<Shard> shards;
    private final List<Ring> rings;
    private final ClusterProperties properties;

    private final @Nullable Node[] nodesById;
    /** The upper 32 bits of the locators of each element of {@code rings}, ascending. */
    private final int[] ringKeys;

    private final Map<Integer, String> siteNamesByTag = new HashMap<>();
    /** Null if every keyspace is writable. */
    private final @Nullable Set<String> writableKeyspaceNames;

    /**
     * Creates a map with the properties of a new cluster. Use {@link #createSuccessor} to derive a map from another.
     *
     * @param clusterId random and nonzero; a restored cluster gets a new one
     * @param rings one for each pair of a keyspace in {@code keyspaces} and a home (every site, and no home)
     */
    public ClusterMap(
            int clusterId,
            int epoch,
            List<Site> sites,
            List<Node> nodes,
            List<Keyspace> keyspaces,
            List<Shard> shards,
            List<Ring> rings) {
        this(clusterId, epoch, sites, nodes, keyspaces, shards, rings, ClusterProperties.INITIAL);
    }

    private ClusterMap(
            int clusterId,
            int epoch,
            List<Site> sites,
            List<Node> nodes,
            List<Keyspace> keyspaces,
            List<Shard> shards,
            List<Ring> rings,
            ClusterProperties properties) {
        this.properties = properties;
        this.clusterId = clusterId;
        this.epoch = epoch;
        this.sites = List.copyOf(sites);
        sites.forEach(site -> siteNamesByTag.put(Locator.computeTag(site.name()), site.name()));
        this.nodes = List.copyOf(nodes);
        this.keyspaces = List.copyOf(keyspaces);
        this.shards = List.copyOf(shards);
        this.rings = rings.stream()
                .sorted(Comparator.comparingInt(ClusterMap::getRingKey))
                .toList();
        ringKeys = this.rings.stream().mapToInt(ClusterMap::getRingKey).toArray();
        nodesById = new Node[nodes.stream().mapToInt(Node::id).max().orElse(-1) + 1];
        nodes.forEach(node -> nodesById[node.id()] = node);
        writableKeyspaceNames = Keyspace.isListingRequired(keyspaces)
                ? keyspaces.stream().map(Keyspace::name).collect(Collectors.toSet())
                : null;
    }

    /** Returns the map of the next epoch, which has the cluster id and the properties of this one. */
    public ClusterMap createSuccessor(
            List<Site> newSites,
            List<Node> newNodes,
            List<Keyspace> newKeyspaces,
            List<Shard> newShards,
            List<Ring> newRings) {
        return new ClusterMap(clusterId, epoch + 1, newSites, newNodes, newKeyspaces, newShards, newRings, properties);
    }

    /** Returns the map of the next epoch, which differs only in its shards. */
    public ClusterMap createSuccessor(List<Shard> newShards) {
        return createSuccessor(sites, nodes, keyspaces, newShards, rings);
    }

    /** Returns the first map after a reset of the control plane: this one, with the epoch {@code firstEpoch}. */
    public ClusterMap createResetSuccessor(int firstEpoch) {
        var resets = new ArrayList<>(properties.resets());
        resets.add(new ClusterProperties.ControlReset(epoch, firstEpoch));
        return new ClusterMap(
                clusterId, firstEpoch, sites, nodes, keyspaces, shards, rings, properties.withResets(resets));
    }

    public ClusterMap withSites(List<Site> newSites) {
        return new ClusterMap(clusterId, epoch, newSites, nodes, keyspaces, shards, rings, properties);
    }

    public ClusterMap withKeyspaces(List<Keyspace> newKeyspaces) {
        return new ClusterMap(clusterId, epoch, sites, nodes, newKeyspaces, shards, rings, properties);
    }

    public ClusterMap withShards(List<Shard> newShards) {
        return new ClusterMap(clusterId, epoch, sites, nodes, keyspaces, newShards, rings, properties);
    }

    public ClusterMap withProperties(ClusterProperties newProperties) {
        return new ClusterMap(clusterId, epoch, sites, nodes, keyspaces, shards, rings, newProperties);
    }

    public ClusterProperties getProperties() {
        return properties;
    }

    public int getClusterId() {
        return clusterId;
    }

    public int getEpoch() {
        return epoch;
    }

    public List<Site> getSites() {
        return sites;
    }

    public List<Node> getNodes() {
        return nodes;
    }

    public List<Keyspace> getKeyspaces() {
        return keyspaces;
    }

    public List<Shard> getShards() {
        return shards;
    }

    public List<Ring> getRings() {
        return rings;
    }

    public @Nullable Node findNode(int nodeId) {
        return nodeId >= 0 && nodeId < nodesById.length ? nodesById[nodeId] : null;
    }

    public Node getNode(int nodeId) {
        Node node = findNode(nodeId);
        if (node == null) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "nodeId=%d is not in the map of epoch %d", nodeId, epoch));
        }
        return node;
    }

    /** Returns the nodes that are a member of some shard, other than a DEAD one. */
    public NodeSet findParticipantIds() {
        return NodeSet.of(shards.stream()
                .flatMap(shard -> shard.members().stream())
                .filter(Member::isParticipant)
                .mapToInt(Member::nodeId)
                .toArray());
    }

    public Site getSiteOf(int nodeId) {
        return sites.get(getNode(nodeId).siteId());
    }

    public @Nullable Site findSite(String name) {
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the home of {@code key} is not a site, although it has the tag of one, and so has a shard. */
    public boolean hasCollidingHome(Key key) {
        String siteName = siteNamesByTag.get(Locator.getHomeTag(key.getLocator()));
        return siteName != null && !siteName.equals(key.getHome());
    }

    /** Returns false if {@link Keyspace#isListingRequired} and the keyspace of {@code key} is not listed. */
    public boolean hasWritableKeyspace(Key key) {
        return writableKeyspaceNames == null || writableKeyspaceNames.contains(key.getKeyspace());
    }

    /** Returns whether the regions of the keyspace of {@code key} include that of the site. */
    public boolean allowsCopyAt(Key key, int siteId) {
        return keyspaces.stream()
                .filter(policy -> policy.name().isEmpty() || policy.name().equals(key.getKeyspace()))
                .max(Comparator.comparing(Keyspace::name))
                .map(policy -> policy.regions().isEmpty()
                        || policy.regions().contains(sites.get(siteId).region()))
                .orElse(true);
    }

    /** Returns the shard that holds {@code locator}, or null if its home is not a site. */
    public @Nullable Shard findShard(long locator) {
        Ring ring = findRing(locator);
        return ring == null
                ? null
                : shards.get(ring.slices()
                        .get(ring.findSliceIndex(Locator.getPartitionHash(locator)))
                        .shardId());
    }

    /** Returns whether {@code shardId} is {@code ancestorId} or was split from it, directly or not. */
    public boolean isDescendant(int shardId, int ancestorId) {
        int current = shardId;
        while (current != ancestorId && current != Shard.NO_PARENT) {
            current = shards.get(current).parentId();
        }
        return current == ancestorId;
    }

    /** Returns the partitions of the shards whose ids pass {@code shardFilter}, which must be thread-safe. */
    public LocatorSet getLocators(IntPredicate shardFilter) {
        return new LocatorSet() {
            @Override
            public long findCeiling(long locator) {
                Ring ring = findRing(locator);
                if (ring != null) {
                    int first = ring.findSliceIndex(Locator.getPartitionHash(locator));
                    for (int index = first; index < ring.slices().size(); index++) {
                        Ring.Slice slice = ring.slices().get(index);
                        if (shardFilter.test(slice.shardId())) {
                            return index == first
                                    ? locator
                                    : Locator.of(
                                            Locator.getKeyspaceTag(locator),
                                            Locator.getHomeTag(locator),
                                            slice.startHash());
                        }
                    }
                }
                return LocatorSet.findNextRing(locator);
            }

            @Override
            public boolean contains(long locator) {
                Shard shard = findShard(locator);
                return shard != null && shardFilter.test(shard.id());
            }

            @Override
            public long findRunEnd(long locator) {
                Ring ring = Objects.requireNonNull(findRing(locator));
                int nextIndex = ring.findSliceIndex(Locator.getPartitionHash(locator)) + 1;
                int endHash = nextIndex < ring.slices().size()
                        ? ring.slices().get(nextIndex).startHash()
                        : Locator.PARTITION_HASH_COUNT;
                return Locator.of(Locator.getKeyspaceTag(locator), Locator.getHomeTag(locator), endHash - 1);
            }
        };
    }

    private @Nullable Ring findRing(long locator) {
        int index = Arrays.binarySearch(ringKeys, (int) (locator >>> 32));
        if (index < 0) {
            index = Arrays.binarySearch(ringKeys, Keyspace.DEFAULT_TAG << 16 | Locator.getHomeTag(locator));
        }
        return index < 0 ? null : rings.get(index);
    }

    private static int getRingKey(Ring ring) {
        return ring.keyspaceTag() << 16 | ring.homeTag();
    }
}
