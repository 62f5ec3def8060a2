package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleConsumer;

/**
 * Finds out when the replicas agree after one heal. It polls watermarks, which reads no rows, then a sample of the keys,
 * and then takes a {@link ClusterSnapshot}. Only the comparison of that snapshot, after the load, proves agreement.
 */
public final class ConvergenceProbe {
    /** How long the replicas may differ before the run reports them as divergent. */
    private static final long TIMEOUT_MICROS = 180_000_000;
    /** Under load, younger versions may still be on their way to a replica. */
    private static final long REPLICATION_ALLOWANCE_MICROS = 1_000_000;
    /** A younger version may belong to a write that its client still retried while the replicas were read. */
    private static final long RETRY_ALLOWANCE_MICROS = 10_000_000;
    /** Nodes release a snapshot that is idle for much longer. */
    private static final long MAX_SNAPSHOT_AGE_MICROS = 1_200_000_000;
    /** From this time after the heal, rows are compared even if a stream's watermark lags. */
    private static final long WATERMARK_TIMEOUT_MICROS = 25_000_000;

    private static final int SAMPLE_KEY_COUNT = 10_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);

    private record NodeProgress(long timeMicros, long completePosition) {}

    private final TargetCluster cluster;
    private final Dataset dataset;
    private final RunClock clock;
    private final long healMicros;
    private final long loadEndMicros;
    private long deadlineMicros;
    private double differedSeconds;

    public ConvergenceProbe(
            TargetCluster cluster, Dataset dataset, RunClock clock, long healMicros, long loadEndMicros) {
        this.cluster = cluster;
        this.dataset = dataset;
        this.clock = clock;
        this.healMicros = healMicros;
        this.loadEndMicros = loadEndMicros;
        deadlineMicros = healMicros + TIMEOUT_MICROS;
    }

    /**
     * Compares the replicas from the heal until they agree. The result is empty after a timeout.
     *
     * @param onSnapshot receives the time of each snapshot, in seconds after the heal, before its comparison
     */
    public Optional<Convergence> measureConvergence(DoubleConsumer onSnapshot) throws InterruptedException {
        clock.sleepUntil(healMicros);
        while (clock.getMicros() < deadlineMicros) {
            Optional<Convergence> convergence = runRound(onSnapshot);
            if (convergence.isPresent()) {
                return convergence;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return Optional.empty();
    }

    private Optional<Convergence> runRound(DoubleConsumer onSnapshot) throws InterruptedException {
        ClusterMap map = cluster.getMap();
        Set<Node> nodes = ReplicaReader.listReplicaNodes(map);
        var replies = cluster.callNodes(nodes, STATE_TIMEOUT, (_, client) -> fetchProgress(client));
        Collection<NodeProgress> progress = replies.results().values();
        long clusterTime =
                progress.stream().mapToLong(NodeProgress::timeMicros).max().orElse(0);
        long elapsedMicros = clock.getMicros() - healMicros;
        long allowanceMicros = Math.min(REPLICATION_ALLOWANCE_MICROS, elapsedMicros);
        long cutoff = clusterTime - allowanceMicros;
        long minPosition = elapsedMicros < WATERMARK_TIMEOUT_MICROS ? cutoff : 0;
        // The replies of a large cluster span more than the allowance, so each is judged at its own time.
        boolean isLagging = minPosition > 0
                && progress.stream()
                        .anyMatch(node ->
                                node.timeMicros == 0 || node.completePosition < node.timeMicros - allowanceMicros);
        if (!replies.failures().isEmpty()
                || clusterTime == 0
                || isLagging
                || !compareSample(map, cutoff, clusterTime)) {
            return Optional.empty();
        }

        double startSeconds = getSecondsSinceHeal();
        var snapshot = new ClusterSnapshot(cluster, map, nodes);
        double endSeconds = getSecondsSinceHeal();
        try {
            if (!snapshot.isComplete(minPosition)) {
                return Optional.empty();
            }
            onSnapshot.accept(startSeconds);
            waitForEndOfLoad();
            var comparison = new ReplicaComparison(cutoff);
            boolean isEqual = snapshot.compareRanges(dataset.getKeyCount(), dataset::findKeyId, comparison)
                    && evaluateComparison(comparison, startSeconds, clusterTime);
            return isEqual ? Optional.of(new Convergence(differedSeconds, startSeconds, endSeconds)) : Optional.empty();
        } finally {
            snapshot.releaseSnapshots();
        }
    }

    private NodeProgress fetchProgress(AdminClient client) throws IOException {
        Reply.NodeState state = client.fetchState();
        cluster.refreshMap(client, state.epoch());
        return new NodeProgress(state.timeMicros(), client.fetchCompletePosition());
    }

    private boolean compareSample(ClusterMap map, long cutoff, long clusterTime) throws InterruptedException {
        double startSeconds = getSecondsSinceHeal();
        var comparison = new ReplicaComparison(cutoff);
        return new ReplicaReader(cluster, dataset).readSample(map, SAMPLE_KEY_COUNT, comparison)
                && evaluateComparison(comparison, startSeconds, clusterTime);
    }

    /** Returns whether the replicas agreed, and records {@code startSeconds} if an old version differed. */
    private boolean evaluateComparison(ReplicaComparison comparison, double startSeconds, long clusterTime) {
        if (comparison.hasDifferenceUpTo(clusterTime - RETRY_ALLOWANCE_MICROS)) {
            differedSeconds = startSeconds;
        }
        return comparison.countDifferentKeys() == 0;
    }

    private void waitForEndOfLoad() throws InterruptedException {
        long delayMicros = Math.clamp(loadEndMicros - clock.getMicros(), 0, MAX_SNAPSHOT_AGE_MICROS);
        deadlineMicros += delayMicros;
        clock.sleepUntil(clock.getMicros() + delayMicros);
    }

    private double getSecondsSinceHeal() {
        return (double) (clock.getMicros() - healMicros) / RunClock.MICROS_PER_SECOND;
    }
}
