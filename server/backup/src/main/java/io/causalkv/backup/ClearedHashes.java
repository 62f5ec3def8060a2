package io.causalkv.backup;

import io.causalkv.backup.file.Item;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies each hash's {@link PartitionMask} to an export or a restore, because an import gives the fields new versions, which
 * it does not mask. The header and the partition tombstone follow the fields, so finding a mask with an effect requires a
 * second pass. That pass is thread-safe.
 */
final class ClearedHashes {
    private final long cutPosition;

    /** Only the masks that change an item. */
    private final Map<Key, PartitionMask> masksByPartition = new HashMap<>();

    private boolean isSecondPass;

    // What the first pass has seen of the current partition.
    private @Nullable Key partition;
    private @Nullable Versioned header;
    private @Nullable Version minFieldVersion;
    private @Nullable Version earliestFieldVersion;
    private PartitionMask mask = PartitionMask.NONE;

    ClearedHashes(long cutPosition) {
        this.cutPosition = cutPosition;
    }

    /** Returns the item to export for {@code item}, or null if there is none. */
    @Nullable
    Item findExportedItem(Item item) {
        Item restored = findRestoredItem(item);
        return restored != null && restored.isLive(cutPosition) ? restored : null;
    }

    /**
     * As {@link #findExportedItem}, but keeps a value that has expired by itself. The first pass must get the items of each
     * partition in key order, including its partition tombstone.
     */
    @Nullable
    Item findRestoredItem(Item item) {
        Key key = item.key();
        if (!isSecondPass && key.getSortKeyOffset() < key.getEncoded().length) {
            observeItem(key, item);
        }
        PartitionMask known = masksByPartition.isEmpty() ? null : masksByPartition.get(key.toPartition());
        if (item.value() == null) {
            return null;
        }
        if (known != null && known.masksItem(key, item.version())) {
            return RetainedReceipts.mustRetain(key, item.value())
                    ? new Item(RetainedReceipts.createRetainedKey(key), item.version(), item.value(), item.expiry())
                    : null;
        }
        if (PartitionHeader.isHeaderKey(key)) {
            PartitionMask applied = known != null ? known : PartitionMask.computeMask(item, null, cutPosition);
            byte[] value = PartitionHeader.encodeHeader(0, applied.getReportedExpiry());
            return value == null ? null : new Item(key, item.version(), value, item.expiry());
        }
        if (known != null && PartitionHeader.isTimerKey(key)) {
            long expiry = known.getReportedExpiry();
            return expiry == Versioned.NO_EXPIRY ? null : new Item(key, item.version(), item.value(), expiry);
        }
        return item;
    }

    /** Returns the expiry at the cut of the partition whose reserved row the first pass has just seen. A later partition tombstone may end it. */
    long getCurrentExpiry() {
        return mask.getReportedExpiry();
    }

    /** Returns false if the pass that has just ended is final. */
    boolean beginSecondPass() {
        boolean needsSecondPass = !isSecondPass && !masksByPartition.isEmpty();
        isSecondPass = true;
        return needsSecondPass;
    }

    private void observeItem(Key key, Versioned item) {
        if (partition == null || !partition.isInSamePartition(key)) {
            partition = key.toPartition();
            header = null;
            minFieldVersion = null;
            earliestFieldVersion = null;
            mask = PartitionMask.NONE;
        }
        Version version = item.version();
        boolean changesExpiry = false;
        if (PartitionHeader.isHeaderKey(key)) {
            header = item;
            mask = PartitionMask.computeMask(item, null, cutPosition);
        } else if (PartitionHeader.isTimerKey(key)) {
            // A timer stays due until its sweep, also beside a new expiry.
            changesExpiry = item.expiry() != mask.getReportedExpiry();
        } else if (PartitionHeader.isTombstoneKey(key)) {
            mask = PartitionMask.computeMask(header, item, cutPosition);
            changesExpiry = header != null
                    && PartitionMask.dependsOnTombstone(PartitionHeader.createHeaderKey(key), header, version);
        } else if (item.value() != null && PartitionHeader.isFieldKey(key)) {
            minFieldVersion =
                    minFieldVersion == null || minFieldVersion.isNewerThan(version) ? version : minFieldVersion;
            earliestFieldVersion =
                    earliestFieldVersion == null || earliestFieldVersion.getWriteTime() > version.getWriteTime()
                            ? version
                            : earliestFieldVersion;
        }
        if (changesExpiry || isMasked(minFieldVersion) || isMasked(earliestFieldVersion)) {
            masksByPartition.put(partition, mask);
        }
    }

    private boolean isMasked(@Nullable Version fieldVersion) {
        return fieldVersion != null && mask.masksField(fieldVersion);
    }
}
