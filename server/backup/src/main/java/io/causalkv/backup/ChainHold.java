package io.causalkv.backup;

import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.protocol.backup.BackupRun;
import io.causalkv.protocol.message.LogRecord.BackupHold;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Sends the {@link BackupHold} of one chain of backups to all nodes. No node must get it: a replica that has purged too
 * much refuses its cut, and a shard for which all do is scanned again.
 */
final class ChainHold {
    /** The hold of a running backup lasts at least this long after its command is killed. */
    private static final Duration MIN_LEASE = Duration.ofSeconds(60);

    private static final Duration RENEWAL_INTERVAL = MIN_LEASE.dividedBy(3);
    private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(3);

    private final ClusterTasks cluster;
    private final long chainId;
    private final Duration retention;
    private final long previousCutPosition;
    private long renewedNanos;

    /** {@code retention} is for how long the nodes keep what the next backup needs. */
    ChainHold(ClusterTasks cluster, long chainId, Duration retention, long previousCutPosition) {
        this.cluster = cluster;
        this.chainId = chainId;
        this.retention = retention;
        this.previousCutPosition = previousCutPosition;
    }

    /** Keeps the purge horizons where they are. Returns the most by which a position can be ahead of a node's time. */
    long stopPurges() throws IOException {
        BackupRun.ClusterView view = cluster.fetchView();
        renewedNanos = System.nanoTime();
        long expiryPosition = view.timeMicros() + toMicros(retention.compareTo(MIN_LEASE) > 0 ? retention : MIN_LEASE);
        return sendHolds(view, _ -> new BackupHold(chainId, 0, expiryPosition, previousCutPosition));
    }

    /** Also reaches the nodes that have returned or joined. */
    void renewIfDue() {
        if (System.nanoTime() - renewedNanos > RENEWAL_INTERVAL.toNanos()) {
            try {
                stopPurges();
            } catch (IOException _) {
                // The backup reports a cluster that does not answer.
            }
        }
    }

    /** Lets the nodes purge all that the successor of a complete backup does not need. */
    void advanceHolds(BackupContents contents, long cutPosition) {
        trySend(nodeId -> retention.isZero()
                ? new BackupHold(chainId, 0, 0, 0)
                : new BackupHold(
                        chainId,
                        contents.chain().findHoldPosition(contents.map(), nodeId),
                        cutPosition + toMicros(retention),
                        cutPosition));
    }

    /**
     * Ends the hold of a failed attempt. The nodes keep only what an attempt from {@code base} needs, and only for the retention since
     * its oldest export, so that repeated failures do not stop the purges.
     */
    void resetHolds(BackupContents base) {
        long expiryPosition = base.chain().shards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.cursor()))
                .mapToLong(cursor -> cursor.position() + toMicros(retention))
                .min()
                .orElse(0);
        trySend(nodeId -> new BackupHold(
                chainId, base.chain().findHoldPosition(base.map(), nodeId), expiryPosition, previousCutPosition));
    }

    void releaseHolds() {
        trySend(_ -> new BackupHold(chainId, 0, 0, previousCutPosition));
    }

    private void trySend(IntFunction<BackupHold> holdByNodeId) {
        try {
            sendHolds(cluster.fetchView(), holdByNodeId);
        } catch (IOException _) {
            // The earlier hold keeps more, and expires.
        }
    }

    /** Waits for the live nodes, but for none much longer than for the first. */
    private long sendHolds(BackupRun.ClusterView view, IntFunction<BackupHold> holdByNodeId) throws IOException {
        var firstResult = new CompletableFuture<Long>();
        List<CompletableFuture<Long>> awaitedResults = new ArrayList<>();
        for (int nodeId : cluster.listMemberIds()) {
            var result = new CompletableFuture<Long>();
            Thread.startVirtualThread(() -> {
                try {
                    result.complete(cluster.runTask(nodeId, new TaskSpec.Hold(holdByNodeId.apply(nodeId)), _ -> {})
                            .number());
                } catch (IOException | RuntimeException e) {
                    result.completeExceptionally(e);
                }
            });
            var _ = result.thenAccept(firstResult::complete);
            if (view.liveNodes().contains(nodeId)) {
                awaitedResults.add(result);
            }
        }
        CompletableFuture<?> allResults = CompletableFuture.allOf(awaitedResults.toArray(CompletableFuture<?>[]::new));
        var _ = allResults.whenComplete((_, error) -> {
            if (awaitedResults.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
                firstResult.completeExceptionally(error != null ? error : new IOException("no replica is serving"));
            }
        });
        long maxClockAheadMicros = Futures.waitForResult(firstResult);
        Futures.waitForResult(allResults
                .handle((_, _) -> true)
                .completeOnTimeout(false, STRAGGLER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        return maxClockAheadMicros;
    }

    private static long toMicros(Duration duration) {
        return TimeUnit.MICROSECONDS.convert(duration);
    }
}
