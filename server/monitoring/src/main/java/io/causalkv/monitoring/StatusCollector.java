package io.causalkv.monitoring;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.AdminCommand;
import io.causalkv.server.admin.Json;
import io.causalkv.server.security.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Collects the {@link ClusterStatus} in two levels: the node that is asked calls one node of each site, which calls the
 * nodes of its site. Each level shares its fetches, so viewers add almost no load, and with none there is no traffic.
 */
final class StatusCollector {
    private static final String NODE_COMMAND = "node-summary";
    private static final String SITE_COMMAND = "site-summary";
    private static final Duration NODE_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration SITE_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_ATTEMPTS_PER_SITE = 3;

    private final NodeContext node;
    private final Executor executor;
    private final NodeSampler sampler;
    private final Map<Node, NodeConnection> connections = new ConcurrentHashMap<>();
    private final Map<Integer, SharedFetch<List<NodeSummary>>> fetchesByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, SharedFetch<List<NodeSummary>>> fetchesBySiteId = new ConcurrentHashMap<>();
    private final SharedFetch<List<NodeSummary>> localFetch = new SharedFetch<>();
    private final SharedFetch<SiteSessionState> sessionFetch = new SharedFetch<>();
    private final SharedFetch<ClusterStatus> clusterFetch = new SharedFetch<>();

    StatusCollector(NodeContext node, Executor executor) {
        this.node = node;
        this.executor = executor;
        sampler = new NodeSampler(node, executor);
    }

    /** Summaries name keys, so only nodes and administrators get them. Any user gets the part of the status that it may see. */
    void registerCommands() {
        registerCommand(
                NODE_COMMAND,
                Principal::checkClusterAdmin,
                _ -> fetchLocalNode().thenApplyAsync(Json::encode, executor));
        registerCommand(
                SITE_COMMAND,
                Principal::checkClusterAdmin,
                _ -> fetchLocalSite().thenApplyAsync(Json::encode, executor));
        registerCommand(
                ClusterStatus.COMMAND,
                Principal::checkNotRevoked,
                principal -> fetchClusterStatusJson(principal, false));
        registerCommand(
                ClusterStatus.ALL_NODES_COMMAND,
                Principal::checkNotRevoked,
                principal -> fetchClusterStatusJson(principal, true));
    }

    CompletableFuture<byte[]> fetchClusterStatusJson(Principal principal, boolean includesAllNodes) {
        return clusterFetch
                .fetchValue(() -> node.queryProtocol(ProtocolNode::getDiagnostics)
                        .thenComposeAsync(this::collectStatus, executor))
                .thenApply(status -> Json.encode(status.selectFor(principal, includesAllNodes)));
    }

    void close() {
        connections.values().forEach(NodeConnection::close);
    }

    private void registerCommand(
            String name, Consumer<Principal> accessCheck, Function<Principal, CompletableFuture<byte[]>> action) {
        node.registerAdminCommand(name, new AdminCommand() {
            @Override
            public CompletableFuture<byte[]> execute(byte[] payload) {
                return executeFor(Principal.UNRESTRICTED, payload);
            }

            @Override
            public CompletableFuture<byte[]> executeFor(Principal principal, byte[] payload) {
                return CompletableFuture.completedFuture(principal).thenComposeAsync(action, executor);
            }

            @Override
            public void checkAccess(Principal principal, byte[] payload) {
                accessCheck.accept(principal);
                if (payload.length > 0) {
                    throw Fields.createMalformed("the command " + name + " takes no payload");
                }
            }
        });
    }

    private CompletableFuture<ClusterStatus> collectStatus(NodeDiagnostics observer) {
        ClusterMap map = node.getMap();
        Collection<List<Node>> sites = map.getNodes().stream()
                .collect(Collectors.groupingBy(Node::siteId))
                .values();
        return concatenateLists(
                        sites.stream().map(site -> fetchSite(site, observer)).toList())
                .thenApplyAsync(summaries -> new StatusBuilder(map, observer, summaries).createStatus(), executor);
    }

    private CompletableFuture<List<NodeSummary>> fetchSite(List<Node> siteNodes, NodeDiagnostics observer) {
        if (siteNodes.stream().anyMatch(this::isLocal)) {
            return fetchLocalSite();
        }
        // Live nodes come first, and among them those with a connection. The rest rotate, so any node is found in time.
        List<Node> candidates = new ArrayList<>(siteNodes);
        Collections.shuffle(candidates);
        candidates.sort(
                Comparator.comparing((Node peer) -> !observer.liveNodes().contains(peer.id()))
                        .thenComparing(peer -> !connections.containsKey(peer)));
        return fetchesBySiteId
                .computeIfAbsent(siteNodes.getFirst().siteId(), _ -> new SharedFetch<>())
                .fetchValueOrElse(() -> callCandidates(candidates, 0), SITE_TIMEOUT, List.of());
    }

    private CompletableFuture<List<NodeSummary>> callCandidates(List<Node> candidates, int index) {
        CompletableFuture<List<NodeSummary>> result = callNode(candidates.get(index), SITE_COMMAND);
        return index + 1 < Math.min(candidates.size(), MAX_ATTEMPTS_PER_SITE)
                ? result.exceptionallyCompose(_ -> callCandidates(candidates, index + 1))
                : result;
    }

    private CompletableFuture<List<NodeSummary>> fetchLocalSite() {
        ClusterMap map = node.getMap();
        Node self = map.findNode(node.getConfig().nodeId());
        return concatenateLists(map.getNodes().stream()
                .filter(peer -> self != null && peer.siteId() == self.siteId())
                .map(peer -> isLocal(peer) ? fetchLocalNodeWithSession() : fetchPeer(peer))
                .toList());
    }

    private CompletableFuture<List<NodeSummary>> fetchPeer(Node peer) {
        return fetchesByNodeId
                .computeIfAbsent(peer.id(), _ -> new SharedFetch<>())
                .fetchValueOrElse(() -> callNode(peer, NODE_COMMAND), NODE_TIMEOUT, List.of());
    }

    /** Only one node of a site probes its session, because the site's commands wait for each node that has done so. */
    private CompletableFuture<List<NodeSummary>> fetchLocalNodeWithSession() {
        return fetchLocalNode()
                .thenCombineAsync(
                        sessionFetch.fetchValue(new SiteSessionProbe(node)::fetchState),
                        (summaries, state) -> List.of(summaries.getFirst().withSiteSession(state)),
                        executor);
    }

    private CompletableFuture<List<NodeSummary>> fetchLocalNode() {
        return localFetch.fetchValue(() -> sampler.fetchSummary().thenApply(List::of));
    }

    private CompletableFuture<List<NodeSummary>> callNode(Node peer, String command) {
        NodeConnection connection = connections.compute(
                peer, (_, open) -> open == null || open.isClosed() ? node.connectToNode(peer, SITE_TIMEOUT) : open);
        return connection
                .runAdminCommand(command, new byte[0])
                .whenComplete((_, error) -> {
                    if (error != null) {
                        connections.remove(peer, connection);
                        connection.close();
                    }
                })
                .thenApplyAsync(json -> List.of(Json.decode(json, NodeSummary[].class)), executor);
    }

    private boolean isLocal(Node candidate) {
        return candidate.id() == node.getConfig().nodeId();
    }

    private static <T> CompletableFuture<List<T>> concatenateLists(List<CompletableFuture<List<T>>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        parts.stream().flatMap(part -> part.join().stream()).toList());
    }
}
