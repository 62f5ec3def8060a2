package io.causalkv.bench.verify;

import io.causalkv.core.Version;
import io.causalkv.server.admin.ChangeEntry;
import io.causalkv.server.admin.DigestRange;
import io.causalkv.server.admin.DumpEntry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares replicas that are read at slightly different times while writes continue. The replicas of a key agree if
 * each has the newest version that any has from before a cutoff time, or a newer one. Thread-safe.
 */
final class ReplicaComparison {
    private final long cutoffTimestamp;
    private final Map<Object, KeyState> keys = new ConcurrentHashMap<>();

    private record HashedKey(DigestRange range, long keyHash) {}

    ReplicaComparison(long cutoffTimestamp) {
        this.cutoffTimestamp = cutoffTimestamp;
    }

    /** Adds what one of the {@code replicaCount} replicas of a key holds. */
    void addEntry(int keyId, int replicaCount, DumpEntry entry) {
        addVersion(keyId, replicaCount, entry.version(), entry.tombstone(), entry.valueChecksum());
    }

    /** As {@link #addEntry}, for a tracked change. A replica that has not listed a delete may still hold the value, unless it can have purged the tombstone. */
    void addChange(DigestRange range, int replicaCount, ChangeEntry entry, long purgeHorizon) {
        addVersion(
                new HashedKey(range, entry.keyHash()),
                replicaCount,
                entry.version(),
                entry.tombstone() && entry.version().timestamp() <= purgeHorizon,
                entry.valueChecksum());
    }

    long countDifferentKeys() {
        return keys.values().stream().filter(KeyState::isDifferent).count();
    }

    /** Returns whether the replicas of a key differ in a version with at most {@code maxTimestamp}. */
    boolean hasDifferenceUpTo(long maxTimestamp) {
        return keys.values().stream().anyMatch(key -> key.isDifferentUpTo(maxTimestamp));
    }

    private void addVersion(Object key, int replicaCount, Version version, boolean isPurgeable, int valueChecksum) {
        keys.computeIfAbsent(key, _ -> new KeyState(replicaCount, version))
                .addVersion(version, isPurgeable, valueChecksum, cutoffTimestamp);
    }

    private static final class KeyState {
        private int missingCount;
        private Version oldest;
        private @Nullable Version required;
        private boolean requiredIsPurgeable;
        private int requiredChecksum;
        private boolean valuesDiffer;

        KeyState(int replicaCount, Version first) {
            missingCount = replicaCount;
            oldest = first;
        }

        synchronized void addVersion(Version version, boolean isPurgeable, int valueChecksum, long cutoffTimestamp) {
            missingCount--;
            if (oldest.isNewerThan(version)) {
                oldest = version;
            }
            if (version.equals(required)) {
                valuesDiffer |= valueChecksum != requiredChecksum;
            } else if (version.getWriteTime() <= cutoffTimestamp
                    && (required == null || version.isNewerThan(required))) {
                required = version;
                requiredIsPurgeable = isPurgeable;
                requiredChecksum = valueChecksum;
            }
        }

        synchronized boolean isDifferentUpTo(long maxTimestamp) {
            return required != null && required.getWriteTime() <= maxTimestamp && isDifferent();
        }

        /** A replica may lack a tombstone, because replicas purge them at different times. */
        synchronized boolean isDifferent() {
            return required != null
                    && (valuesDiffer || required.isNewerThan(oldest) || (missingCount > 0 && !requiredIsPurgeable));
        }
    }
}
