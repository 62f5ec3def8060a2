package io.causalkv.topology.change;

import io.causalkv.core.Limits;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.core.map.Site;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyException;
import io.causalkv.topology.TopologyRules;
import io.causalkv.topology.placement.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Collects the edits of one change and computes its {@link Target}. The edits apply to the previous target, so a change
 * may start while another is unfinished, for example to replace a node that died during it. Every method throws {@link
 * TopologyException} for an edit that is invalid or impossible.
 */
public final class ChangePlanner {
    private final ClusterMap current;
    private final Target previous;
    private final List<Node> nodes;
    private final NodeIdAllocator nodeIds;
    private final List<Integer> nextIndexes;
    private final Map<Integer, Integer> successorsByNodeId = new HashMap<>();
    private final BitSet deadNodeIds = new BitSet();
    private final BitSet spareNodeIds;
    private int replacementTimeoutSeconds;
    private int copyMegabytesPerSecond;
    private Topology topology;
    private int maxCopiesPerNode = Target.DEFAULT_MAX_COPIES_PER_NODE;
    private boolean rebalanceSites;
    private boolean forced;

    /** Creates a planner. {@code previous} is the last target, or {@link #recoverTarget} if there is none. */
    public ChangePlanner(ClusterMap current, Target previous) {
        this.current = current;
        this.previous = previous;
        nodes = new ArrayList<>(previous.placement().getNodes());
        topology = Topology.fromMap(previous.placement());
        nodeIds = new NodeIdAllocator(previous);
        nextIndexes = new ArrayList<>(previous.nextIndexes());
        ReplacementPolicy policy = previous.placement().getProperties().replacementPolicy();
        spareNodeIds = policy.spareNodeIds().toBitSet();
        replacementTimeoutSeconds = policy.timeoutSeconds();
        copyMegabytesPerSecond = policy.copyMegabytesPerSecond();
        previous.deadNodes().stream()
                .filter(nodeId -> current.findNode(nodeId) != null)
                .forEach(deadNodeIds::set);
    }

    /**
     * Returns a target for a cluster whose last target is unknown. It equals {@code map} unless a change was in
     * progress; then it gives every shard a valid set of members again, and removes the nodes that are known to be
     * dead or draining.
     */
    public static Target recoverTarget(ClusterMap map) {
        Target initial = Target.createInitial(map);
        if (map.getEpoch() == 0) {
            return initial;
        }
        var planner = new ChangePlanner(map, initial);
        ChangeStepper.findDeadNodeIds(map).stream()
                .filter(nodeId -> map.findNode(nodeId) != null)
                .forEach(nodeId -> planner.removeNode(nodeId).markDead(nodeId));
        planner.drainUnplaceableSites();
        return planner.createTarget();
    }

    /**
     * Drains each site around which some keyspace has no replica set. The lost target had the map's groups and keyspaces
     * and was placeable, so it was draining such a site, and all sites that it kept remain.
     */
    private void drainUnplaceableSites() {
        List<Site> activeSites =
                topology.sites().stream().filter(site -> countNodes(site) > 0).toList();
        activeSites.stream()
                .filter(home -> !topology.keyspaces().stream()
                        .allMatch(keyspace -> TopologyRules.isHomePlaceable(keyspace, home, activeSites)))
                .findFirst()
                .ifPresent(home -> drainSite(home.name()).drainUnplaceableSites());
    }

    /** Returns the topology with the edits so far. */
    public Topology getTopology() {
        return topology;
    }

    /** Adds a node, which takes an equal share of its site's keys. A drained site becomes active again. */
    public ChangePlanner addNode(String siteName, AddressAllocator addresses) {
        createNode(topology.getSite(siteName), addresses);
        return this;
    }

    /** Adds a node that gets no replica until it replaces another node of its site. */
    public ChangePlanner addSpare(String siteName, AddressAllocator addresses) {
        Site site = topology.getSite(siteName);
        if (countNodes(site) == 0) {
            throw new TopologyException(
                    "site " + siteName + " is drained, so it has no node that a spare could replace");
        }
        spareNodeIds.set(createNode(site, addresses).id());
        return this;
    }

    /** Returns the spares at the site of the current node {@code nodeId}, or none if that node is a spare itself. */
    public List<Integer> listSpareIds(int nodeId) {
        return nodes.stream()
                .filter(node -> !spareNodeIds.get(nodeId)
                        && node.siteId() == current.getNode(nodeId).siteId())
                .map(Node::id)
                .filter(spareNodeIds::get)
                .toList();
    }

    /** See {@link ReplacementPolicy#timeoutSeconds()}. */
    public ChangePlanner setReplacementTimeout(int timeoutSeconds) {
        replacementTimeoutSeconds = timeoutSeconds;
        return this;
    }

    /** See {@link ReplacementPolicy#copyMegabytesPerSecond()}. A change in progress keeps its options. */
    public ChangePlanner setCopyRate(int megabytesPerSecond) {
        copyMegabytesPerSecond = megabytesPerSecond;
        forced |= previous.forced();
        if (maxCopiesPerNode == Target.DEFAULT_MAX_COPIES_PER_NODE) {
            maxCopiesPerNode = previous.maxCopiesPerNode();
        }
        return this;
    }

    /** Adds nodes to every site that has some, up to {@code nodesPerSite}. */
    public ChangePlanner growSites(int nodesPerSite, AddressAllocator addresses) {
        for (Site site : topology.sites()) {
            while (countNodes(site) > 0 && countNodes(site) < nodesPerSite) {
                createNode(site, addresses);
            }
        }
        return this;
    }

    /** Removes a node, whose keys go to the others of its site. Removing the last one drains the site. */
    public ChangePlanner removeNode(int nodeId) {
        if (!nodes.removeIf(node -> node.id() == nodeId) && current.findNode(nodeId) == null) {
            throw new TopologyException("the cluster has no node with id " + nodeId);
        }
        return this;
    }

    /** Removes a node, and adds one with a new id and index that takes exactly its replicas. */
    public ChangePlanner replaceNode(int nodeId, AddressAllocator addresses) {
        Node successor =
                createNode(topology.sites().get(getRemainingNode(nodeId).siteId()), addresses);
        spareNodeIds.set(successor.id(), spareNodeIds.get(nodeId));
        successorsByNodeId.put(nodeId, successor.id());
        return removeNode(nodeId);
    }

    /** Removes a node, and gives exactly its replicas to {@code spareId}, which is one of {@link #listSpareIds}. */
    public ChangePlanner replaceWithSpare(int nodeId, int spareId) {
        if (!listSpareIds(getRemainingNode(nodeId).id()).contains(spareId)) {
            throw new TopologyException("the node with id " + spareId + " is no spare for the node with id " + nodeId);
        }
        spareNodeIds.clear(spareId);
        successorsByNodeId.put(nodeId, spareId);
        return removeNode(nodeId);
    }

    private Node getRemainingNode(int nodeId) {
        Node node = previous.placement().findNode(nodeId);
        if (node == null || !nodes.contains(node)) {
            throw new TopologyException(
                    String.format(Locale.ROOT, "the node with id %d is unknown or already being removed", nodeId));
        }
        return node;
    }

    /** Declares that a node which is being removed, by this change or an earlier one, will never return. */
    public ChangePlanner markDead(int nodeId) {
        if (nodes.stream().anyMatch(node -> node.id() == nodeId)) {
            throw new TopologyException(String.format(Locale.ROOT, "the node with id %d is not being removed", nodeId));
        }
        deadNodeIds.set(nodeId);
        return this;
    }

    /** Withdraws an earlier {@link #markDead}. The node hands over the shards that have not yet given it up. */
    public ChangePlanner markAlive(int nodeId) {
        deadNodeIds.clear(nodeId);
        return this;
    }

    /** Removes all nodes of a site. Keys whose home it is stay valid, and move to the nearest sites. */
    public ChangePlanner drainSite(String siteName) {
        int siteId = topology.getSite(siteName).id();
        nodes.removeIf(node -> node.siteId() == siteId);
        return this;
    }

    /** Creates a keyspace or changes its policy. The empty name stands for the default keyspace. */
    public ChangePlanner setKeyspace(Keyspace keyspace) {
        topology = TopologyEdits.setKeyspace(topology, keyspace);
        return this;
    }

    /** Creates or redefines a failure group, or deletes it if {@code siteNames} is empty. */
    public ChangePlanner setFailureGroup(String groupName, List<String> siteNames) {
        topology = TopologyEdits.setFailureGroup(topology, groupName, siteNames);
        return this;
    }

    /**
     * Adopts the sites, groups, round trips and keyspaces of {@code desired}, which must list all existing sites and
     * keyspaces. Each new site gets {@code nodesPerNewSite} nodes.
     */
    public ChangePlanner applyTopology(Topology desired, int nodesPerNewSite, AddressAllocator addresses) {
        if (nodesPerNewSite < 1) {
            throw new TopologyException("a new site needs at least 1 node, not " + nodesPerNewSite);
        }
        int oldSiteCount = topology.sites().size();
        topology = TopologyEdits.adoptTopology(topology, desired);
        for (Site site : topology.sites().subList(oldSiteCount, topology.sites().size())) {
            nextIndexes.add(0);
            IntStream.range(0, nodesPerNewSite).forEach(_ -> createNode(site, addresses));
        }
        return this;
    }

    /** Also moves replicas between sites until each site's share is proportional to its number of nodes. */
    public ChangePlanner rebalanceSites() {
        rebalanceSites = true;
        return this;
    }

    /** See {@link Target#forced()}. */
    public ChangePlanner setForced(boolean value) {
        forced = value;
        return this;
    }

    /** See {@link Target#maxCopiesPerNode()}. */
    public ChangePlanner setMaxCopiesPerNode(int value) {
        if (value < 1) {
            throw new TopologyException(
                    String.format(Locale.ROOT, "the number of copies per node is %d; it must be at least 1", value));
        }
        maxCopiesPerNode = value;
        return this;
    }

    public Target createTarget() {
        if (!FeatureLevels.hasLevel5(current)
                && topology.keyspaces().stream()
                        .anyMatch(keyspace -> !keyspace.settings().isEmpty())) {
            throw new TopologyException(FeatureLevels.describeMissingLevel5("a change feed", current));
        }
        ReplacementPolicy policy = createReplacementPolicy();
        List<Node> placedNodes =
                nodes.stream().filter(node -> !spareNodeIds.get(node.id())).toList();
        ClusterMap placed =
                Placement.updateMap(previous.placement(), topology, placedNodes, successorsByNodeId, rebalanceSites);
        ClusterMap placement = new ClusterMap(
                        placed.getClusterId(),
                        placed.getEpoch(),
                        placed.getSites(),
                        nodes,
                        placed.getKeyspaces(),
                        placed.getShards(),
                        placed.getRings())
                .withProperties(placed.getProperties().withReplacementPolicy(policy));
        return new Target(
                previous.version() + 1,
                placement,
                nodeIds.getNextNodeId(),
                nodeIds.getNextBlockIdsBySiteId(),
                List.copyOf(nextIndexes),
                NodeSet.copyOf(deadNodeIds),
                forced,
                maxCopiesPerNode);
    }

    private ReplacementPolicy createReplacementPolicy() {
        var policy = new ReplacementPolicy(
                replacementTimeoutSeconds,
                NodeSet.of(nodes.stream()
                        .mapToInt(Node::id)
                        .filter(spareNodeIds::get)
                        .toArray()),
                copyMegabytesPerSecond);
        if (!policy.equals(ReplacementPolicy.DEFAULT) && !FeatureLevels.hasLevel5(current)) {
            throw new TopologyException(
                    "spares, automatic replacement and the copy rate need feature level 5; run 'topology upgrade' first");
        }
        return policy;
    }

    private Node createNode(Site site, AddressAllocator addresses) {
        int nodeId = nodeIds.allocateId(site.id(), countNodes(site));
        if (nodeId > Limits.MAX_NODE_ID || countNodes(site) >= Placement.MAX_NODES_PER_SITE) {
            throw new TopologyException(String.format(
                    Locale.ROOT,
                    "a site can have %d nodes, and a cluster can use %d node ids in its lifetime",
                    Placement.MAX_NODES_PER_SITE,
                    Limits.MAX_NODE_ID + 1));
        }
        int index = nextIndexes.get(site.id());
        Node node = addresses.allocateAddress(nodeId, site, index).toNode(nodeId, site.id(), index);
        streamKnownNodes()
                .filter(other -> node.port() != 0
                        && other.port() == node.port()
                        && other.host().equals(node.host()))
                .findFirst()
                .ifPresent(other -> {
                    throw new TopologyException(String.format(
                            Locale.ROOT,
                            "the address %s:%d belongs to node %s",
                            node.host(),
                            node.port(),
                            formatNode(other)));
                });
        nextIndexes.set(site.id(), index + 1);
        nodes.add(node);
        return node;
    }

    private String formatNode(Node node) {
        return topology.sites().get(node.siteId()).name() + "/" + node.index();
    }

    private Stream<Node> streamKnownNodes() {
        return Stream.of(current.getNodes(), previous.placement().getNodes(), nodes)
                .flatMap(List::stream);
    }

    /** Does not count spares. */
    private long countNodes(Site site) {
        return nodes.stream()
                .filter(node -> node.siteId() == site.id() && !spareNodeIds.get(node.id()))
                .count();
    }
}
