package io.causalkv.storage.engine;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;

/**
 * The state that each write of rows replaces, atomically with them.
 *
 * @param sequence the number of such writes
 * @param maxTimestamp no row has a higher timestamp
 * @param unindexedPosition every row with a higher position is in one of {@code changeLists}
 * @param changeLists the change index, oldest first
 */
record EngineMetadata(long sequence, long maxTimestamp, long unindexedPosition, List<ChangeList> changeLists) {
    static final EngineMetadata EMPTY = new EngineMetadata(0, Long.MIN_VALUE, Long.MIN_VALUE, List.of());

    /** Every write stores all lists, so from half of this number a write extends the last list. */
    private static final int MAX_LIST_COUNT = 4096;

    /** Describes the {@link ChangeBlocks} that list the rows of consecutive writes, of which the first has number {@code sequence}. */
    record ChangeList(long sequence, int blockCount, int rowCount, long byteCount, long maxPosition) {
        private static final int ENCODED_BYTES = 32;
    }

    static EngineMetadata readMetadata(Database database) throws IOException {
        byte[] encoded = database.readValue(EngineKeys.getMetadataKey(), null);
        return encoded == null ? EMPTY : decodeMetadata(encoded);
    }

    /** Replaces metadata that a damaged block held. It reads every row, and starts an empty change index. */
    static EngineMetadata recomputeMetadata(Database database, long sequence) throws IOException {
        return database.iterateKeys(EngineKeys.Range.ROWS.getEndKey(), iterator -> {
            byte[] header = new byte[RowCodec.HEADER_BYTES];
            long maxTimestamp = Long.MIN_VALUE;
            long maxPosition = Long.MIN_VALUE;
            for (iterator.seek(EngineKeys.Range.ROWS.getSeekKey(0)); iterator.isValid(); iterator.next()) {
                iterator.value(header);
                maxTimestamp = Math.max(maxTimestamp, RowCodec.readTimestamp(MemorySegment.ofArray(header), 0));
                maxPosition = Math.max(maxPosition, RowCodec.readPosition(MemorySegment.ofArray(header), 0));
            }
            return new EngineMetadata(sequence, maxTimestamp, maxPosition, List.of());
        });
    }

    /** Adds these metadata as the last entry of {@code table}, and returns them. */
    EngineMetadata writeTo(TableWriter table) throws RocksDBException {
        table.putEntry(EngineKeys.getMetadataKey(), encodeMetadata());
        return this;
    }

    /** Returns the state after a write that adds no row. */
    EngineMetadata applyRemoval() {
        return new EngineMetadata(sequence + 1, maxTimestamp, unindexedPosition, changeLists);
    }

    /** Returns the state after the ingestion of {@code file}, whose rows the change index does not list. */
    EngineMetadata applyIngestion(RangeFile file) {
        return new EngineMetadata(
                sequence + 1,
                Math.max(maxTimestamp, file.maxTimestamp()),
                Math.max(unindexedPosition, file.maxPosition()),
                changeLists);
    }

    private static EngineMetadata decodeMetadata(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        long sequence = input.getLong();
        long maxTimestamp = input.getLong();
        long unindexedPosition = input.getLong();
        var lists = new ArrayList<ChangeList>();
        while (input.hasRemaining()) {
            lists.add(
                    new ChangeList(input.getLong(), input.getInt(), input.getInt(), input.getLong(), input.getLong()));
        }
        return new EngineMetadata(sequence, maxTimestamp, unindexedPosition, List.copyOf(lists));
    }

    private byte[] encodeMetadata() {
        ByteBuffer output = ByteBuffer.allocate(3 * Long.BYTES + changeLists.size() * ChangeList.ENCODED_BYTES)
                .putLong(sequence)
                .putLong(maxTimestamp)
                .putLong(unindexedPosition);
        for (ChangeList list : changeLists) {
            output.putLong(list.sequence()).putInt(list.blockCount()).putInt(list.rowCount());
            output.putLong(list.byteCount()).putLong(list.maxPosition());
        }
        return output.array();
    }

    /** Returns the oldest lists: those that end at or below {@code trimPosition}, or that exceed the limits. */
    List<ChangeList> selectExpiredLists(long trimPosition, long maxBytes) {
        long byteCount = changeLists.stream().mapToLong(ChangeList::byteCount).sum();
        int expiredCount = 0;
        for (ChangeList list : changeLists) {
            if (list.maxPosition() > trimPosition
                    && byteCount <= maxBytes
                    && changeLists.size() - expiredCount < MAX_LIST_COUNT) {
                break;
            }
            byteCount -= list.byteCount();
            expiredCount++;
        }
        return changeLists.subList(0, expiredCount);
    }

    /** Returns the list that the next write extends. It is a new one, unless there are many and the last has less than its share of {@code maxBytes}. */
    ChangeList selectOpenList(List<ChangeList> expiredLists, long maxBytes) {
        boolean extendsLastList = changeLists.size() - expiredLists.size() >= MAX_LIST_COUNT / 2
                && changeLists.getLast().byteCount() < Math.min(Integer.MAX_VALUE, maxBytes / (MAX_LIST_COUNT / 2));
        return extendsLastList ? changeLists.getLast() : new ChangeList(sequence + 1, 0, 0, 0, Long.MIN_VALUE);
    }

    /** Returns the state after a write that has extended the result of {@link #selectOpenList} to {@code added}. */
    EngineMetadata applyWrite(ChangeList added, long addedTimestamp, List<ChangeList> expiredLists) {
        var lists = new ArrayList<>(changeLists.subList(expiredLists.size(), changeLists.size()));
        if (!lists.isEmpty() && lists.getLast().sequence() == added.sequence()) {
            lists.removeLast();
        }
        lists.add(added);
        return new EngineMetadata(
                sequence + 1,
                Math.max(maxTimestamp, addedTimestamp),
                expiredLists.stream().mapToLong(ChangeList::maxPosition).reduce(unindexedPosition, Math::max),
                List.copyOf(lists));
    }
}
