package io.causalkv.backup;

import io.causalkv.backup.load.ItemWriter;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.protocol.model.PurgeHold;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The hashes of an imported file that had expired at the import's start. Their rows would only delete stored fields. */
final class ExpiredHashes {
    private final PurgeHold hold;
    private final Set<Key> partitions = new HashSet<>();

    ExpiredHashes(PurgeHold hold) {
        this.hold = hold;
    }

    /** Must get the items in the order of the file, in which the last header of a hash wins. */
    void observeItem(VersionedValue item) {
        if (!PartitionHeader.isHeaderKey(item.key())) {
            return;
        }
        if (PartitionHeader.decodeHeader(item.version(), item.value()).expiry() <= hold.maxTimestamp()) {
            partitions.add(item.key().toPartition());
        } else {
            partitions.remove(item.key().toPartition());
        }
    }

    /** Returns a writer that passes only the other items to {@code writer}. */
    ItemWriter filterWriter(ItemWriter writer) {
        if (partitions.isEmpty()) {
            return writer;
        }
        return (items, readsFirst) -> {
            List<VersionedValue> moved = items.stream().map(this::moveReceipt).toList();
            List<Integer> indexes = IntStream.range(0, items.size())
                    .filter(index -> !isOmitted(moved.get(index).key()))
                    .boxed()
                    .toList();
            return writer.writeItems(indexes.stream().map(moved::get).toList(), readsFirst)
                    .thenApply(failures -> failures.entrySet().stream()
                            .collect(Collectors.toMap(entry -> indexes.get(entry.getKey()), Map.Entry::getValue)));
        };
    }

    private VersionedValue moveReceipt(VersionedValue item) {
        if (!RetainedReceipts.mustRetain(item.key(), item.value()) || !isOmitted(item.key())) {
            return item;
        }
        Key key = RetainedReceipts.createRetainedKey(item.key());
        return new VersionedValue(
                key,
                ImportedVersions.replaceChecksum(item.version(), key, item.value(), item.expiry()),
                item.value(),
                item.expiry());
    }

    /** Another part may have further fields, which only the header can mask. */
    private boolean isOmitted(Key key) {
        boolean isHeaderOrTimer = PartitionHeader.isHeaderKey(key) || PartitionHeader.isTimerKey(key);
        return (PartitionHeader.isFieldKey(key) || (isHeaderOrTimer && hold.partCount() == 1))
                && partitions.contains(key.toPartition());
    }
}
