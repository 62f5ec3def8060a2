package io.causalkv.cluster;

import io.causalkv.client.transport.Endpoint;
import io.causalkv.cluster.ClusterState.LocalNode;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.security.ClientCredentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** Waits until nodes report that they are available. */
final class ReadinessProbe {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final int REPORTED_LOG_LINES = 15;

    private final ClusterDirectory directory;
    private final ClusterState state;
    private final int clusterId;
    private final ClientCredentials credentials;

    ReadinessProbe(ClusterDirectory directory, ClusterState state) throws IOException {
        this.directory = directory;
        this.state = state;
        clusterId = directory.readMap().getClusterId();
        credentials = directory.readCredentials();
    }

    /** Throws as soon as a node exits, or after {@code timeout}, with the end of that node's log. */
    void waitUntilReady(Collection<Integer> nodeIds, Duration timeout) throws IOException {
        List<LocalNode> pending =
                new ArrayList<>(nodeIds.stream().map(state::getNode).toList());
        Polling.Condition allReady = () -> {
            for (LocalNode local : pending) {
                if (!state.isRunning(local.node().id())) {
                    throw createFailure(local, "exited");
                }
            }
            while (!pending.isEmpty() && isReady(pending.getFirst())) {
                pending.removeFirst();
            }
            return pending.isEmpty();
        };
        if (!Polling.waitUntil(allReady, timeout)) {
            throw createFailure(
                    pending.getFirst(), String.format(Locale.ROOT, "is not ready after %d s", timeout.toSeconds()));
        }
    }

    private boolean isReady(LocalNode local) {
        try (var client = AdminClient.connect(
                credentials.openConnection(Endpoint.ofNode(clusterId, local.node()), REQUEST_TIMEOUT))) {
            return client.fetchState().available();
        } catch (IOException notListening) {
            return false;
        }
    }

    private IOException createFailure(LocalNode local, String problem) throws IOException {
        List<String> lines = new String(Files.readAllBytes(directory.getLogFile(local)), StandardCharsets.UTF_8)
                .lines()
                .toList();
        String tail = String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size()));
        return new IOException("node %s %s. The end of %s:\n%s"
                .formatted(local.getName(), problem, directory.getLogFile(local), tail));
    }
}
