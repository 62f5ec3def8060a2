package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.VersionStore.PurgePolicy;
import io.causalkv.protocol.message.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksIterator;

/**
 * Cycles through the copies of the tombstones, and removes those that a policy accepts. It runs on the writer thread,
 * so no write comes between the check of a row and its removal.
 */
final class TombstonePurger {
    private static final EngineKeys.Range COPIES = EngineKeys.Range.TOMBSTONES;
    private static final int MIN_BUDGET = 20_000;
    private static final int MAX_BUDGET = 1_000_000;

    private byte[] resumeKey = COPIES.getSeekKey(0);
    private long addedCount;

    /** Raises the budget of the next pass, so that purging keeps up with deletes. */
    void addTombstoneCount(int tombstoneCount) {
        addedCount += tombstoneCount;
    }

    /** Returns the number of rows removed. */
    int purgeTombstones(Database database, PurgePolicy policy) throws IOException {
        long budget = Math.min(MIN_BUDGET + 2 * addedCount, MAX_BUDGET);
        addedCount = 0;
        List<Key> candidates =
                database.iterateKeys(COPIES.getEndKey(), iterator -> findCandidates(iterator, policy, budget));
        var rowKeys = new ArrayList<byte[]>();
        var copyKeys = new ArrayList<byte[]>();
        Map<Key, Row> tombstonesByKey = database.readRows(candidates, Row::isTombstone);
        for (Key key : candidates) {
            Row row = tombstonesByKey.get(key);
            if (row != null) {
                if (!policy.canPurge(row)) {
                    continue;
                }
                rowKeys.add(key.getEncoded());
            }
            copyKeys.add(COPIES.addPrefix(key.getEncoded()));
        }
        if (copyKeys.isEmpty()) {
            return 0;
        }
        return database.ingestTable(table -> {
            for (List<byte[]> keys : List.of(rowKeys, copyKeys)) {
                for (byte[] key : keys) {
                    table.deleteEntry(key);
                }
            }
            return rowKeys.size();
        });
    }

    private List<Key> findCandidates(RocksIterator iterator, PurgePolicy policy, long budget) {
        var candidates = new ArrayList<Key>();
        iterator.seek(resumeKey);
        for (long visitedCount = 0; visitedCount < budget && iterator.isValid(); visitedCount++, iterator.next()) {
            Key key = COPIES.decodeKey(iterator.key());
            if (policy.canPurge(RowCodec.readRow(key, iterator.value()))) {
                candidates.add(key);
            }
        }
        resumeKey = iterator.isValid() ? iterator.key() : COPIES.getSeekKey(0);
        return candidates;
    }
}
