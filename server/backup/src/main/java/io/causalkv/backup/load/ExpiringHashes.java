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
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Omits the fields of a hash whose expiry has passed when they are due to be sent. The header could not mask them, because it loses to the
 * EXPIRE of a session that has created the hash again. It is still sent, for the fields that were sent earlier.
 */
public final class ExpiringHashes {
    /** Bounds the memory for expiries after the start. The earliest ones stay. */
    private static final int MAX_PENDING_COUNT = 500_000;

    private record HashExpiry(long expiry, Key partition) {}

    private final long startTimestamp;
    private final Map<Key, Long> expiriesByPartition = new HashMap<>();
    private final TreeSet<HashExpiry> pendingExpiries =
            new TreeSet<>(Comparator.comparingLong(HashExpiry::expiry).thenComparing(HashExpiry::partition));

    public ExpiringHashes(long startTimestamp) {
        this.startTimestamp = startTimestamp;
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
                            if (!lacksWitness(failure)
                                    || !hasExpired(items.get(index).key(), timeMicros)) {
                                remaining.put(index, failure);
                            }
                        });
                        return remaining;
                    });
        };
    }

    /** The hash then has no field of the source, which its header would have to mask. */
    private static boolean lacksWitness(Failure failure) {
        return failure.code() == ErrorCode.WRITE_CONFLICT && failure.message().contains(ImportedHashes.CHANGED_REASON);
    }

    /** A receipt outlasts its hash. */
    private boolean isExpiredField(VersionedValue item, long timeMicros) {
        return PartitionHeader.isFieldKey(item.key())
                && hasExpired(item.key(), timeMicros)
                && !RetainedReceipts.mustRetain(item.key(), item.value());
    }

    private boolean hasExpired(Key key, long timeMicros) {
        return expiriesByPartition.getOrDefault(key.toPartition(), Versioned.NO_EXPIRY) <= timeMicros;
    }
}
