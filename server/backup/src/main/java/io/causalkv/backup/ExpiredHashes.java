package io.causalkv.backup;

import io.causalkv.backup.load.CheckedSource;
import io.causalkv.backup.load.ExpiringHashes;
import io.causalkv.backup.load.ItemWriter;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Versioned;
import io.causalkv.protocol.model.PurgeHold;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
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
    private final ExpiringHashes expiringHashes;
    private Set<Key> emptyPartitions = Set.of();
    private @Nullable Key firstPartition;
    private boolean hasExpiredHeader;
    private volatile boolean declaresExpiries;

    ExpiredHashes(PurgeHold hold, boolean isNewHold) {
        this.hold = hold;
        expiringHashes = new ExpiringHashes(hold.maxTimestamp(), isNewHold && hold.partCount() == 1);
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
        // The header of a split hash needs this part's fields as witnesses, or it would not mask those of the previous
        // part.
        boolean mayBeSplit = hold.partCount() > 1 && item.key().toPartition().equals(firstPartition);
        expiringHashes.recordExpiry(
                item.key().toPartition(),
                isExpiredHeader(item) || mayBeSplit
                        ? Versioned.NO_EXPIRY
                        : PartitionHeader.decodeHeader(item.version(), item.value())
                                .expiry());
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

    /** Throws {@link IllegalArgumentException} if an expired header would mask the fields that one of {@code holds} has yet to write. */
    void checkEarlierImports(List<PurgeHold> holds) {
        for (PurgeHold other : holds) {
            if (other.isActive()
                    && !other.name().equals(hold.name())
                    && other.minTimestamp() <= hold.maxTimestamp()
                    && partitions.stream().anyMatch(this::needsHeader)) {
                throw new IllegalArgumentException(
                        "the part has an expired hash without \"hash_expires_at\", which could delete"
                                + " fields of the earlier import " + other.name()
                                + ". Finish or cancel that one first");
            }
        }
    }

    /** Must follow {@link #observeItem} of all items of {@code source}. */
    void findEmptyHashes(CheckedSource source, int partIndex) throws IOException {
        emptyPartitions = emptyHashes.findPartitions(source, partIndex, declaresExpiries);
    }

    /** Returns a writer that passes only the other items to {@code target}. {@code clock} must never exceed the cluster time. */
    ItemWriter filterWriter(ItemWriter target, LongSupplier clock) {
        ItemWriter writer = expiringHashes.filterWriter(target, clock);
        if (!hasExpiredHeader && declaredPartitions.isEmpty() && emptyPartitions.isEmpty()) {
            return writer;
        }
        return (items, readsFirst) -> {
            List<VersionedValue> moved = items.stream().map(this::moveReceipt).toList();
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

    private boolean isOmitted(VersionedValue item) {
        Key key = item.key();
        Key partition = key.toPartition();
        if (!PartitionHeader.isHeaderKey(key) && !PartitionHeader.isTimerKey(key)) {
            return PartitionHeader.isFieldKey(key) && hasExpired(partition);
        }
        // An expired header would also mask the fields of the later one that replaces it.
        return hasExpired(partition)
                ? !needsHeader(partition)
                : isExpiredHeader(item) || emptyPartitions.contains(partition);
    }

    /** Another part may have fields of the expired hash that only its header can mask, unless their lines have its expiry. */
    private boolean needsHeader(Key partition) {
        return hold.partCount() > 1 && !declaredPartitions.contains(partition);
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
