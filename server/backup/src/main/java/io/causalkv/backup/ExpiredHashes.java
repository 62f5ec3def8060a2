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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The hashes of an imported file that had expired at the import's start. Their rows would only delete stored fields. */
final class ExpiredHashes {
    private final PurgeHold hold;

    /** Those whose last header has expired. */
    private final Set<Key> partitions = new HashSet<>();

    /** Those with a line whose {@code hash_expires_at} has passed. The header may be in another part. */
    private final Set<Key> declaredPartitions = ConcurrentHashMap.newKeySet();

    /** Those of {@link #declaredPartitions} with a later header that has not expired, as when two exports are concatenated. */
    private final Set<Key> renewedPartitions = new HashSet<>();

    private @Nullable Key firstPartition;

    ExpiredHashes(PurgeHold hold) {
        this.hold = hold;
    }

    /** Must get the items in the order of the file, in which the last header of a hash wins. */
    void observeItem(VersionedValue item) {
        if (firstPartition == null) {
            firstPartition = item.key().toPartition();
        }
        if (!PartitionHeader.isHeaderKey(item.key())) {
            return;
        }
        if (PartitionHeader.decodeHeader(item.version(), item.value()).expiry() <= hold.maxTimestamp()) {
            partitions.add(item.key().toPartition());
        } else {
            partitions.remove(item.key().toPartition());
            if (declaredPartitions.contains(item.key().toPartition())) {
                renewedPartitions.add(item.key().toPartition());
            }
        }
    }

    /** Must get each line before {@link #observeItem} does. Thread-safe. */
    void observeHashExpiry(Key key, long expiry) {
        if (expiry <= hold.maxTimestamp()) {
            declaredPartitions.add(key.toPartition());
        }
    }

    /** Throws {@link IllegalArgumentException} if the previous part may have expired fields that it cannot recognize. */
    void checkFirstHash(int partIndex) {
        if (partIndex > 0 && partitions.contains(firstPartition) && !declaredPartitions.contains(firstPartition)) {
            throw new IllegalArgumentException("the part begins with the expired hash " + firstPartition
                    + ", whose lines have no \"hash_expires_at\". The previous part would import further fields of it as permanent."
                    + " Export the data again with this release, or remove that hash from all parts");
        }
    }

    /** Returns a writer that passes only the other items to {@code writer}. */
    ItemWriter filterWriter(ItemWriter writer) {
        if (partitions.isEmpty() && declaredPartitions.isEmpty()) {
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
                && hasExpired(key.toPartition());
    }

    private boolean hasExpired(Key partition) {
        return partitions.contains(partition)
                || (declaredPartitions.contains(partition) && !renewedPartitions.contains(partition));
    }
}
