package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Version;
import io.causalkv.protocol.host.VersionStore.DueTimer;
import io.causalkv.protocol.host.VersionStore.PurgePolicy;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** The partitions that the purgers have found to have masked fields, which only transactions can delete. */
final class PartitionSweeps {
    private static final int MAX_DUE_TIMER_COUNT = 32_768;

    /** A timer or a partition tombstone stays stored until its sweep has ended, so one that does not fit is found again. */
    private final BlockingQueue<DueTimer> dueTimers = new LinkedBlockingQueue<>(MAX_DUE_TIMER_COUNT);

    /** Thread-safe. */
    @Nullable
    DueTimer pollDueTimer() {
        return dueTimers.poll();
    }

    /** Returns false if too many sweeps wait. */
    boolean tryAddTimer(DueTimer timer) {
        return dueTimers.offer(timer);
    }

    /** Requests a sweep if a stored row depends on the partition tombstone {@code version} of {@code key}, and returns whether one does. */
    boolean tryRequestSweep(Database database, PurgePolicy policy, Key key, Version version) throws IOException {
        boolean hasDependentRow =
                database.iteratePartition(key.createPartitionSuccessor().getEncoded(), iterator -> {
                    for (iterator.seek(key.toPartition().getEncoded()); iterator.isValid(); iterator.next()) {
                        Key rowKey = Key.fromEncoded(iterator.key());
                        if (PartitionMask.dependsOnTombstone(
                                rowKey, RowCodec.readRow(rowKey, iterator.value()), version)) {
                            return true;
                        }
                    }
                    return false;
                });
        if (hasDependentRow) {
            tryAddTimer(policy.createDueTimer(key));
        }
        return hasDependentRow;
    }
}
