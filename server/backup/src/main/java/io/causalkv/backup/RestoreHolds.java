package io.causalkv.backup;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.server.admin.LostShards;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Finds or creates the {@link PurgeHold} by which a cluster records which backup it restores. */
final class RestoreHolds {
    private static final String HOLD_PREFIX = "backup.";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    interface HoldFactory {
        /** Checks that the target is empty, and returns a hold that is not published yet. */
        PurgeHold createHold(String name, long startTimestamp) throws IOException;
    }

    private final LoadTarget target;
    private final ClusterHolds holds;
    private final String namePrefix;
    private final String newName;
    private final boolean isPartial;
    private long nextPollNanos = System.nanoTime();

    /** A restore of some keyspaces, which {@code isPartial}, may follow other restores that have finished. */
    RestoreHolds(LoadTarget target, ClusterHolds holds, String restoreId, boolean isPartial) {
        this.target = target;
        this.holds = holds;
        this.isPartial = isPartial;
        namePrefix = HOLD_PREFIX + restoreId + ".";
        newName = ClusterHolds.createUniqueName(namePrefix);
    }

    /** With {@code resume}, the result may be that of an earlier command, and may be finished. */
    PurgeHold openHold(boolean resume, HoldFactory factory) throws IOException {
        List<PurgeHold> earlierHolds =
                holds.listHolds().stream().filter(this::isConflicting).toList();
        earlierHolds.forEach(hold -> checkResumable(hold, resume));
        PurgeHold hold = earlierHolds.isEmpty() ? beginRestore(factory) : earlierHolds.getFirst();
        if (!isNew(hold)) {
            checkResumable(hold, resume);
        }
        return hold;
    }

    boolean isNew(PurgeHold hold) {
        return hold.name().equals(newName);
    }

    /** Asks the nodes at most once in {@link #POLL_INTERVAL}, and returns if none answers. Calls may be concurrent. */
    synchronized void checkNotCancelled(PurgeHold hold) throws RestoreCancelledException {
        if (System.nanoTime() - nextPollNanos < 0) {
            return;
        }
        PurgeHold latest;
        try {
            latest = holds.publishHold(hold);
        } catch (IOException _) {
            latest = hold;
        }
        if (!latest.isFinished() && (!latest.isActive() || latest.isCancelling())) {
            throw new RestoreCancelledException(latest);
        }
        nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
    }

    private boolean isConflicting(PurgeHold hold) {
        return hold.name().startsWith(HOLD_PREFIX)
                && (hold.isActive()
                        || (hold.isFinished() && (!isPartial || hold.name().startsWith(namePrefix))));
    }

    private void checkResumable(PurgeHold restore, boolean resume) {
        if (!restore.name().startsWith(namePrefix)) {
            throw new IllegalArgumentException("the cluster is not empty: it has a restore of another backup ("
                    + restore.name() + "). Restore this one into a new cluster");
        }
        if (!resume) {
            throw new IllegalArgumentException("the cluster is not empty: a restore of this backup "
                    + (restore.isActive() ? "has begun. To continue it, add --resume" : "has finished"));
        }
    }

    /** Returns the new hold, or that of a restore that began at the same time and takes precedence. */
    private PurgeHold beginRestore(HoldFactory factory) throws IOException {
        long timestamp = holds.findTimestampBefore(target.startNanos());
        List<Integer> lostShardIds = new LostShards(target.map(), target.connector()).listShardIds();
        if (!lostShardIds.isEmpty()) {
            throw new IllegalArgumentException("the cluster is not new: it has lost data in shards " + lostShardIds);
        }
        return holds.resolveConflict(
                holds.publishIfAbsent(factory.createHold(newName, timestamp)), this::isConflicting);
    }
}
