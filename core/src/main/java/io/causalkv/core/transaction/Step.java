package io.causalkv.core.transaction;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read or a mutation in a {@link Transaction}. It sees the steps before it, and has one {@link StepResult}. */
public sealed interface Step {
    /** Returns the item, or any key of the partition. */
    Key key();

    /** Returns the item if it is present. Without {@code includesValue}, the returned value is empty. */
    record Read(Key key, boolean includesValue) implements Step {
        public Read(Key key) {
            this(key, true);
        }
    }

    /** Stores a value. If {@code expiration} is null, a present item keeps its expiry. */
    @SuppressWarnings("ArrayRecordComponent")
    record Put(Key key, byte[] value, @Nullable Expiration expiration) implements Step {
        public Put {
            Limits.checkValueSize(value.length);
        }

        public Put(Key key, byte[] value) {
            this(key, value, Expiration.NEVER);
        }
    }

    /** Writes a tombstone, also for an absent item. */
    record Delete(Key key) implements Step {}

    /**
     * Adds to a signed 64-bit integer in decimal ASCII, and keeps its expiry. An absent item counts as 0. The step fails
     * if the sum is below {@code minimum}.
     */
    record Add(Key key, long delta, long minimum) implements Step {
        public Add(Key key, long delta) {
            this(key, delta, Long.MIN_VALUE);
        }
    }

    /** As {@link Add}, for a decimal number with up to 17 digits after the point. It returns the new item. */
    @SuppressWarnings("ArrayRecordComponent")
    record AddDecimal(Key key, byte[] delta) implements Step {
        public AddDecimal {
            if (Counters.parseDecimal(delta) == null) {
                throw new IllegalArgumentException("the delta for key " + key + " is not a decimal number");
            }
        }
    }

    /** Changes the expiry of the item if it is present. An expiry that has passed deletes it. */
    record SetExpiry(Key key, Expiration expiration) implements Step {}

    /** As {@link Read}, for all items of the partition in key order. */
    record ReadPartition(Key key, boolean includesValues) implements Step {}

    record DeletePartition(Key key) implements Step {}

    /**
     * Redis's EXPIRE: sets the expiry of the item with an empty sort key, and that in the {@link io.causalkv.core.PartitionHeader},
     * which gets and scans do not apply. Without {@code readsWholePartition}, only the field {@code key} proves that there
     * are fields.
     */
    record ExpirePartition(Key key, Expiration expiration, boolean readsWholePartition) implements Step {}

    /** Returns the first item, with an empty value and the expiry that {@link ExpirePartition} sets. */
    record DescribePartition(Key key) implements Step {}

    /**
     * Ends the expiry of the fields if there is none, as every step does before it puts a field. It works on a partition of any
     * size. From feature level 6.
     */
    record RemoveExpiryIfEmpty(Key key) implements Step {}

    /** Gives the following writes the {@link SweepVersions}, which lose to an import that began shortly before. From feature level 6. */
    record BeginSweep(Key key) implements Step {}

    /** Returns the digest for a later {@link Condition.PartitionUnchanged}. */
    record DigestPartition(Key key) implements Step {}

    /** Runs {@code step} if {@code conditions} hold. The transaction continues if they do not, or if it fails. */
    record Try(List<Condition> conditions, Step step) implements Step {
        public Try {
            if (step instanceof Try) {
                throw new IllegalArgumentException("a Try step cannot contain another");
            }
            conditions = List.copyOf(conditions);
        }

        @Override
        public Key key() {
            return step.key();
        }
    }
}
