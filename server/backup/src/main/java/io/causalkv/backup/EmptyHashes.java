package io.causalkv.backup;

import io.causalkv.backup.load.CheckedSource;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.protocol.model.PurgeHold;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of an imported file that have a pending expiry, and no field that was live at the import's start. Such a hash does not exist, so
 * its expiry would only delete stored fields.
 */
final class EmptyHashes {
    private final PurgeHold hold;

    /** Those whose header does not follow a live field of theirs. */
    private final Set<Key> partitions = new HashSet<>();

    private @Nullable Key firstKey;
    private @Nullable Key previousKey;
    private @Nullable Key lastLiveField;

    /** Whether each header is followed by its timer, as in a contiguous part of an export. */
    private boolean isContiguous = true;

    EmptyHashes(PurgeHold hold) {
        this.hold = hold;
    }

    /** Must get the items in the order of the file. */
    void observeItem(VersionedValue item) {
        Key key = item.key();
        firstKey = firstKey == null ? key : firstKey;
        if (previousKey != null && PartitionHeader.isHeaderKey(previousKey)) {
            isContiguous &= key.equals(PartitionHeader.createTimerKey(previousKey));
        }
        previousKey = key;
        if (isLiveField(item)) {
            lastLiveField = key;
        } else if (PartitionHeader.isHeaderKey(key)
                && PartitionHeader.decodeHeader(item.version(), item.value()).expiry() > hold.maxTimestamp()
                && (lastLiveField == null || !lastLiveField.isInSamePartition(key))) {
            partitions.add(key.toPartition());
        }
    }

    /**
     * Returns the partitions of the hashes, except those that may have fields in another file. It reads {@code source} again if there are any.
     *
     * @param omitsEmptyHashes whether the file is known to be from an export that has a field before every header
     */
    Set<Key> findPartitions(CheckedSource source, int partIndex, boolean omitsEmptyHashes) throws IOException {
        if (hold.partCount() > 1 && !isContiguous) {
            partitions.clear();
        }
        if (firstKey != null && (partIndex > 0 || (omitsEmptyHashes && PartitionHeader.isHeaderKey(firstKey)))) {
            partitions.remove(firstKey.toPartition());
        }
        if (!partitions.isEmpty()) {
            source.visitItems(item -> {
                if (isLiveField(item)) {
                    partitions.remove(item.key().toPartition());
                }
            });
        }
        return partitions;
    }

    private boolean isLiveField(VersionedValue item) {
        return PartitionHeader.isFieldKey(item.key()) && item.expiry() > hold.maxTimestamp();
    }
}
