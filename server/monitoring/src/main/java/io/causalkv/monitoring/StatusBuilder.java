package io.causalkv.monitoring;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.monitoring.ClusterStatus.GroupStatus;
import io.causalkv.monitoring.ClusterStatus.Health;
import io.causalkv.monitoring.ClusterStatus.ProblemNode;
import io.causalkv.monitoring.ClusterStatus.ProblemShard;
import io.causalkv.monitoring.ClusterStatus.ShardWithoutQuorum;
import io.causalkv.monitoring.ClusterStatus.SiteStatus;
import io.causalkv.monitoring.NodeSummary.Control;
import io.causalkv.monitoring.NodeSummary.Load;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.topology.change.SilentNode;
import io.causalkv.topology.placement.Availability;
import io.causalkv.topology.placement.PlacementReport;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the summaries of the nodes that answered with the observer's own view of the frontier. */
final class StatusBuilder {
    private static final int MAX_PROBLEM_NODES = 24;
    private static final int MAX_SLOW_NODE_NAMES = 5;
    private static final int MAX_PROBLEM_SHARDS = 48;
    private static final int MAX_SHARDS_WITHOUT_QUORUM = 8;

    private final ClusterMap map;
    private final NodeDiagnostics observer;
    private final ShardAvailability shards;
    private final List<ShardWithoutQuorum> shardsWithoutQuorum;
    private final ClusterActivity activity;
    private final Map<Integer, NodeSummary> summaries = new HashMap<>();

    StatusBuilder(ClusterMap map, NodeDiagnostics observer, List<NodeSummary> summaries) {
        this.map = map;
        this.observer = observer;
        summaries.forEach(summary -> this.summaries.put(summary.nodeId(), summary));
        shards = new ShardAvailability(map, this::listShardConditions);
        shardsWithoutQuorum = shards.listShardsWithoutQuorum();
        activity = ClusterActivity.combineSummaries(map, summaries);
    }

    ClusterStatus createStatus() {
        List<Node> nodes = map.getNodes();
        List<SiteStatus> sites = map.getSites().stream()
                .filter(site -> !listNodes(site::equals).isEmpty())
                .map(this::describeSite)
                .toList();
        List<GroupStatus> groups = sites.stream()
                .flatMap(site -> site.failureGroups().stream())
                .distinct()
                .sorted()
                .map(name -> describeGroup(name, sites))
                .toList();
        List<ProblemNode> problemNodes = nodes.stream()
                .map(this::describeNode)
                .filter(node -> node.state() != NodeState.SERVING || node.catchUp() != null)
                .sorted(Comparator.comparing(ProblemNode::state))
                .toList();
        Availability availability = shards.computeAvailability();
        List<ProblemShard> problemShards = shards.listProblemShards();
        return new ClusterStatus(
                String.format(Locale.ROOT, "%08x", map.getClusterId()),
                map.getEpoch(),
                map.findNode(observer.nodeId()) == null
                        ? "a removed node"
                        : PlacementReport.formatNode(map, observer.nodeId()),
                computeClusterHealth(availability, problemShards),
                createHeadline(availability),
                createExplanation(groups, sites),
                nodes.size(),
                countServing(nodes),
                availability,
                Objects.requireNonNullElse(combineLoads(nodes), Load.NONE),
                groups,
                sites,
                problemNodes.size(),
                problemNodes.stream().limit(MAX_PROBLEM_NODES).toList(),
                problemShards.size(),
                problemShards.stream().limit(MAX_PROBLEM_SHARDS).toList(),
                shardsWithoutQuorum.size(),
                shardsWithoutQuorum.stream().limit(MAX_SHARDS_WITHOUT_QUORUM).toList(),
                listSilentNodes(),
                activity);
    }

    /** Omits the nodes that have returned or left the map since a voter's last poll. */
    private List<SilentNode> listSilentNodes() {
        return SilentNode.mergeObservations(summaries.values().stream()
                .map(NodeSummary::control)
                .filter(Objects::nonNull)
                .flatMap(control -> Stream.ofNullable(control.silentNodes()).flatMap(List::stream))
                .filter(silent -> map.findNode(silent.nodeId()) != null && !isServing(silent.nodeId())));
    }

    private String createHeadline(Availability availability) {
        if (shards.hasLostShard()) {
            return "Some shards refuse reads, because their replicas have lost data";
        }
        if (availability.readable() < 1) {
            return "Some keys have no serving replica";
        }
        if (availability.writable() < 1) {
            return "All keys are readable, but some are not writable";
        }
        if (!describeSessionProblems().isEmpty()) {
            return "Some sites refuse Redis commands without a token";
        }
        if (!shardsWithoutQuorum.isEmpty()) {
            return "All keys are readable and writable, but some refuse transactions";
        }
        if (computeHealth(map.getNodes()) != Health.UP) {
            return "All keys are readable and writable, with reduced redundancy";
        }
        return describeSlowNodes().isEmpty() ? "All nodes are serving" : "All nodes are serving, but some are slow";
    }

    private String createExplanation(List<GroupStatus> groups, List<SiteStatus> sites) {
        var text = new StringBuilder(String.format(
                Locale.ROOT,
                "%d of %d nodes at %d sites are serving.",
                countServing(map.getNodes()),
                map.getNodes().size(),
                sites.size()));
        List<String> downGroups = groups.stream()
                .filter(group -> group.health() == Health.DOWN)
                .map(GroupStatus::name)
                .toList();
        List<String> otherDownSites = sites.stream()
                .filter(site -> site.health() == Health.DOWN
                        && site.failureGroups().stream().noneMatch(downGroups::contains))
                .map(SiteStatus::name)
                .toList();
        if (!downGroups.isEmpty()) {
            text.append(" Failure groups down: %s.".formatted(String.join(", ", downGroups)));
        }
        if (!otherDownSites.isEmpty()) {
            text.append(" Sites down: %s.".formatted(String.join(", ", otherDownSites)));
        }
        if (shards.hasLostShard()) {
            text.append(shards.listProblemShards().stream()
                    .filter(ProblemShard::lost)
                    .limit(MAX_PROBLEM_SHARDS)
                    .map(shard -> Integer.toString(shard.id()))
                    .collect(Collectors.joining(", ", " Lost shards: ", ".")));
        }
        SilentNode.describeNodes(listSilentNodes())
                .forEach(sentence -> text.append(' ').append(sentence));
        text.append(describeShardsWithoutQuorum())
                .append(describeSlowNodes())
                .append(describeSessionProblems())
                .append(describeControlProblem())
                .append(describeUnconfirmedNodes());
        if (!observer.available()) {
            text.append(" This node is not serving, so it may see less than others do.");
        }
        return text.toString();
    }

    /** Returns the empty string if every writable shard takes transactions. */
    private String describeShardsWithoutQuorum() {
        int omittedCount = shardsWithoutQuorum.size() - MAX_SHARDS_WITHOUT_QUORUM;
        return shardsWithoutQuorum.isEmpty()
                ? ""
                : shardsWithoutQuorum.stream()
                        .limit(MAX_SHARDS_WITHOUT_QUORUM)
                        .map(shard -> shard.id() + " (waits for " + String.join(", ", shard.awaitedNodes()) + ")")
                        .collect(Collectors.joining(
                                ", ",
                                " Writable shards that refuse transactions: ",
                                omittedCount > 0 ? " and " + omittedCount + " more." : "."));
    }

    /** Returns the empty string if no node is slow. */
    private String describeSlowNodes() {
        List<String> names = activity.listSlowNodeNames();
        String suffix =
                names.size() > MAX_SLOW_NODE_NAMES ? " and " + (names.size() - MAX_SLOW_NODE_NAMES) + " more." : ".";
        return names.isEmpty()
                ? ""
                : names.stream().limit(MAX_SLOW_NODE_NAMES).collect(Collectors.joining(", ", " Slow nodes: ", suffix));
    }

    /** Returns the empty string if the control plane is complete, or has not been needed yet. */
    private String describeControlProblem() {
        List<Control> views = summaries.values().stream()
                .map(NodeSummary::control)
                .filter(Objects::nonNull)
                .toList();
        if (map.getEpoch() > 0
                && views.size() == map.getNodes().size()
                && views.stream().noneMatch(Control::leader)) {
            return " The control plane has no leader, so the topology cannot change.";
        }
        long missingCount =
                views.stream().mapToLong(Control::missingVoterCount).max().orElse(0);
        return missingCount == 0 ? "" : " The control plane lacks " + missingCount + " of its voters.";
    }

    /** Returns the empty string if no site's session waits for a removed node. */
    private String describeUnconfirmedNodes() {
        List<Integer> nodeIds = LeaseGrantorTerm.listUnconfirmedNodeIds(map);
        return nodeIds.isEmpty()
                ? ""
                : " A site refuses Redis commands without a token until 'topology confirm-stopped' names the removed nodes "
                        + nodeIds + ".";
    }

    private SiteStatus describeSite(Site site) {
        List<Node> nodes = listNodes(site::equals);
        Map<NodeState, Integer> nodeCounts = nodes.stream()
                .collect(Collectors.toMap(
                        node -> getState(node.id()), _ -> 1, Integer::sum, () -> new EnumMap<>(NodeState.class)));
        return new SiteStatus(
                site.name(),
                site.region(),
                site.failureGroups(),
                computeHealth(nodes),
                nodeCounts,
                combineLoads(nodes),
                findSessionState(site));
    }

    private @Nullable SiteSessionState findSessionState(Site site) {
        List<Node> nodes = listNodes(site::equals);
        // A node that is cut off from serving nodes of its site cannot speak for them.
        boolean hasServingNode = countServing(nodes) > 0;
        SiteSessionState state = nodes.stream()
                .filter(node -> isServing(node.id()) || !hasServingNode)
                .flatMap(node -> Stream.ofNullable(summaries.get(node.id())))
                .flatMap(summary -> Stream.ofNullable(summary.siteSession()))
                .findFirst()
                .orElse(null);
        // At an idle site, the refusal for a missing majority comes later than the probe's timeout.
        return state == SiteSessionState.WAITING
                        && !LeaseGrantors.selectFor(map, site.id())
                                .hasMajority(id -> getState(id) != NodeState.UNREACHABLE)
                ? SiteSessionState.REFUSING
                : state;
    }

    /** Returns the empty string if no site refuses commands without a token. */
    private String describeSessionProblems() {
        return describeSessions(SiteSessionState.READ_ONLY, "writes")
                + describeSessions(SiteSessionState.REFUSING, "reads and writes");
    }

    private String describeSessions(SiteSessionState state, String refusedCommands) {
        String siteNames = map.getSites().stream()
                .filter(site -> findSessionState(site) == state)
                .map(Site::name)
                .collect(Collectors.joining(", "));
        return siteNames.isEmpty()
                ? ""
                : " Sites that refuse Redis %s without a token: %s.".formatted(refusedCommands, siteNames);
    }

    private GroupStatus describeGroup(String name, List<SiteStatus> sites) {
        List<String> siteNames = sites.stream()
                .filter(site -> site.failureGroups().contains(name))
                .map(SiteStatus::name)
                .toList();
        return new GroupStatus(name, computeHealth(listNodes(site -> siteNames.contains(site.name()))), siteNames);
    }

    private ProblemNode describeNode(Node node) {
        NodeSummary summary = summaries.get(node.id());
        return new ProblemNode(
                PlacementReport.formatNode(map, node.id()),
                getState(node.id()),
                summary == null ? null : summary.catchUp());
    }

    /** The frontier of a node that is not serving may be frozen, so its lag counts only if no node is serving. */
    private @Nullable Load combineLoads(List<Node> nodes) {
        boolean anyServing = countServing(nodes) > 0;
        return nodes.stream()
                .map(node -> summaries.get(node.id()))
                .filter(Objects::nonNull)
                .map(summary -> anyServing && summary.state() != NodeState.SERVING
                        ? new Load(
                                summary.load().requestsPerSecond(),
                                summary.load().refusalsPerSecond(),
                                0)
                        : summary.load())
                .reduce(Load::combineWith)
                .orElse(null);
    }

    private NodeState getState(int nodeId) {
        NodeSummary summary = summaries.get(nodeId);
        if (summary != null) {
            return summary.state();
        }
        // A node that still reports to the frontier is serving, even if its summary was late.
        return observer.connected() && observer.liveNodes().contains(nodeId)
                ? NodeState.SERVING
                : NodeState.UNREACHABLE;
    }

    private Stream<ShardCondition> listShardConditions(int nodeId) {
        NodeSummary summary = summaries.get(nodeId);
        if (summary == null) {
            return isServing(nodeId) ? estimateShardConditions(nodeId) : Stream.empty();
        }
        // Such a node judges itself by a frontier that the sessions at the observer have passed.
        boolean isCutOff = observer.connected()
                && (summary.state() == NodeState.ISOLATED || summary.state() == NodeState.STARTING);
        return summary.shards().stream().filter(condition -> !isCutOff || condition.lost());
    }

    /** Stands in for the late summary of a node that takes part in the frontier. */
    private Stream<ShardCondition> estimateShardConditions(int nodeId) {
        return map.getShards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.findMember(nodeId))
                        .map(self -> new ShardCondition(
                                shard.id(), self.isServing(), self.isActive() && hasSecondCopy(shard, nodeId), false)));
    }

    private boolean hasSecondCopy(Shard shard, int originId) {
        return shard.members().stream()
                .anyMatch(peer -> isServing(peer.nodeId()) && peer.isSecondCopyFor(originId, map));
    }

    private Health computeClusterHealth(Availability availability, List<ProblemShard> problemShards) {
        if (!problemShards.isEmpty()) {
            return Health.DOWN;
        }
        return availability.writable() == 1
                        && shardsWithoutQuorum.isEmpty()
                        && describeSessionProblems().isEmpty()
                        && describeSlowNodes().isEmpty()
                        && describeControlProblem().isEmpty()
                        && describeUnconfirmedNodes().isEmpty()
                        && computeHealth(map.getNodes()) == Health.UP
                ? Health.UP
                : Health.DEGRADED;
    }

    private boolean isServing(int nodeId) {
        return getState(nodeId) == NodeState.SERVING;
    }

    private int countServing(List<Node> nodes) {
        return (int) nodes.stream().filter(node -> isServing(node.id())).count();
    }

    private Health computeHealth(List<Node> nodes) {
        int servingCount = countServing(nodes);
        return servingCount == nodes.size() ? Health.UP : servingCount > 0 ? Health.DEGRADED : Health.DOWN;
    }

    private List<Node> listNodes(Predicate<Site> siteFilter) {
        return map.getNodes().stream()
                .filter(node -> siteFilter.test(map.getSiteOf(node.id())))
                .toList();
    }
}
