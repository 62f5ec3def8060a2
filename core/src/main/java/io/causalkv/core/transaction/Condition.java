package io.causalkv.core.transaction;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Version;

/** A predicate on the latest state of an item or a partition. A deleted or expired item is absent. */
public sealed interface Condition {
    /** Returns the item, or any key of the partition. */
    Key key();

    record Absent(Key key) implements Condition {}

    record Present(Key key) implements Condition {}

    @SuppressWarnings("ArrayRecordComponent")
    record ValueEquals(Key key, byte[] value) implements Condition {}

    /** The item is present and has {@code version}. */
    record VersionEquals(Key key, Version version) implements Condition {}

    /** The expiry that {@link Step.ExpirePartition} sets is in {@code relation} to {@code bound}. Never is the highest. */
    record PartitionExpiryCompares(Key key, Relation relation, Expiration bound) implements Condition {}

    /** No row that the transaction reads, deleted or not, has a version with a higher timestamp or revision. */
    record NotWrittenAfter(Key key, long timestamp, long revision) implements Condition {}

    /**
     * No item of the partition has been written since a {@link Step.DigestPartition} returned {@code digest}. It is also false once
     * tombstones from that time may have been purged, which is after 30 s at the earliest.
     */
    record PartitionUnchanged(Key key, long digest) implements Condition {}

    /** The transaction's revision is below the cluster time {@code micros}, so no later expiry has passed. From feature level 6. */
    record TimeBefore(Key key, long micros) implements Condition {}

    enum Relation {
        BELOW,
        EQUAL,
        ABOVE;

        static Relation compareValues(long left, long right) {
            return left == right ? EQUAL : left < right ? BELOW : ABOVE;
        }
    }
}
