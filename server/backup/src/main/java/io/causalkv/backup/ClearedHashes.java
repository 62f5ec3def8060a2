package io.causalkv.backup;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the expired fields of hashes out of an export or a restore, because an import gives them new versions, which no header
 * clears. A header follows its fields, so finding one with an effect requires a second pass. That pass is thread-safe.
 */
final class ClearedHashes {
    private final long cutPosition;
    private final Map<Key, PartitionHeader> headersByKey = new HashMap<>();
    private boolean isSecondPass;

    ClearedHashes(long cutPosition) {
        this.cutPosition = cutPosition;
    }

    /** Returns the value to export for {@code key}, or null if there is none. */
    byte @Nullable [] findExportedValue(Key key, Versioned item) {
        return item.isLive(cutPosition) ? findRestoredValue(key, item) : null;
    }

    /** As {@link #findExportedValue}, but keeps a value that has expired by itself. */
    byte @Nullable [] findRestoredValue(Key key, Versioned item) {
        if (PartitionHeader.isHeaderKey(key)) {
            PartitionHeader stored = PartitionHeader.decodeHeader(item.version(), item.value());
            PartitionHeader header = stored.expiry() <= cutPosition ? stored.applyExpiry() : stored;
            if (header.clearedThrough() > 0 && !isSecondPass) {
                headersByKey.put(key, header);
            }
            return PartitionHeader.encodeHeader(0, header.expiry());
        }
        boolean isCleared = isSecondPass
                && PartitionHeader.fitsPartition(key)
                && headersByKey
                        .getOrDefault(PartitionHeader.createHeaderKey(key), PartitionHeader.NONE)
                        .clearsItem(key, item.version());
        return isCleared ? null : item.value();
    }

    /** Returns false if the pass that has just ended is final. */
    boolean beginSecondPass() {
        isSecondPass = !isSecondPass && !headersByKey.isEmpty();
        return isSecondPass;
    }
}
