package io.causalkv.bench.verify;

import io.causalkv.core.Version;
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
    private final Map<Integer, KeyState> keys = new ConcurrentHashMap<>();

    ReplicaComparison(long cutoffTimestamp) {
        this.cutoffTimestamp = cutoffTimestamp;
    }

    /** Adds what one of the {@code replicaCount} replicas of a key holds. */
    void addEntry(int keyId, int replicaCount, DumpEntry entry) {
        keys.computeIfAbsent(keyId, _ -> new KeyState(replicaCount, entry.version()))
                .addEntry(entry, cutoffTimestamp);
    }

    long countDifferentKeys() {
        return keys.values().stream().filter(KeyState::isDifferent).count();
    }

    /** Returns whether the replicas of a key differ in a version with at most {@code maxTimestamp}. */
    boolean hasDifferenceUpTo(long maxTimestamp) {
        return keys.values().stream().anyMatch(key -> key.isDifferentUpTo(maxTimestamp));
    }

    private static final class KeyState {
        private int missingCount;
        private Version oldest;
        private @Nullable Version required;
        private boolean requiredIsTombstone;
        private int requiredChecksum;
        private boolean valuesDiffer;

        KeyState(int replicaCount, Version first) {
            missingCount = replicaCount;
            oldest = first;
        }

        synchronized void addEntry(DumpEntry entry, long cutoffTimestamp) {
            Version version = entry.version();
            missingCount--;
            if (oldest.isNewerThan(version)) {
                oldest = version;
            }
            if (version.equals(required)) {
                valuesDiffer |= entry.valueChecksum() != requiredChecksum;
            } else if (version.timestamp() <= cutoffTimestamp && (required == null || version.isNewerThan(required))) {
                required = version;
                requiredIsTombstone = entry.tombstone();
                requiredChecksum = entry.valueChecksum();
            }
        }

        synchronized boolean isDifferentUpTo(long maxTimestamp) {
            return required != null && required.timestamp() <= maxTimestamp && isDifferent();
        }

        /** A replica may lack a tombstone, because replicas purge them at different times. */
        synchronized boolean isDifferent() {
            return required != null
                    && (valuesDiffer || required.isNewerThan(oldest) || (missingCount > 0 && !requiredIsTombstone));
        }
    }
}
