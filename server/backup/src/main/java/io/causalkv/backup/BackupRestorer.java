package io.causalkv.backup;

import static io.causalkv.topology.placement.PlacementReport.formatNode;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Manifest;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Verifies a backup, and writes it into a new cluster. That cluster has another id, so it refuses the tokens of the old
 * one, which may depend on writes after the cut.
 *
 * @param connector opens connections with the admin right on all keyspaces
 */
public record BackupRestorer(
        ClusterMap map, CausalKvClient client, Function<Node, NodeConnection> connector, Progress progress) {
    private static final int MAX_CONCURRENT_NODES = 64;
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private interface NodeStep {
        void run(Node node, NodeConnection connection) throws IOException, InterruptedException;
    }

    /** Reads every item, and throws {@link IOException} if anything is missing or damaged. */
    public static Manifest verifyBackup(BackupDirectory directory, Progress progress) throws IOException {
        Manifest manifest = directory.readManifest();
        var itemCount = new AtomicLong();
        directory.readItems(
                manifest, _ -> progress.reportProgress("Verifying", itemCount.incrementAndGet(), manifest.itemCount()));
        return manifest;
    }

    /**
     * Returns when every item is saved, and visible to new sessions at all sites. It writes nothing unless the whole
     * backup is intact.
     *
     * @param resume whether the cluster may already hold data, as it does after an interrupted restore
     */
    public Manifest restoreBackup(BackupDirectory directory, boolean resume) throws IOException {
        checkCompatible(directory.readManifest());
        if (!resume) {
            runOnAllNodes(this::checkNodeIsEmpty);
        }
        Manifest manifest = verifyBackup(directory, progress);
        var writer = new BulkWriter(client, count -> progress.reportProgress("Restoring", count, manifest.itemCount()));
        directory.readItems(manifest, item -> writer.putValue(item.key(), Objects.requireNonNull(item.value())));
        Context writes = TokenCodec.inspectText(writer.finishWrites()).context();
        runOnAllNodes((node, connection) -> waitUntilVisible(node, connection, writes));
        return manifest;
    }

    private void checkCompatible(Manifest manifest) {
        if (manifest.clusterId().equals(Manifest.formatClusterId(map.getClusterId()))) {
            throw new IllegalArgumentException(
                    ("the backup was taken from this cluster (%s). Restore it into a new one,"
                                    + " which refuses the sessions that have seen later writes")
                            .formatted(manifest.clusterId()));
        }
        List<String> missingHomes = manifest.parts().stream()
                .flatMap(part -> part.homes().stream())
                .distinct()
                .filter(home -> map.findSite(home) == null)
                .toList();
        if (!missingHomes.isEmpty()) {
            throw new IllegalArgumentException("the backup has keys whose homes are not sites of this cluster: "
                    + String.join(", ", missingHomes));
        }
    }

    private void checkNodeIsEmpty(Node node, NodeConnection connection) throws IOException {
        try (AdminClient admin = AdminClient.connect(connection)) {
            admin.dumpEntries(entry -> {
                if (!entry.tombstone()) {
                    throw new IllegalArgumentException(
                            "the cluster is not empty: %s holds %s. To continue an interrupted restore, add --resume"
                                    .formatted(formatNode(map, node.id()), entry.key()));
                }
            });
        }
    }

    /** A node replaces a context's dots once its frontier covers them. */
    private void waitUntilVisible(Node node, NodeConnection connection, Context writes)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + VISIBILITY_TIMEOUT.toNanos();
        while (connection
                        .sendRequest(id -> new Request.Compact(id, writes), Reply.Done.class)
                        .join()
                        .context()
                        .getDotCount()
                > 0) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("all items are saved, but %s does not show them after %d s"
                        .formatted(formatNode(map, node.id()), VISIBILITY_TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void runOnAllNodes(NodeStep step) throws IOException {
        List<Callable<Node>> tasks = map.getNodes().stream()
                .<Callable<Node>>map(node -> () -> {
                    try (NodeConnection connection = connector.apply(node)) {
                        step.run(node, connection);
                        return node;
                    }
                })
                .toList();
        ParallelTasks.runTasks(tasks, MAX_CONCURRENT_NODES);
    }
}
