package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.protocol.model.Row;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A {@link VersionStore#scanKeys} of one keyspace. Keyspaces with the same tag share their locators, and the user may have no right on
 * the others, so neither the rows nor the next key name one of their keys.
 *
 * @param keyspace empty for all
 */
record KeyspaceScan(VersionStore store, String keyspace, LocatorSet locators, int limit, Predicate<Row> endsPartition) {
    static boolean isInKeyspace(Key key, String keyspace) {
        return keyspace.isEmpty() || keyspace.equals(key.getKeyspace());
    }

    void readPage(Key start, Consumer<RowPage> callback) {
        store.scanKeys(
                locators, start, limit, row -> !isInKeyspace(row.key(), keyspace) || endsPartition.test(row), page -> {
                    List<Row> rows = page.rows().stream()
                            .filter(row -> isInKeyspace(row.key(), keyspace))
                            .toList();
                    Key next = page.nextKey();
                    if (next == null || isInKeyspace(next, keyspace)) {
                        callback.accept(new RowPage(rows, next));
                        return;
                    }
                    Key locatorStart = Key.ofLocator("", next.getLocator());
                    if (!rows.isEmpty() && rows.getLast().key().compareTo(locatorStart) > 0) {
                        callback.accept(new RowPage(rows, rows.getLast().key().createPartitionSuccessor()));
                    } else if (locatorStart.compareTo(start) > 0) {
                        callback.accept(new RowPage(rows, locatorStart));
                    } else {
                        readPage(next, callback);
                    }
                });
    }
}
