package io.causalkv.backup.load;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Versioned;
import io.causalkv.protocol.write.ImportedHashes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Omits the fields of a hash whose expiry has passed when the first is due to be sent. The header could not mask them, because it loses to the
 * EXPIRE of a session that has created the hash again. It is still sent, for the fields of other runs.
 */
public final class ExpiringHashes {
    /** Bounds the memory for expiries after the start. The earliest ones stay. */
    private static final int MAX_PENDING_COUNT = 500_000;

    /** Replaces the expiry of a hash whose fields are omitted. */
    private static final long OMITTED = Long.MIN_VALUE;

    private record HashExpiry(long expiry, Key partition) {}

    private final long startTimestamp;
    private final boolean isFirstWriter;

    /** A hash is removed once a field of it is sent, because a session may then extend its expiry. */
    private final Map<Key, Long> expiriesByPartition = new ConcurrentHashMap<>();

    private final TreeSet<HashExpiry> pendingExpiries =
            new TreeSet<>(Comparator.comparingLong(HashExpiry::expiry).thenComparing(HashExpiry::partition));

    /** {@code isFirstWriter} if no earlier run and no other part can have written fields of the source. */
    public ExpiringHashes(long startTimestamp, boolean isFirstWriter) {
        this.startTimestamp = startTimestamp;
        this.isFirstWriter = isFirstWriter;
    }

    /** Must get the headers in the order of the source, before any item is written. */
    public void recordExpiry(Key partition, long expiry) {
        Long previous = expiriesByPartition.remove(partition);
        if (previous != null) {
            pendingExpiries.remove(new HashExpiry(previous, partition));
        }
        if (expiry == Versioned.NO_EXPIRY) {
            return;
        }
        expiriesByPartition.put(partition, expiry);
        if (expiry > startTimestamp
                && pendingExpiries.add(new HashExpiry(expiry, partition))
                && pendingExpiries.size() > MAX_PENDING_COUNT) {
            expiriesByPartition.remove(pendingExpiries.removeLast().partition());
        }
    }

    /** {@code clock} must never exceed the cluster time. */
    public ItemWriter filterWriter(ItemWriter writer, LongSupplier clock) {
        if (expiriesByPartition.isEmpty()) {
            return writer;
        }
        return (items, readsFirst) -> {
            long timeMicros = clock.getAsLong();
            List<Integer> indexes = IntStream.range(0, items.size())
                    .filter(index -> !isExpiredField(items.get(index), timeMicros))
                    .boxed()
                    .toList();
            return writer.writeItems(indexes.stream().map(items::get).toList(), readsFirst)
                    .thenApply(failures -> {
                        var remaining = new HashMap<Integer, Failure>();
                        failures.forEach((position, failure) -> {
                            int index = indexes.get(position);
                            if (!isHarmless(items.get(index), failure)) {
                                remaining.put(index, failure);
                            }
                        });
                        return remaining;
                    });
        };
    }

    /** Returns whether a header was refused for a hash that has no field of the source, so that it has nothing to mask. */
    private boolean isHarmless(VersionedValue item, Failure failure) {
        return isFirstWriter
                && failure.code() == ErrorCode.WRITE_CONFLICT
                && failure.message().contains(ImportedHashes.CHANGED_REASON)
                && expiriesByPartition.getOrDefault(item.key().toPartition(), Versioned.NO_EXPIRY) == OMITTED;
    }

    /** The first field of a hash decides for all. A receipt outlasts its hash. */
    private boolean isExpiredField(VersionedValue item, long timeMicros) {
        return PartitionHeader.isFieldKey(item.key())
                && !RetainedReceipts.mustRetain(item.key(), item.value())
                && expiriesByPartition.computeIfPresent(
                                item.key().toPartition(),
                                (_, expiry) -> expiry <= timeMicros ? Long.valueOf(OMITTED) : null)
                        != null;
    }
}
