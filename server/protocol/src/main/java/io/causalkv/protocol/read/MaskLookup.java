package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.function.Consumer;

/** Finds the expiry of a partition that a replica would show to a context, without the precondition of a read. */
public final class MaskLookup {
    private MaskLookup() {}

    /**
     * Passes the mask of the partition of {@code key} to {@code onMask}, or {@link PartitionMask#NONE} if it has no header. Most
     * partitions have none, and then take one lookup.
     */
    public static void findMask(
            LocalNode node, Replica replica, Key key, Context context, Consumer<PartitionMask> onMask) {
        Key headerKey = PartitionHeader.createHeaderKey(key);
        boolean hasUnsettledHeader = createSelector(node, replica, context).selectWrite(headerKey, false) != null;
        node.host().store().readRow(headerKey, lookup -> {
            if (!hasUnsettledHeader && (lookup.row() == null || lookup.row().isTombstone())) {
                onMask.accept(PartitionMask.NONE);
                return;
            }
            WatchedRows rows = MaskSelection.readRows(node, key);
            rows.loadRows(() -> {
                rows.stopWatching();
                long timeMicros = Math.max(
                        context.getTimestamp(), node.state().getFrontier().getTimestamp());
                onMask.accept(new MaskSelection(createSelector(node, replica, context), rows).computeMask(timeMicros));
            });
        });
    }

    /** Returns whether {@code replica} holds an unsettled header, visible or not, whose expiry is above {@code minMicros} and at most {@code maxMicros}. */
    public static boolean holdsExpiryBetween(Replica replica, Key key, long minMicros, long maxMicros) {
        UnsettledWrite write = LatestRead.findNewestWrite(replica, PartitionHeader.createHeaderKey(key));
        long expiry = write == null
                ? Versioned.NO_EXPIRY
                : PartitionHeader.decodeHeader(
                                write.getEntry().version(), write.getEntry().value())
                        .expiry();
        return expiry > minMicros && expiry <= maxMicros;
    }

    private static VersionSelector createSelector(LocalNode node, Replica replica, Context context) {
        return new VersionSelector(replica, context, node.state().getFrontier());
    }
}
