package io.causalkv.storage.engine;

import io.causalkv.core.map.LocatorSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the engine's rows of a locator set, merged with unflushed rows, to one range file. The rows are those of the
 * instant of its creation, or newer ones after a repair of the database. One thread at a time may use it.
 */
public final class RangeExporter {
    private static final EngineKeys.Range ROWS = EngineKeys.Range.ROWS;

    /** Bounds the time for which a repair of the database waits. */
    private static final int STEP_BYTES = 1 << 20;

    /** A file ends with a ring once it has this share of its size, because the rings of other shards may follow. */
    private static final int MIN_SIZE_DIVISOR = 16;

    private record Entry(byte[] key, byte[] payload) {}

    private final RepairingDatabase source;
    private final LocatorSet locators;
    private final Deque<Entry> overlay = new ArrayDeque<>();
    private Database database;
    private TableIterator iterator;
    private boolean positioned;

    /** The last key of the file, if it has one. */
    private byte[] lastKey = ROWS.getSeekKey(0);

    private long endLocator = LocatorSet.NONE;

    RangeExporter(RepairingDatabase source, Database database, LocatorSet locators, List<EncodedRow> unflushedRows) {
        this.source = source;
        this.database = database;
        this.locators = locators;
        unflushedRows.stream()
                .map(row -> new Entry(row.copyKey(), row.copyPayload()))
                .sorted(Comparator.comparing(Entry::key, Arrays::compareUnsigned))
                .forEach(overlay::add);
        iterator = database.openBulkIterator(ROWS.getEndKey());
    }

    /**
     * Writes {@code file}, up to the end of the partition in which the rows reach {@code maxRowBytes}, and releases the
     * exporter. After an exception the caller must delete the file.
     */
    public RangeExport writeFile(Path file, long maxRowBytes, BooleanSupplier isCancelled) throws IOException {
        try (var writer = new RangeFileWriter(file, database.getTableVersion())) {
            while (source.computeResult(current -> copyNextRows(current, writer, maxRowBytes))) {
                if (isCancelled.getAsBoolean()) {
                    throw new IOException("the export to " + file + " was cancelled");
                }
            }
            return new RangeExport(writer.getRowBytes() == 0 ? null : writer.finish(), endLocator);
        } finally {
            source.runAction(this::closeIterator);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void closeIterator(Database current) {
        if (current == database) {
            database.closeIterator(iterator);
        }
    }

    /** Returns whether the file needs more rows. */
    @SuppressWarnings("ReferenceEquality")
    private boolean copyNextRows(Database current, RangeFileWriter writer, long maxRowBytes) throws IOException {
        if (current != database) {
            database = current;
            iterator = current.openBulkIterator(ROWS.getEndKey());
            positioned = false;
        }
        return database.useIterator(iterator, rows -> {
            if (!positioned) {
                long firstLocator = locators.findCeiling(0);
                rows.seek(writer.getRowBytes() == 0 ? ROWS.getSeekKey(firstLocator) : getSuccessor(lastKey));
                positioned = true;
            }
            for (long endBytes = writer.getRowBytes() + STEP_BYTES; writer.getRowBytes() < endBytes; ) {
                byte[] storedKey = ROWS.seekToMember(rows, locators);
                if (storedKey == null) {
                    rows.status(); // An iterator that stops at damage looks as if it had ended.
                }
                if (!copyRow(rows, storedKey, writer, maxRowBytes)) {
                    return false;
                }
            }
            return true;
        });
    }

    /** Copies the lower of the stored row and the first unflushed one, and returns false instead if the file is complete. */
    private boolean copyRow(TableIterator rows, byte @Nullable [] storedKey, RangeFileWriter writer, long maxRowBytes)
            throws IOException {
        Entry unflushed = overlay.peekFirst();
        int order = unflushed == null ? -1 : storedKey == null ? 1 : Arrays.compareUnsigned(storedKey, unflushed.key());
        byte[] key = order > 0 && unflushed != null ? unflushed.key() : storedKey;
        if (key == null) {
            return false;
        }
        if (startsNextFile(ROWS.readLocator(key), writer, maxRowBytes)) {
            endLocator = ROWS.readLocator(key);
            return false;
        }
        byte[] payload = order > 0 ? overlay.removeFirst().payload() : rows.value();
        if (order == 0) {
            payload = RowCodec.selectNewer(overlay.removeFirst().payload(), payload);
        }
        writer.addEntry(key, payload);
        lastKey = key;
        if (order <= 0) {
            rows.next();
        }
        return true;
    }

    private static boolean startsNextFile(long locator, RangeFileWriter writer, long maxRowBytes) {
        boolean isNextRing = locator >= LocatorSet.findNextRing(writer.getLastLocator());
        return writer.getRowBytes() > 0
                && locator != writer.getLastLocator()
                && writer.getRowBytes() >= (isNextRing ? maxRowBytes / MIN_SIZE_DIVISOR : maxRowBytes);
    }

    private static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
