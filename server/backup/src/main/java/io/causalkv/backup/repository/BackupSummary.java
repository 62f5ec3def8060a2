package io.causalkv.backup.repository;

import java.util.List;

/**
 * One complete backup of a repository. Its object is written last, and only if no other has its number.
 *
 * @param contentsName the object with its {@link BackupContents}
 * @param cutPosition in microseconds of cluster time
 * @param incompleteNodeIds nodes that were down together with a second replica, and whose last writes may be missing
 * @param rowCount of all its segments. It includes tombstones, and each version of a key that an increment has replaced
 * @param addedBytes the part of {@code storedBytes} that it shares with no earlier backup
 */
public record BackupSummary(
        long number,
        String clusterId,
        long cutPosition,
        List<Integer> incompleteNodeIds,
        long rowCount,
        long rowBytes,
        long storedBytes,
        long addedBytes,
        String contentsName) {}
