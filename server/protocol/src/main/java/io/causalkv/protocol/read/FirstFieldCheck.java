package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the partitions of a listing whose first stored field is masked by their stored header or tombstone. */
final class FirstFieldCheck {
    private static final int MAX_PARALLEL_PARTITIONS = 32;

    private final LocalNode node;
    private final long viewTimestamp;
    private final Iterator<Row> fields;
    private final Consumer<Set<Key>> onDone;
    private final Set<Key> maskedPartitions = new HashSet<>();
    private int loadCount;

    private FirstFieldCheck(LocalNode node, long viewTimestamp, Iterator<Row> fields, Consumer<Set<Key>> onDone) {
        this.node = node;
        this.viewTimestamp = viewTimestamp;
        this.fields = fields;
        this.onDone = onDone;
    }

    /** Passes the partitions of those {@code firstItems} that are masked at {@code viewTimestamp} to {@code onDone}. */
    static void findMaskedPartitions(
            LocalNode node, List<Row> firstItems, long viewTimestamp, Consumer<Set<Key>> onDone) {
        Iterator<Row> fields = firstItems.stream()
                .filter(row -> PartitionHeader.isFieldKey(row.key()) && MaskSelection.isMasked(node, row.key()))
                .iterator();
        new FirstFieldCheck(node, viewTimestamp, fields, onDone).startReads();
    }

    private void startReads() {
        while (loadCount < MAX_PARALLEL_PARTITIONS && fields.hasNext()) {
            Row field = fields.next();
            WatchedRows rows = MaskSelection.readRows(node, field.key());
            if (rows.isLoaded()) {
                checkField(field, rows);
            } else {
                loadCount++;
                rows.loadRows(() -> {
                    rows.stopWatching();
                    checkField(field, rows);
                    loadCount--;
                    startReads();
                });
            }
        }
        if (loadCount == 0) {
            onDone.accept(maskedPartitions);
        }
    }

    private void checkField(Row field, WatchedRows rows) {
        PartitionMask mask = MaskSelection.computeStoredMask(rows, viewTimestamp);
        if (mask.masksField(field.version())) {
            maskedPartitions.add(field.key().toPartition());
        }
    }
}
