package io.causalkv.checker.history;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each version the timestamp and id of its {@link Rows rows}, which must sort as the versions of a key do. The timestamp is the
 * write time, except for a result that a concurrent plain write with an earlier time supersedes. That is lowered to the plain write's,
 * and the ids of its key become ranks.
 */
public final class RowVersions {
    public static final RowVersions EMPTY = new RowVersions(Stream.empty());

    private record RowVersion(int key, long timestamp, long versionId) {}

    private final Map<Integer, NavigableMap<Access, RowVersion>> rankedVersionsByKey = new HashMap<>();
    private final Map<RowVersion, Long> writeTimesByRowVersion = new HashMap<>();

    public RowVersions(Stream<Access> accesses) {
        accesses.filter(access -> access.type() != RowType.READ_ABSENT && access.type() != RowType.READ_REFUSED)
                .collect(Collectors.groupingBy(
                        Access::key, Collectors.toCollection(() -> new TreeSet<>(Access.VERSION_ORDER))))
                .forEach(this::rankVersions);
    }

    /** Returns {@code access} with the version of its row, which has no revision. */
    public Access toRowAccess(Access access) {
        NavigableMap<Access, RowVersion> ranked = rankedVersionsByKey.get(access.key());
        RowVersion version = Objects.requireNonNullElseGet(
                ranked == null ? null : ranked.get(access),
                () -> new RowVersion(access.key(), access.getWriteTime(), access.versionId()));
        return new Access(access.type(), access.key(), version.timestamp, version.versionId, 0, access.valueHash());
    }

    /** Returns whether any row's timestamp may be below its write time. */
    public boolean hasLoweredTimestamps() {
        return !writeTimesByRowVersion.isEmpty();
    }

    /** Returns the time of the write at {@code row}, which must be above those in its causal past. */
    public long getWriteTime(Rows rows, int row) {
        long timestamp = rows.getTimestamp(row);
        return writeTimesByRowVersion.isEmpty()
                ? timestamp
                : writeTimesByRowVersion.getOrDefault(
                        new RowVersion(rows.getKey(row), timestamp, rows.getVersionId(row)), timestamp);
    }

    private void rankVersions(int key, NavigableSet<Access> versions) {
        var ranked = new TreeMap<Access, RowVersion>(Access.VERSION_ORDER);
        long nextTimestamp = Long.MAX_VALUE;
        boolean isOutOfTimeOrder = false;
        for (Access version : versions.descendingSet()) {
            isOutOfTimeOrder |= version.revision() != 0 && version.getWriteTime() >= nextTimestamp;
            nextTimestamp = Math.min(nextTimestamp, version.getWriteTime());
            ranked.put(version, new RowVersion(key, nextTimestamp, versions.size() - ranked.size()));
        }
        if (isOutOfTimeOrder) {
            rankedVersionsByKey.put(key, ranked);
            ranked.forEach((version, rowVersion) -> writeTimesByRowVersion.put(rowVersion, version.getWriteTime()));
        }
    }
}
