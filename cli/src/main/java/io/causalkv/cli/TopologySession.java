package io.causalkv.cli;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.control.ControlClient;
import io.causalkv.control.ControlStatus;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.topology.change.ChangeStepper;
import io.causalkv.topology.change.LeaseGrantorChanges;
import io.causalkv.topology.change.Step;
import io.causalkv.topology.placement.PlacementReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** What the {@code topology} subcommands share: the connection, progress output, and a local cluster's processes. */
final class TopologySession implements AutoCloseable {
    /** Covers the start of the Raft servers and a few elections. */
    private static final Duration MIN_LEADER_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    private final OutputOptions output;
    private final @Nullable LocalCluster localCluster;
    private final ControlClient client;

    TopologySession(ConnectionOptions connection, OutputOptions output) throws IOException {
        this.output = output;
        localCluster = openLocalCluster(connection);
        Duration leaderTimeout = connection.getTimeout().compareTo(MIN_LEADER_TIMEOUT) > 0
                ? connection.getTimeout()
                : MIN_LEADER_TIMEOUT;
        ClientCredentials credentials = connection.readCredentials();
        client = new ControlClient(
                fetchAnyMap(connection),
                endpoint -> credentials.openConnection(endpoint, connection.getTimeout()),
                leaderTimeout);
    }

    static @Nullable LocalCluster openLocalCluster(ConnectionOptions connection) {
        Path directory = connection.getDirectory();
        return directory == null ? null : LocalCluster.open(directory);
    }

    ControlClient getClient() {
        return client;
    }

    /**
     * Prints progress, and starts and stops the nodes of a local cluster as the map gains and loses them.
     *
     * @param untilComplete false to return as soon as all new nodes are in the map
     */
    ControlStatus followChange(boolean untilComplete) throws IOException {
        long startNanos = System.nanoTime();
        long nextPrintNanos = startNanos;
        String lastProgress = "";
        while (true) {
            ControlStatus status = client.fetchStatus();
            updateLocalNodes(status);
            if (confirmStoppedLocalNodes(status)) {
                continue;
            }
            boolean hasNewNodes = status.map()
                    .getNodes()
                    .containsAll(status.target().placement().getNodes());
            if (status.complete() || (hasNewNodes && !untilComplete)) {
                return status;
            }
            String progress = describeProgress(status);
            if (!progress.equals(lastProgress) && System.nanoTime() - nextPrintNanos >= 0) {
                output.printProgress(String.format(
                        Locale.ROOT,
                        "%4d s  %s",
                        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
                        progress));
                lastProgress = progress;
                nextPrintNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    @Override
    public void close() {
        client.close();
    }

    static String describeProgress(ControlStatus status) {
        int shardCount =
                ChangeStepper.listPendingShards(status.map(), status.target()).size();
        String progress = String.format(
                Locale.ROOT, "epoch %d: %d shards left", status.map().getEpoch(), shardCount);
        return progress
                + status.waitReasons().stream()
                        .min(Comparator.comparing(Step.Reason::condition))
                        .map(reason -> "; " + reason.describeReason(status.map()))
                        .orElse(shardCount == 0 ? "; updating the nodes and voters" : "");
    }

    static List<String> listNodeNames(ClusterMap map, List<Integer> nodeIds) {
        return nodeIds.stream()
                .map(nodeId -> map.findNode(nodeId) == null ? "id " + nodeId : PlacementReport.formatNode(map, nodeId))
                .toList();
    }

    /** A removed node may still be a voter, so its process runs until the change is complete. */
    private void updateLocalNodes(ControlStatus status) throws IOException {
        if (localCluster == null) {
            return;
        }
        ClusterMap map = status.map();
        localCluster.recordMap(map);
        List<NodeInfo> localNodes = localCluster.listNodes();
        for (Node node : map.getNodes()) {
            if (localNodes.stream().noneMatch(local -> local.id() == node.id())) {
                localCluster.addNode(map, node.id());
            }
        }
        for (NodeInfo local : localNodes) {
            if (status.complete() && map.findNode(local.id()) == null) {
                localCluster.stopNode(local.id());
            }
        }
    }

    /** Confirms the removed nodes that {@link #updateLocalNodes} has stopped, and returns whether there were any. */
    private boolean confirmStoppedLocalNodes(ControlStatus status) throws IOException {
        if (localCluster == null || !status.complete()) {
            return false;
        }
        NodeSet stoppedIds = NodeSet.of(localCluster.listNodes().stream()
                .mapToInt(NodeInfo::id)
                .filter(LeaseGrantorChanges.findUnconfirmedNodeIds(status.map())::contains)
                .toArray());
        if (!stoppedIds.isEmpty()) {
            client.confirmStopped(stoppedIds);
        }
        return !stoppedIds.isEmpty();
    }

    /** Returns the map of a seed, after checking that the user may administer the cluster. */
    private static ClusterMap fetchAnyMap(ConnectionOptions connection) throws IOException {
        try (NodeConnection node = SeedSelector.connectToBestSeed(connection)) {
            return ControlClient.fetchMapAsAdministrator(node);
        }
    }
}
