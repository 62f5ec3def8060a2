package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.causalkv.storage.io.AsyncReader;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields at the end of a table. In format 5 they have no checksum, and may be garbage. */
public final class TableFooter {
    private static final long MAGIC_NUMBER = 0x88E241B785F4CFF7L;
    private static final int MAGIC_NUMBER_OFFSET = TableFormat.FOOTER_BYTES - Long.BYTES;
    private static final int VERSION_OFFSET = MAGIC_NUMBER_OFFSET - Integer.BYTES;

    // In format 6, these four fields replace the handles.
    private static final int EXTENDED_MAGIC_NUMBER = 0x007A003E;
    private static final int CHECKSUM_OFFSET = 5;
    private static final int BASE_OFFSET = 9;
    private static final int METAINDEX_SIZE_OFFSET = 13;

    private final MemorySegment bytes;
    private final long position;

    /** Parses the last {@link TableFormat#FOOTER_BYTES} of {@code tail}, which ends a file of {@code fileBytes}. */
    TableFooter(MemorySegment tail, long fileBytes) {
        // The zeros that follow the copy end the varints of a footer that is garbage.
        bytes = MemorySegment.ofArray(Arrays.copyOf(
                tail.asSlice(tail.byteSize() - TableFormat.FOOTER_BYTES).toArray(JAVA_BYTE),
                2 * TableFormat.FOOTER_BYTES));
        position = fileBytes - TableFormat.FOOTER_BYTES;
    }

    /** Returns the footer that follows {@code metaindex}. {@code handles} are those of the metaindex and the index. */
    static byte[] encodeFooter(ChecksumContext context, BlockHandle metaindex, byte[] handles) {
        var encoded = new byte[TableFormat.FOOTER_BYTES];
        MemorySegment footer = MemorySegment.ofArray(encoded);
        encoded[0] = TableFormat.CHECKSUM.getValue();
        footer.set(JAVA_INT_UNALIGNED, VERSION_OFFSET, context.getFormatVersion());
        footer.set(JAVA_LONG_UNALIGNED, MAGIC_NUMBER_OFFSET, MAGIC_NUMBER);
        if (context.equals(ChecksumContext.NONE)) {
            System.arraycopy(handles, 0, encoded, 1, handles.length);
        } else {
            footer.set(JAVA_INT_UNALIGNED, 1, EXTENDED_MAGIC_NUMBER);
            footer.set(JAVA_INT_UNALIGNED, BASE_OFFSET, context.base());
            footer.set(JAVA_INT_UNALIGNED, METAINDEX_SIZE_OFFSET, (int) metaindex.size());
            footer.set(JAVA_INT_UNALIGNED, CHECKSUM_OFFSET, context.computeChecksum(footer, metaindex.getEnd()));
        }
        return encoded;
    }

    /**
     * Erases the magic number of {@code table} if a handle in its footer ends beyond the file, so that RocksDB reports
     * the table as damaged. It would otherwise allocate the handle's size, and abort the process if that fails.
     */
    public static void invalidateIfOutOfBounds(Path table, Disk disk) throws IOException {
        long fileBytes = table.toFile().length();
        TableFooter footer = readFooter(table, fileBytes);
        if (footer == null || !footer.exceedsFile()) {
            return;
        }
        disk.performWrite(() -> {
            try (FileChannel channel = FileChannel.open(table, StandardOpenOption.WRITE, StandardOpenOption.DSYNC)) {
                channel.write(ByteBuffer.allocate(1), fileBytes - 1);
            }
        });
    }

    /** Returns whether {@code table}, which may be on any volume, has a footer with which RocksDB must not open it. */
    public static boolean isOutOfBounds(Path table) throws IOException {
        return readCachedFooter(table).exceedsFile();
    }

    /** Returns the format of {@code table}, which must be intact, as a version of {@link TableFormat}. */
    public static int readVersion(Path table) throws IOException {
        return readCachedFooter(table).getVersion();
    }

    /** Returns the table's context, or null if the footer is damaged or of another format. */
    @Nullable
    ChecksumContext findContext() {
        if (!hasMagicNumber() || bytes.get(JAVA_BYTE, 0) != TableFormat.CHECKSUM.getValue()) {
            return null;
        }
        if (getVersion() == TableFormat.LEVEL_5_VERSION) {
            return ChecksumContext.NONE;
        }
        MemorySegment covered =
                MemorySegment.ofArray(bytes.asSlice(0, TableFormat.FOOTER_BYTES).toArray(JAVA_BYTE));
        covered.set(JAVA_INT_UNALIGNED, CHECKSUM_OFFSET, 0);
        ChecksumContext context = getUnverifiedContext();
        return getVersion() == TableFormat.LEVEL_6_VERSION
                        && bytes.get(JAVA_INT_UNALIGNED, CHECKSUM_OFFSET) == context.computeChecksum(covered, position)
                ? context
                : null;
    }

    /** Returns the context that the footer has if it is of format 6, and that field is intact. */
    ChecksumContext getUnverifiedContext() {
        return new ChecksumContext(bytes.get(JAVA_INT_UNALIGNED, BASE_OFFSET));
    }

    BlockHandle getMetaindexHandle(ChecksumContext context) {
        if (context.equals(ChecksumContext.NONE)) {
            return new Block(bytes.asSlice(1)).readHandle();
        }
        long size = Integer.toUnsignedLong(bytes.get(JAVA_INT_UNALIGNED, METAINDEX_SIZE_OFFSET));
        return new BlockHandle(position - Block.TRAILER_BYTES - size, size);
    }

    /** Format 6 has the handle in {@code metaindex}, whose cursor this moves. */
    BlockHandle getIndexHandle(Map<String, Block> metaindex) {
        Block entry = metaindex.get(TableFormat.INDEX_BLOCK);
        if (entry != null) {
            return entry.readHandle();
        }
        var handles = new Block(bytes.asSlice(1));
        handles.readHandle();
        return handles.readHandle();
    }

    private int getVersion() {
        return bytes.get(JAVA_INT_UNALIGNED, VERSION_OFFSET);
    }

    private boolean hasMagicNumber() {
        return bytes.get(JAVA_LONG_UNALIGNED, MAGIC_NUMBER_OFFSET) == MAGIC_NUMBER;
    }

    private boolean exceedsFile() {
        long fileBytes = position + TableFormat.FOOTER_BYTES;
        return hasMagicNumber()
                && getVersion() <= TableFormat.LEVEL_5_VERSION
                && !(getMetaindexHandle(ChecksumContext.NONE).isWithin(fileBytes)
                        && getIndexHandle(Map.of()).isWithin(fileBytes));
    }

    private static TableFooter readCachedFooter(Path table) throws IOException {
        try (FileChannel channel = FileChannel.open(table)) {
            ByteBuffer tail = ByteBuffer.allocate(TableFormat.FOOTER_BYTES);
            channel.read(tail, Math.max(0, channel.size() - TableFormat.FOOTER_BYTES));
            return new TableFooter(MemorySegment.ofArray(tail.array()), channel.size());
        }
    }

    /** Bypasses the page cache, as RocksDB does. Returns null if RocksDB cannot read the footer either. */
    private static @Nullable TableFooter readFooter(Path table, long fileBytes) throws IOException {
        if (fileBytes < TableFormat.FOOTER_BYTES) {
            return null;
        }
        long position = (fileBytes - TableFormat.FOOTER_BYTES) & -AsyncReader.MAX_ALIGNMENT;
        ByteBuffer tail = ByteBuffer.allocate(2 * AsyncReader.MAX_ALIGNMENT);
        try (FileChannel channel = FileChannel.open(table, StandardOpenOption.READ, Disk.DIRECT_IO)) {
            return channel.read(tail, position) == fileBytes - position
                    ? new TableFooter(MemorySegment.ofBuffer(tail.flip()), fileBytes)
                    : null;
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || Disk.isUnreadableSector(e)) {
                return null;
            }
            throw e;
        }
    }
}
