package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.cluster.FaultAction;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.ChangeCommands.TableState;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when the replicas agree after one heal. It polls watermarks, which reads no rows, then a sample of the keys,
 * and then compares the {@link ClusterChanges} since before the first fault. If a fault replaces a disk, or the nodes cannot
 * track the changes, it takes a {@link ClusterSnapshot} of all keys instead, which it compares after the load.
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

    /** The tracking starts this long before the first fault, and so includes the writes that are in transit then. */
    private static final long TRACKING_LEAD_MICROS = 3_000_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration TIME_TIMEOUT = Duration.ofSeconds(2);

    private record NodeProgress(long timeMicros, long completePosition) {}

    private final TargetCluster cluster;
    private final Dataset dataset;
    private final long storedKeyCount;
    private final RunClock clock;
    private final long healMicros;
    private final long loadEndMicros;
    private final List<FaultSchedule.Event> events;
    private @Nullable ClusterChanges changes;
    private boolean tablesLoaded;
    private long deadlineMicros;
    private double differedSeconds;

    public ConvergenceProbe(TargetCluster cluster, RunPlan plan, RunClock clock, long loadEndMicros) {
        this.cluster = cluster;
        dataset = plan.dataset();
        storedKeyCount = plan.estimateStoredKeyCount();
        this.clock = clock;
        events = plan.schedule().getEvents();
        healMicros = events.isEmpty() ? plan.getEndMicros() : events.getLast().timeMicros();
        this.loadEndMicros = loadEndMicros;
        deadlineMicros = healMicros + TIMEOUT_MICROS;
    }

    /**
     * Compares the replicas from the last heal, or from the end of a run with no fault, until they agree.
     * Call it before the first fault. The result is empty after a timeout.
     *
     * @param onAgreement receives the seconds after the heal at which the changes agreed, or a snapshot was taken
     */
    public Optional<Convergence> measureConvergence(DoubleConsumer onAgreement) throws InterruptedException {
        startTracking();
        try {
            return pollReplicas(onAgreement);
        } finally {
            stopTracking();
        }
    }

    private void startTracking() throws InterruptedException {
        if (events.stream()
                .flatMap(event -> event.injected().stream())
                .anyMatch(fault -> fault.action() == FaultAction.WIPE || fault.action() == FaultAction.DISK_ROLLBACK)) {
            return;
        }
        long startMicros = (events.isEmpty() ? healMicros : events.getFirst().timeMicros()) - TRACKING_LEAD_MICROS;
        // Nodes that are down delay the call until its timeout.
        clock.sleepUntil(startMicros - TIME_TIMEOUT.toNanos() / 1000);
        ClusterMap map = cluster.getMap();
        var offsets = cluster.callNodes(
                ReplicaReader.listReplicaNodes(map),
                TIME_TIMEOUT,
                (_, client) -> client.fetchState().timeMicros() - clock.getMicros());
        if (!offsets.results().isEmpty()) {
            changes = new ClusterChanges(
                    cluster,
                    map,
                    storedKeyCount,
                    Collections.max(offsets.results().values()) + startMicros);
            renewTracking();
        }
    }

    /** Returns false while a table is loading. */
    private boolean renewTracking() throws InterruptedException {
        TableState state = changes == null
                ? TableState.UNAVAILABLE
                : changes.trackChanges(Duration.of(deadlineMicros - clock.getMicros(), ChronoUnit.MICROS));
        if (state == TableState.UNAVAILABLE) {
            stopTracking();
        }
        return state != TableState.LOADING;
    }

    private void stopTracking() throws InterruptedException {
        if (changes != null) {
            changes.trackChanges(Duration.ZERO);
            changes = null;
        }
    }

    private Optional<Convergence> pollReplicas(DoubleConsumer onAgreement) throws InterruptedException {
        clock.sleepUntil(healMicros);
        while (clock.getMicros() < deadlineMicros) {
            Optional<Convergence> convergence = runRound(onAgreement);
            if (convergence.isPresent()) {
                return convergence;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return Optional.empty();
    }

    private Optional<Convergence> runRound(DoubleConsumer onAgreement) throws InterruptedException {
        tablesLoaded = tablesLoaded || renewTracking();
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

        if (changes == null) {
            return compareSnapshots(map, minPosition, cutoff, clusterTime, onAgreement);
        }
        // A position of -1 means that a replica lacks rows.
        if (!tablesLoaded || progress.stream().anyMatch(node -> node.completePosition < 0)) {
            return Optional.empty();
        }
        double startSeconds = getSecondsSinceHeal();
        var comparison = new ReplicaComparison(cutoff);
        tablesLoaded = changes.compareRanges(comparison);
        if (!tablesLoaded || !evaluateComparison(comparison, startSeconds, clusterTime)) {
            return Optional.empty();
        }
        onAgreement.accept(startSeconds);
        return Optional.of(new Convergence(differedSeconds, startSeconds, getSecondsSinceHeal()));
    }

    private Optional<Convergence> compareSnapshots(
            ClusterMap map, long minPosition, long cutoff, long clusterTime, DoubleConsumer onAgreement)
            throws InterruptedException {
        double startSeconds = getSecondsSinceHeal();
        var snapshot = new ClusterSnapshot(cluster, map, ReplicaReader.listReplicaNodes(map));
        double endSeconds = getSecondsSinceHeal();
        try {
            if (!snapshot.isComplete(minPosition)) {
                return Optional.empty();
            }
            onAgreement.accept(startSeconds);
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
        return new ReplicaReader(cluster, dataset).readSample(map, comparison)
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
