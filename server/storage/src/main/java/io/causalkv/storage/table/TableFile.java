package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.causalkv.storage.io.AsyncReader;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An open table file in the format that {@link TableFormat} configures, with no range deletion.
 *
 * @param alignment of direct reads
 * @param keySuffixBytes what follows the key in the entries of the index
 * @param filter null in the last level
 */
record TableFile(
        int descriptor,
        int alignment,
        int keySuffixBytes,
        PartitionIndex index,
        @Nullable PartitionIndex filter) {
    private static final int SECTOR_BYTES = 512;

    private static final String FILTER_BLOCK = "partitionedfilter.rocksdb.BuiltinBloomFilter";
    private static final List<String> PROPERTIES_EQUAL_TO_ONE = List.of(
            "rocksdb.index.value.is.delta.encoded",
            "rocksdb.data.block.restart.interval",
            "rocksdb.index.block.restart.interval");
    /** Bounds the allocation for a handle from the footer, which has no checksum. */
    private static final int MAX_METADATA_BYTES = 16 << 20;

    /** The table is damaged, unreadable, in another format, or not the one that the manifest lists. */
    private static final class UnsupportedTableException extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** Reads the metadata of one file. */
    private record Loader(AsyncReader reader, int descriptor, TableId expectedId, long fileBytes) {
        TableFile loadTable() throws UnsupportedTableException {
            MemorySegment footer = readRange(fileBytes - TableFormat.FOOTER_BYTES, TableFormat.FOOTER_BYTES);
            checkSupported(
                    footer.get(JAVA_LONG_UNALIGNED, TableFormat.FOOTER_BYTES - Long.BYTES) == TableFormat.MAGIC_NUMBER
                            && footer.get(JAVA_INT_UNALIGNED, TableFormat.FOOTER_VERSION_OFFSET) == TableFormat.VERSION
                            && footer.get(JAVA_BYTE, 0) == TableFormat.CHECKSUM.getValue());
            var handles = new Block(footer.asSlice(1));
            Map<String, Block> metadata = readBlock(handles.readHandle()).readNamedEntries();
            checkSupported(!metadata.containsKey("rocksdb.range_del"));
            Map<String, Block> properties = readBlock(
                            getEntry(metadata, "rocksdb.properties").readHandle())
                    .readNamedEntries();
            checkSupported(expectedId.equals(TableId.computeId(properties)));
            for (String name : PROPERTIES_EQUAL_TO_ONE) {
                checkSupported(getEntry(properties, name).readVarint() == 1);
            }
            checkSupported(properties.containsKey("rocksdb.index.partitions"));
            int suffixBytes =
                    getEntry(properties, "rocksdb.index.key.is.user.key").readVarint() == 1
                            ? 0
                            : Block.KEY_SUFFIX_BYTES;
            Block filter = metadata.get(FILTER_BLOCK);
            return new TableFile(
                    descriptor,
                    tryRead(SECTOR_BYTES, 1, SECTOR_BYTES) == null ? AsyncReader.MAX_ALIGNMENT : SECTOR_BYTES,
                    suffixBytes,
                    new PartitionIndex(readBlock(handles.readHandle()), suffixBytes),
                    filter == null ? null : new PartitionIndex(readBlock(filter.readHandle()), suffixBytes));
        }

        private Block readBlock(BlockHandle handle) throws UnsupportedTableException {
            checkSupported(handle.size() >= Integer.BYTES && handle.size() <= MAX_METADATA_BYTES);
            MemorySegment block =
                    Block.verifyBlock(readRange(handle.position(), (int) handle.size() + Block.TRAILER_BYTES));
            if (block == null) {
                throw new UnsupportedTableException();
            }
            return new Block(block);
        }

        private MemorySegment readRange(long position, int length) throws UnsupportedTableException {
            MemorySegment copy = MemorySegment.ofArray(new byte[length]);
            for (int offset = 0; offset < length; offset += AsyncReader.MAX_READ_BYTES) {
                MemorySegment part = tryRead(
                        position + offset,
                        Math.min(length - offset, AsyncReader.MAX_READ_BYTES),
                        AsyncReader.MAX_ALIGNMENT);
                if (part == null) {
                    throw new UnsupportedTableException();
                }
                copy.asSlice(offset).copyFrom(part);
            }
            return copy;
        }

        private @Nullable MemorySegment tryRead(long position, int length, int alignment) {
            int readIndex = reader.addRead(descriptor, position, length, alignment);
            reader.executeReads();
            return reader.getResult(readIndex);
        }
    }

    /** Returns null if RocksDB has to read the file. {@code reader} must have no read in progress. */
    static @Nullable TableFile tryOpenTable(AsyncReader reader, Path file, TableId expectedId, long fileBytes) {
        int descriptor = reader.openFile(file);
        if (descriptor == AsyncReader.NO_FILE) {
            return null;
        }
        try {
            return new Loader(reader, descriptor, expectedId, fileBytes).loadTable();
        } catch (UnsupportedTableException | IndexOutOfBoundsException e) {
            reader.closeFile(descriptor);
            return null;
        }
    }

    private static Block getEntry(Map<String, Block> entries, String name) throws UnsupportedTableException {
        Block entry = entries.get(name);
        if (entry == null) {
            throw new UnsupportedTableException();
        }
        return entry;
    }

    private static void checkSupported(boolean condition) throws UnsupportedTableException {
        if (!condition) {
            throw new UnsupportedTableException();
        }
    }
}
