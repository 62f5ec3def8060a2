package io.causalkv.cli;

import static io.causalkv.cli.PositionText.formatPosition;
import static io.causalkv.topology.placement.PlacementReport.formatNode;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.KeyText;
import io.causalkv.client.token.TokenContents;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.monitoring.NodeState;
import io.causalkv.monitoring.ReplicaExplanation;
import io.causalkv.monitoring.ReplicaExplanation.Query;
import io.causalkv.monitoring.ReplicaExplanation.ReadRefusal;
import io.causalkv.monitoring.ReplicaExplanation.StreamProgress;
import io.causalkv.monitoring.ReplicaExplanation.UnsettledVersion;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.AdminException;
import io.causalkv.server.admin.DumpEntry;
import io.causalkv.server.admin.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "explain",
        description = {
            "Show a key's replicas, their versions, and why they would refuse a token.",
            "Exits with status 1 if no replica would answer a read."
        })
final class ExplainCommand implements Callable<Integer> {
    /** A replica that is not live is probably down, but may also be cut off from its peers or catching up. */
    private static final Duration NOT_LIVE_TIMEOUT = Duration.ofSeconds(2);

    @Parameters(paramLabel = "KEY", description = SessionCommand.KEY_DESCRIPTION)
    private String keyText;

    @Option(names = "--token", paramLabel = "TOKEN", description = "A session's token (default: a new session).")
    private @Nullable String tokenText;

    @Mixin
    private TokenOptions tokenOptions;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    private record Report(String key, String locator, int shardId, boolean readable, List<ReplicaReport> replicas) {}

    private record ReplicaReport(
            String node,
            int nodeId,
            Member.Role role,
            @Nullable Newest newest,
            ReplicaExplanation explanation) {}

    /** The newest committed version at a replica. */
    private record Newest(Version version, boolean tombstone, boolean settled) {
        static Newest of(DumpEntry entry) {
            return new Newest(entry.version(), entry.tombstone(), entry.settled());
        }
    }

    @Override
    public Integer call() throws IOException {
        Key key = KeyText.parseKey(keyText);
        Optional<TokenContents> token = tokenOptions.decodeToken(tokenText);
        ClusterMap map;
        NodeSet liveNodes;
        try (NodeConnection seed = SeedSelector.connectToBestSeed(connection)) {
            map = seed.fetchMap().join();
            liveNodes = seed.fetchState().join().liveNodes();
        }
        if (token.isPresent() && token.get().clusterId() != map.getClusterId()) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "every replica refuses the token (%s): it is from cluster %08x, and this is %08x",
                    ErrorCode.FOREIGN_CLUSTER,
                    token.get().clusterId(),
                    map.getClusterId()));
        }
        Shard shard = map.findShard(key.getLocator());
        if (shard == null) {
            throw new IllegalArgumentException("the home of key %s is not a site of this cluster".formatted(key));
        }
        var query = new Query(key, token.map(TokenContents::context).orElse(Context.EMPTY));
        long sessionStartMicros = token.map(TokenContents::startMicros).orElse(SessionState.NOT_STARTED);
        List<CompletableFuture<ReplicaReport>> requests = shard.members().stream()
                .map(member -> CompletableFuture.supplyAsync(
                        () -> queryReplica(map, member, liveNodes.contains(member.nodeId()), query, sessionStartMicros),
                        Thread::startVirtualThread))
                .toList();
        List<ReplicaReport> replicas =
                requests.stream().map(CompletableFuture::join).toList();
        boolean readable =
                replicas.stream().anyMatch(replica -> replica.explanation().refusal() == null);
        var report = new Report(
                key.toString(), String.format(Locale.ROOT, "%016x", key.getLocator()), shard.id(), readable, replicas);
        output.printResult(report, () -> formatReport(map, report));
        return readable ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private ReplicaReport queryReplica(
            ClusterMap map, Member member, boolean live, Query query, long sessionStartMicros) {
        String name = formatNode(map, member.nodeId());
        Duration timeout =
                live ? connection.getTimeout() : Collections.min(List.of(connection.getTimeout(), NOT_LIVE_TIMEOUT));
        try (NodeConnection node = connection
                        .readCredentials()
                        .openConnection(Endpoint.ofNode(map.getClusterId(), map.getNode(member.nodeId())), timeout);
                AdminClient client = AdminClient.connect(node)) {
            byte[] json = client.executeCommand(ReplicaExplanation.COMMAND, query.toBytes());
            Newest newest = client.fetchEntries(List.of(query.key())).stream()
                    .map(Newest::of)
                    .findFirst()
                    .orElse(null);
            return new ReplicaReport(
                    name,
                    member.nodeId(),
                    member.role(),
                    newest,
                    Json.decode(json, ReplicaExplanation.class)
                            .applyLoss(newest == null ? 0 : newest.version().timestamp(), sessionStartMicros));
        } catch (IOException e) {
            ErrorCode code = e instanceof AdminException refused ? refused.getCode() : ErrorCode.UNREACHABLE;
            String message = String.valueOf(e.getMessage());
            if (!code.isRetryable()) {
                throw new IllegalStateException(message, e);
            }
            var explanation = new ReplicaExplanation(
                    NodeState.UNREACHABLE, new ReadRefusal(code, message), List.of(), List.of(), null, null);
            return new ReplicaReport(name, member.nodeId(), member.role(), null, explanation);
        }
    }

    private static String formatReport(ClusterMap map, Report report) {
        var table = new TextTable("REPLICA", "ID", "ROLE", "STATE", "NEWEST COMMITTED VERSION", "READ");
        var details = new StringBuilder();
        for (ReplicaReport replica : report.replicas()) {
            ReplicaExplanation explanation = replica.explanation();
            ReadRefusal refusal = explanation.refusal();
            table.addRow(
                    replica.node(),
                    replica.nodeId(),
                    replica.role().name().toLowerCase(Locale.ROOT),
                    explanation.state(),
                    explanation.state() == NodeState.UNREACHABLE ? "unknown" : formatNewest(replica.newest()),
                    refusal == null ? "answers" : refusal.code());
            appendDetails(details, map, replica);
        }
        return String.format(
                Locale.ROOT,
                "Key %s has locator %s and is in shard %d. %s\n\n%s\n%s",
                report.key(),
                report.locator(),
                report.shardId(),
                report.readable() ? "A read would be answered." : "No replica would answer a read.",
                table,
                details);
    }

    private static void appendDetails(StringBuilder text, ClusterMap map, ReplicaReport replica) {
        ReplicaExplanation explanation = replica.explanation();
        if (explanation.refusal() != null) {
            text.append(
                    "%s: %s\n".formatted(replica.node(), explanation.refusal().message()));
        }
        for (StreamProgress stream : explanation.streams()) {
            if (stream.completePosition() < stream.requiredPosition()) {
                text.append("%s has the writes from %s up to %s; the token needs them up to %s\n"
                        .formatted(
                                replica.node(),
                                formatOrigin(map, stream.originId()),
                                formatPosition(stream.completePosition()),
                                formatPosition(stream.requiredPosition())));
            }
        }
        for (UnsettledVersion unsettled : explanation.unsettledVersions()) {
            text.append("%s holds the unsettled %s %s from %s, which is %s\n"
                    .formatted(
                            replica.node(),
                            unsettled.tombstone() ? "delete" : "put",
                            formatVersion(unsettled.version()),
                            formatOrigin(map, unsettled.originId()),
                            unsettled.committed() ? "committed" : "undecided"));
        }
    }

    /** A replica with another map epoch may name a node that this map lacks. */
    private static String formatOrigin(ClusterMap map, int nodeId) {
        return map.findNode(nodeId) == null ? "node " + nodeId : formatNode(map, nodeId);
    }

    private static String formatNewest(@Nullable Newest newest) {
        return newest == null ? "none" : formatVersion(newest.version()) + (newest.tombstone() ? " (deleted)" : "");
    }

    private static String formatVersion(Version version) {
        return String.format(Locale.ROOT, "%s#%016x", formatPosition(version.timestamp()), version.id())
                + (version.isResult() ? " revised " + formatPosition(version.revision()) : "");
    }
}
