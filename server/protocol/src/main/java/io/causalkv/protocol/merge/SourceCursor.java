package io.causalkv.protocol.merge;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Reads all that a node has of some partitions in key order: its rows, unsettled entries and retained writes. */
final class SourceCursor {
    private static final int PAGE_BYTES = 256 << 10;

    private final DurableState state;
    private final VersionStore.RowCursor cursor;
    private final ArrayDeque<SourceRow> entries;
    private final ArrayDeque<SourceRow> storedRows = new ArrayDeque<>();
    private final long decidedThrough;
    private boolean isStoreExhausted;

    /** {@code decidedThrough} is the position above which a row may be an undecided entry, as at a dead node. */
    SourceCursor(DurableState state, VersionStore store, LocatorSet locators, long decidedThrough) {
        this.state = state;
        this.decidedThrough = decidedThrough;
        var rows = new ArrayList<SourceRow>();
        addEntries(rows, state.listUnassignedWrites(), false, locators);
        for (Replica replica : state.getReplicas()) {
            addEntries(rows, HeldEntry.splitBatches(replica.listEntries(_ -> 0)), true, locators);
            addEntries(rows, replica.listRetainedWrites(), false, locators);
        }
        rows.sort(Comparator.comparing(SourceRow::getKey));
        entries = new ArrayDeque<>(rows);
        // In the same event, so that each write is an entry or a row.
        cursor = store.openSortedCursor(locators);
    }

    /** Reads the next page, which is empty only at the end. At most one read is in flight. */
    void readPage(Consumer<List<SourceRow>> callback) {
        if (isStoreExhausted || !storedRows.isEmpty()) {
            callback.accept(takePage());
            return;
        }
        cursor.readRows(PAGE_BYTES, rows -> {
            isStoreExhausted = rows.isEmpty();
            for (Row row : rows) {
                storedRows.add(new SourceRow(
                        row,
                        state.getSettleFrontier().truncateAt(row.position()),
                        row.position() > decidedThrough ? SourceRow.State.UNDECIDED : SourceRow.State.STORED,
                        SourceRow.NO_STREAM));
            }
            callback.accept(takePage());
        });
    }

    void close() {
        cursor.close();
    }

    private List<SourceRow> takePage() {
        var page = new ArrayList<SourceRow>();
        long byteCount = 0;
        while (byteCount < PAGE_BYTES && !(isStoreExhausted ? entries : storedRows).isEmpty()) {
            boolean isEntryNext = storedRows.isEmpty()
                    || (!entries.isEmpty()
                            && entries.getFirst()
                                            .getKey()
                                            .compareTo(storedRows.getFirst().getKey())
                                    <= 0);
            page.add((isEntryNext ? entries : storedRows).removeFirst());
            byteCount += page.getLast().row().getByteCount()
                    + page.getLast().frontier().getByteCount();
        }
        return page;
    }

    /** No frontier may cover an entry yet, so its row names the entry and its dependencies as dots. */
    private void addEntries(
            List<SourceRow> rows, List<HeldEntry> heldEntries, boolean isInStream, LocatorSet locators) {
        for (HeldEntry held : HeldEntry.splitBatches(heldEntries)) {
            if (held.entry() instanceof Entry.Write write && locators.contains(write.getLocator())) {
                Context past = state.addGapDots(write.dependencies());
                List<Dot> dots = (held.committed() && isInStream ? past.addDot(held.toDot()) : past).getDots();
                rows.add(new SourceRow(
                        Row.of(write.key(), write, write.position(), dots),
                        past.truncateAt(write.position()),
                        held.committed() ? SourceRow.State.COMMITTED : SourceRow.State.UNDECIDED,
                        isInStream ? held.origin() : SourceRow.NO_STREAM));
            }
        }
    }
}
