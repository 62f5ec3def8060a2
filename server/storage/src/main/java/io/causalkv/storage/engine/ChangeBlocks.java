package io.causalkv.storage.engine;

import io.causalkv.core.map.LocatorSet;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.rocksdb.RocksDBException;

/** The keys and positions of the rows of one write, in key order, packed into blocks. */
final class ChangeBlocks {
    private static final int BLOCK_BYTES = 64 << 10;

    private final TableWriter table;
    private final long sequence;
    private final ByteBuffer openBlock = ByteBuffer.allocate(BLOCK_BYTES);
    private int blockCount;
    private int rowCount;
    private long byteCount;
    private long maxPosition;

    private ChangeBlocks(TableWriter table, EngineMetadata.ChangeList list) {
        this.table = table;
        sequence = list.sequence();
        blockCount = list.blockCount();
        rowCount = list.rowCount();
        byteCount = list.byteCount();
        maxPosition = list.maxPosition();
    }

    /** Writes the blocks of {@code rows} to {@code table}, with one on the heap at a time, and returns {@code list} extended by them. */
    static EngineMetadata.ChangeList writeBlocks(
            TableWriter table, EngineMetadata.ChangeList list, Iterable<EncodedRow> rows) throws RocksDBException {
        var blocks = new ChangeBlocks(table, list);
        for (EncodedRow row : rows) {
            blocks.addChange(row.key(), RowCodec.readPosition(row.payload(), 0));
        }
        blocks.closeBlock();
        return new EngineMetadata.ChangeList(
                blocks.sequence, blocks.blockCount, blocks.rowCount, blocks.byteCount, blocks.maxPosition);
    }

    /** Passes each encoded key of {@code block}, with its position, to {@code consumer}. */
    static void readBlock(byte[] block, ObjLongConsumer<byte[]> consumer) {
        for (ByteBuffer input = ByteBuffer.wrap(block); input.hasRemaining(); ) {
            long position = input.getLong();
            byte[] key = new byte[input.getShort()];
            input.get(key);
            consumer.accept(key, position);
        }
    }

    /** Returns a bound on the positions of the rows that were ever written to {@code locators}. */
    static long findMaxPosition(Database database, EngineMetadata metadata, LocatorSet locators) throws IOException {
        long[] bound = {metadata.unindexedPosition()};
        for (EngineMetadata.ChangeList list : metadata.changeLists().reversed()) {
            for (int index = 0; index < list.blockCount() && list.maxPosition() > bound[0]; index++) {
                byte[] block = database.readValue(EngineKeys.getChangeBlockKey(list.sequence(), index), null);
                if (block == null) {
                    bound[0] = list.maxPosition();
                    break;
                }
                readBlock(block, (key, position) -> {
                    if (position > bound[0] && locators.contains(EngineKeys.Range.ROWS.readLocator(key))) {
                        bound[0] = position;
                    }
                });
            }
        }
        return bound[0];
    }

    private void addChange(MemorySegment key, long position) throws RocksDBException {
        int keyLength = (int) key.byteSize();
        if (openBlock.remaining() < Long.BYTES + Short.BYTES + keyLength) {
            closeBlock();
        }
        openBlock.putLong(position).putShort((short) keyLength);
        MemorySegment.copy(key, ValueLayout.JAVA_BYTE, 0, openBlock.array(), openBlock.position(), keyLength);
        openBlock.position(openBlock.position() + keyLength);
        rowCount++;
        maxPosition = Math.max(maxPosition, position);
    }

    private void closeBlock() throws RocksDBException {
        table.putEntry(
                EngineKeys.getChangeBlockKey(sequence, blockCount++),
                Arrays.copyOf(openBlock.array(), openBlock.position()));
        byteCount += openBlock.position();
        openBlock.clear();
    }
}
