package io.causalkv.protocol.write;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.WriteItem;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.request.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new fields in a keyspace while a repository restore ingests it. A put into an empty hash must end its expiry, but a replica has an
 * arbitrary part of the backup, and so knows neither whether the hash has an expiry nor whether it is empty.
 */
public final class RestoredHashes {
    private RestoredHashes() {}

    /** Returns whether the expiry of its hash would delete {@code value} of {@code key}. */
    public static boolean expiresWithHash(Key key, byte @Nullable [] value) {
        return value != null
                && PartitionHeader.isFieldKey(key)
                && PartitionHeader.fitsPartition(key)
                && !RetainedReceipts.mustRetain(key, value);
    }

    /** {@code items} are those of one write or transaction. */
    public static @Nullable Refusal checkItems(LocalNode node, List<WriteItem> items) {
        List<PurgeHold> holds = node.state().getHolds().getActiveHolds();
        if (holds.isEmpty() || !FeatureLevels.hasLevel6(node.getMap())) {
            return null;
        }
        for (WriteItem item : items) {
            for (PurgeHold hold : holds) {
                if (hold.ingestsKeyspace(item.key()) && expiresWithHash(item.key(), item.value())) {
                    return Refusal.of(
                            ErrorCode.REPLICA_BEHIND,
                            "restore " + hold.name() + " may still bring an expiry of hash "
                                    + item.key().toPartition()
                                    + ". Items with a sort key can be written once it has ended");
                }
            }
        }
        return null;
    }
}
