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
import org.jspecify.annotations.Nullable;

/** The fields at the end of a table. Up to {@link TableFormat#VERSION} they have no checksum, and may be garbage. */
public final class TableFooter {
    private static final int MAGIC_NUMBER_OFFSET = TableFormat.FOOTER_BYTES - Long.BYTES;

    final BlockHandle metaindexHandle;
    final BlockHandle indexHandle;
    private final MemorySegment bytes;

    /** Parses the last {@link TableFormat#FOOTER_BYTES} of {@code tail}. */
    TableFooter(MemorySegment tail) {
        // The zeros that follow the copy end the varints of a footer that is garbage.
        bytes = MemorySegment.ofArray(Arrays.copyOf(
                tail.asSlice(tail.byteSize() - TableFormat.FOOTER_BYTES).toArray(JAVA_BYTE),
                2 * TableFormat.FOOTER_BYTES));
        var handles = new Block(bytes.asSlice(1));
        metaindexHandle = handles.readHandle();
        indexHandle = handles.readHandle();
    }

    /**
     * Erases the magic number of {@code table} if a handle in its footer ends beyond the file, so that RocksDB reports
     * the table as damaged. It would otherwise allocate the handle's size, and abort the process if that fails.
     */
    public static void invalidateIfOutOfBounds(Path table, Disk disk) throws IOException {
        long fileBytes = table.toFile().length();
        TableFooter footer = readFooter(table, fileBytes);
        if (footer == null || !footer.exceedsFile(fileBytes)) {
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
        try (FileChannel channel = FileChannel.open(table)) {
            ByteBuffer tail = ByteBuffer.allocate(TableFormat.FOOTER_BYTES);
            channel.read(tail, Math.max(0, channel.size() - TableFormat.FOOTER_BYTES));
            return new TableFooter(MemorySegment.ofArray(tail.array())).exceedsFile(channel.size());
        }
    }

    /** Returns whether the table has a format that only RocksDB reads, whose footer has a checksum. */
    boolean hasLaterVersion() {
        return bytes.get(JAVA_INT_UNALIGNED, TableFormat.FOOTER_VERSION_OFFSET) > TableFormat.VERSION;
    }

    private boolean exceedsFile(long fileBytes) {
        return bytes.get(JAVA_LONG_UNALIGNED, MAGIC_NUMBER_OFFSET) == TableFormat.MAGIC_NUMBER
                && !hasLaterVersion()
                && !(metaindexHandle.isWithin(fileBytes) && indexHandle.isWithin(fileBytes));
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
                    ? new TableFooter(MemorySegment.ofBuffer(tail.flip()))
                    : null;
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || Disk.isUnreadableSector(e)) {
                return null;
            }
            throw e;
        }
    }
}
