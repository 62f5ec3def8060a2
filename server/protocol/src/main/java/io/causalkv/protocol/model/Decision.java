package io.causalkv.protocol.model;

import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one or more transactions on one partition, which become one stream entry.
 *
 * @param id unique among the decisions of a register
 * @param readPosition the leader's lowest {@code decidedThrough} watermark when it read the base versions
 * @param items in ascending key order, up to {@link #MAX_ITEMS} and the bytes of an atomic batch
 * @param extendedExpiry the earliest expiry that it extends or ends, or {@link Versioned#NO_EXPIRY}. From feature level 6
 * @param guard null if no plain write can conflict with it, as always below feature level 6
 * @param voters empty once it is validated
 */
public record Decision(
        long id,
        long readPosition,
        List<WriteItem> items,
        Context dependencies,
        long extendedExpiry,
        @Nullable Guard guard,
        Status status,
        VoterSet voters) {
    /** What one member knows of the votes on a decision (C5), in ascending order. */
    public enum Status {
        PROPOSED,
        /** This member has voted with an empty report. The proposer always has, and does not record it. */
        CLEAN,
        /** A quorum has voted with empty reports, or it was proposed below feature level 6. */
        VALIDATED
    }

    /**
     * A partition has one decision in two round trips, and each receipt is an item. This allows 5,000 transactions a second with round
     * trips of 250 ms.
     */
    public static final int MAX_ITEMS = 4096;

    /** Creates a decision of feature level 5. */
    public Decision(long id, long readPosition, List<WriteItem> items, Context dependencies) {
        this(id, readPosition, items, dependencies, Versioned.NO_EXPIRY, null, Status.VALIDATED, VoterSet.EMPTY);
    }

    public Decision withExtendedExpiry(long expiry) {
        return new Decision(id, readPosition, items, dependencies, expiry, guard, status, voters);
    }

    public Decision withGuard(@Nullable Guard value) {
        return new Decision(id, readPosition, items, dependencies, extendedExpiry, value, status, voters);
    }

    public Decision withStatus(Status changed) {
        return changed == status
                ? this
                : new Decision(
                        id,
                        readPosition,
                        items,
                        dependencies,
                        extendedExpiry,
                        guard,
                        changed,
                        changed == Status.VALIDATED ? VoterSet.EMPTY : voters);
    }

    /**
     * Returns a decision that no leader publishes. It replaces an extension until the round that drops that one is chosen, so that its
     * member withholds the expiry for as long as another leader may still publish the extension.
     */
    public Decision toPlaceholder(long placeholderId) {
        return new Decision(
                placeholderId,
                readPosition,
                items,
                dependencies,
                extendedExpiry,
                null,
                Status.PROPOSED,
                VoterSet.UNATTAINABLE);
    }

    public boolean isPlaceholder() {
        return voters.equals(VoterSet.UNATTAINABLE);
    }

    public boolean extendsExpiry() {
        return extendedExpiry != Versioned.NO_EXPIRY;
    }

    public boolean isValidated() {
        return status == Status.VALIDATED;
    }

    public Entry.Write toEntry(long position) {
        return new Entry.Write(position, items, dependencies);
    }

    public long getLocator() {
        return items.getFirst().key().getLocator();
    }

    /** See {@link Entry#getByteCount}. A round carries the guard twice. */
    public int getByteCount() {
        return toEntry(0).getByteCount() + (guard == null ? 0 : 2 * guard.getByteCount());
    }
}
