package io.causalkv.protocol.write;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Locator;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.VersionList;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds out whether a field of a hash may have been deleted, or has expired, after a time. A scan does not return tombstones. */
final class FieldRemovalFinder {
    private static final int PAGE_LIMIT = 256;

    private final LocalNode node;

    FieldRemovalFinder(LocalNode node) {
        this.node = node;
    }

    /**
     * Searches the hash of {@code request} among the writes that this replica has received. A hold must keep the tombstones after {@code
     * sinceMicros}.
     */
    void findRemoval(
            Request.Write request, long sinceMicros, Runnable onFound, Runnable onNotFound, Consumer<Reply> onFailure) {
        Key key = request.key();
        Replica replica = node.state().findReplicaByLocator(key.getLocator());
        if (replica == null) {
            onFailure.accept(Refusal.forMissingReplica(node, key).toReply(request));
            return;
        }
        long timeMicros = node.clock().getTimeMicros();
        Predicate<Versioned> isRemoval =
                state -> (state.value() == null && state.version().getWriteTime() > sinceMicros)
                        || (state.expiry() > sinceMicros && state.expiry() <= timeMicros);
        // Writes move from the table to the store, so the table is searched first.
        if (hasUnsettledField(replica, key, isRemoval)) {
            onFound.run();
            return;
        }
        long damageCount = node.state().getDamageCount();
        findStoredField(key.withSortKey(new byte[0]), isRemoval, onFound, () -> {
            if (replica.isReplaced()
                    || node.state().getDamageCount() != damageCount
                    || replica.getMissingRows().ranges().contains(key.getLocator())) {
                onFailure.accept(new Reply.Failure(
                        request.id(),
                        ErrorCode.REPLICA_BEHIND,
                        "node " + node.id() + " may lack tombstones of hash " + key.toPartition()));
            } else {
                onNotFound.run();
            }
        });
    }

    private static boolean hasUnsettledField(Replica replica, Key key, Predicate<Versioned> filter) {
        Map<Key, VersionList> versionsByKey =
                replica.getTable().getVersionsByKey(Locator.toPartition(key.getLocator()));
        return versionsByKey.entrySet().stream()
                .filter(entry -> entry.getKey().isInSamePartition(key) && PartitionHeader.isFieldKey(entry.getKey()))
                .map(Map.Entry::getValue)
                .anyMatch(versions -> IntStream.range(0, versions.size())
                        .anyMatch(index -> filter.test(versions.get(index).getEntry())));
    }

    private void findStoredField(Key firstKey, Predicate<Versioned> filter, Runnable onFound, Runnable onNotFound) {
        node.host().store().scanRows(new KeyRange(firstKey, null), PAGE_LIMIT, page -> {
            Key nextKey = page.nextKey();
            if (page.rows().stream().anyMatch(row -> PartitionHeader.isFieldKey(row.key()) && filter.test(row))) {
                onFound.run();
            } else if (nextKey == null) {
                onNotFound.run();
            } else {
                findStoredField(nextKey, filter, onFound, onNotFound);
            }
        });
    }
}
