package io.causalkv.cluster;

import io.causalkv.client.transport.Endpoint;
import io.causalkv.cluster.ClusterState.LocalNode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.security.ClientCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** Waits until nodes report that they are available. */
final class ReadinessProbe {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterDirectory directory;
    private final ClusterState state;
    private final ClientCredentials credentials;
    /** The directory's map is outdated after a change that no command has followed to its end. */
    private ClusterMap newestMap;

    private int pollCount;
    private long lossFreeAtNanos = System.nanoTime();

    ReadinessProbe(ClusterDirectory directory, ClusterState state) throws IOException {
        this.directory = directory;
        this.state = state;
        newestMap = directory.readMap();
        credentials = directory.readCredentials();
    }

    /** Throws as soon as a node exits, or after {@code timeout}, with the end of that node's log. */
    void waitUntilReady(Collection<Integer> nodeIds, Duration timeout) throws IOException {
        List<LocalNode> allNodes = nodeIds.stream().map(state::getNode).toList();
        List<LocalNode> pending = new ArrayList<>(allNodes);
        Polling.Condition allReady = () -> {
            for (LocalNode local : pending) {
                if (!state.isRunning(local.node().id())) {
                    throw directory.createNodeFailure(local, "exited");
                }
            }
            while (!pending.isEmpty() && isReady(pending.getFirst())) {
                pending.removeFirst();
            }
            if (!pending.isEmpty()) {
                refreshMap(allNodes.get(pollCount++ % allNodes.size()));
                pending.removeIf(local -> newestMap.findNode(local.node().id()) == null);
            }
            if (!pending.isEmpty()) {
                checkNoShardStaysLost(pending.getFirst());
            }
            return pending.isEmpty();
        };
        if (!Polling.waitUntil(allReady, timeout)) {
            throw directory.createNodeFailure(
                    pending.getFirst(), String.format(Locale.ROOT, "is not ready after %d s", timeout.toSeconds()));
        }
    }

    ClusterMap getNewestMap() {
        return newestMap;
    }

    private void refreshMap(LocalNode local) {
        try (AdminClient client = connectToNode(local)) {
            if (client.fetchState().epoch() > newestMap.getEpoch()) {
                newestMap = client.fetchMap();
            }
        } catch (IOException notListening) {
            // The next poll asks another node.
        }
    }

    private boolean isReady(LocalNode local) {
        try (AdminClient client = connectToNode(local)) {
            return client.fetchStatus().available();
        } catch (IOException notListening) {
            return false;
        }
    }

    /** Such a node needs an operator, so waiting for the rest of the timeout would not help. */
    private void checkNoShardStaysLost(LocalNode local) throws IOException {
        List<Integer> lostIds = listLostShardIds(local);
        if (lostIds.isEmpty()) {
            lossFreeAtNanos = System.nanoTime();
        } else if (System.nanoTime() - lossFreeAtNanos > LOSS_TIMEOUT.toNanos()) {
            throw directory.createNodeFailure(
                    local, "is running, but refuses the lost shards " + lostIds + "; see 'causalkv status'");
        }
    }

    private List<Integer> listLostShardIds(LocalNode local) {
        try (AdminClient client = connectToNode(local)) {
            return client.fetchShardConditions().stream()
                    .filter(ShardCondition::lost)
                    .map(ShardCondition::shardId)
                    .toList();
        } catch (IOException notListening) {
            return List.of();
        }
    }

    private AdminClient connectToNode(LocalNode local) throws IOException {
        return AdminClient.connect(
                credentials.openConnection(Endpoint.ofNode(newestMap.getClusterId(), local.node()), REQUEST_TIMEOUT));
    }
}
