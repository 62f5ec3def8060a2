package io.causalkv.backup;

import io.causalkv.backup.load.CheckedSource;
import io.causalkv.backup.load.ItemWriter;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.protocol.model.PurgeHold;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The hashes of an imported file that had expired, or were empty, at the import's start. Their rows would only delete stored fields. */
final class ExpiredHashes {
    private final PurgeHold hold;

    /** Those whose last header has expired. */
    private final Set<Key> partitions = new HashSet<>();

    /** Those with a line whose {@code hash_expires_at} has passed. The header may be in another part. */
    private final Set<Key> declaredPartitions = ConcurrentHashMap.newKeySet();

    /** Those of {@link #declaredPartitions} with a later header that has not expired, as when two exports are concatenated. */
    private final Set<Key> renewedPartitions = new HashSet<>();

    private final EmptyHashes emptyHashes;
    private final boolean sendsHeaders;
    private Set<Key> emptyPartitions = Set.of();
    private @Nullable Key firstPartition;
    private boolean hasExpiredHeader;
    private volatile boolean declaresExpiries;

    /** {@code sendsHeaders} if another part, or an earlier run of release 0.4.0, may write fields that only an expired header can mask. */
    ExpiredHashes(PurgeHold hold, boolean sendsHeaders) {
        this.hold = hold;
        this.sendsHeaders = sendsHeaders;
        emptyHashes = new EmptyHashes(hold);
    }

    /** Must get the items in the order of the file, in which the last header of a hash wins. */
    void observeItem(VersionedValue item) {
        emptyHashes.observeItem(item);
        if (firstPartition == null) {
            firstPartition = item.key().toPartition();
        }
        if (!PartitionHeader.isHeaderKey(item.key())) {
            return;
        }
        if (isExpiredHeader(item)) {
            hasExpiredHeader = true;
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
        declaresExpiries = true;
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

    /** Must follow {@link #observeItem} of all items of {@code source}. */
    void findEmptyHashes(CheckedSource source, int partIndex) throws IOException {
        emptyPartitions = emptyHashes.findPartitions(source, partIndex, declaresExpiries);
    }

    /** Returns a writer that passes only the other items to {@code writer}. */
    ItemWriter filterWriter(ItemWriter writer) {
        if (!hasExpiredHeader && declaredPartitions.isEmpty() && emptyPartitions.isEmpty()) {
            return writer;
        }
        return (items, readsFirst) -> {
            List<VersionedValue> moved = items.stream()
                    .map(this::moveReceipt)
                    .map(this::extendPassedExpiry)
                    .toList();
            List<Integer> indexes = IntStream.range(0, items.size())
                    .filter(index -> !isOmitted(moved.get(index)))
                    .boxed()
                    .toList();
            return writer.writeItems(indexes.stream().map(moved::get).toList(), readsFirst)
                    .thenApply(failures -> failures.entrySet().stream()
                            .collect(Collectors.toMap(entry -> indexes.get(entry.getKey()), Map.Entry::getValue)));
        };
    }

    private VersionedValue moveReceipt(VersionedValue item) {
        if (!RetainedReceipts.mustRetain(item.key(), item.value()) || !isOmitted(item)) {
            return item;
        }
        Key key = RetainedReceipts.createRetainedKey(item.key());
        return new VersionedValue(
                key,
                ImportedVersions.replaceChecksum(item.version(), key, item.value(), item.expiry()),
                item.value(),
                item.expiry());
    }

    /** Makes a header that has expired mask all fields of the import, whose timestamps in another part may exceed its own. */
    private VersionedValue extendPassedExpiry(VersionedValue item) {
        if (!isExpiredHeader(item)) {
            return item;
        }
        byte[] value = Objects.requireNonNull(PartitionHeader.encodeHeader(
                hold.maxTimestamp(),
                PartitionHeader.decodeHeader(item.version(), item.value()).expiry()));
        return new VersionedValue(
                item.key(),
                ImportedVersions.replaceChecksum(item.version(), item.key(), value, item.expiry()),
                value,
                item.expiry());
    }

    private boolean isOmitted(VersionedValue item) {
        Key key = item.key();
        Key partition = key.toPartition();
        if (!PartitionHeader.isHeaderKey(key) && !PartitionHeader.isTimerKey(key)) {
            return PartitionHeader.isFieldKey(key) && hasExpired(partition);
        }
        // An expired header would also mask the fields of the later one that replaces it.
        return hasExpired(partition) ? !sendsHeaders : isExpiredHeader(item) || emptyPartitions.contains(partition);
    }

    private boolean isExpiredHeader(VersionedValue item) {
        return PartitionHeader.isHeaderKey(item.key())
                && PartitionHeader.decodeHeader(item.version(), item.value()).expiry() <= hold.maxTimestamp();
    }

    private boolean hasExpired(Key partition) {
        return partitions.contains(partition)
                || (declaredPartitions.contains(partition) && !renewedPartitions.contains(partition));
    }
}
