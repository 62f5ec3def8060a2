package io.causalkv.backup;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.PurgeHold;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Cancels an import or a restore. The nodes of a repository restore have ingested different files, so its hold ends only after each node
 * has sent its rows to its peers. If a node restarts or its replicas change meanwhile, all begin again.
 */
public final class RestoreCanceller {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final ClusterHolds holds;
    private final ClusterTasks cluster;
    private final Duration retryTimeout;

    public RestoreCanceller(ClusterHolds holds, ClusterTasks cluster, Duration retryTimeout) {
        this.holds = holds;
        this.cluster = cluster;
        this.retryTimeout = retryTimeout;
    }

    /** Returns the ended hold, which is finished if its own command was faster. */
    public PurgeHold cancelHold(PurgeHold hold) throws IOException {
        if (!hold.isIngestion() || !FeatureLevels.hasLevel6(cluster.getMap())) {
            return holds.cancelHold(hold);
        }
        var deadline = new RetryDeadline(retryTimeout);
        for (PurgeHold current = hold; ; current = holds.publishHold(current)) {
            try {
                if (!current.isActive()) {
                    return holds.cancelHold(current);
                }
                if (tryExchangeRows(current)) {
                    return holds.cancelHold(current.withCancelling());
                }
            } catch (IOException e) {
                deadline.recordFailure(System.nanoTime());
                if (deadline.hasPassed(System.nanoTime())) {
                    throw new IOException(
                            e.getMessage() + ". The restore is unfinished, since its cancellation needs every node", e);
                }
                Futures.sleep(RETRY_DELAY);
                cluster.refreshMap();
            }
        }
    }

    /** Returns whether all replicas have had the same rows of the restore since the exchange. */
    private boolean tryExchangeRows(PurgeHold hold) throws IOException {
        ClusterMap map = cluster.getMap();
        var identification = new TaskSpec.Cancel(hold.name(), map.getEpoch(), false);
        // The restore can still be resumed if this fails.
        List<Long> replicasIds = runOnAllNodes(map, identification);
        holds.publishHold(hold.withCancelling());
        return replicasIds.equals(runOnAllNodes(map, new TaskSpec.Cancel(hold.name(), map.getEpoch(), true)))
                && replicasIds.equals(runOnAllNodes(map, identification))
                && cluster.fetchView().map().getEpoch() == map.getEpoch();
    }

    private List<Long> runOnAllNodes(ClusterMap map, TaskSpec spec) throws IOException {
        List<Callable<Long>> tasks = map.findParticipantIds().stream()
                .<Callable<Long>>mapToObj(
                        nodeId -> () -> cluster.runTask(nodeId, spec, _ -> {}).number())
                .toList();
        return ParallelTasks.runTasks(tasks, tasks.size());
    }
}
