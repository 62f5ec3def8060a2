package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a valid table of the intact blocks of a damaged one. The blocks keep their positions and sequence numbers, and
 * the file its size, so the result replaces the original with no change to RocksDB's manifest.
 *
 * <p>A file with another {@link TableId} or key range than the manifest has is another table, and none of its blocks is
 * used. A file whose id is unreadable may be one, so its blocks are kept, but its whole key range counts as lost.
 */
public final class TableSalvage {
    private static final int COPY_BYTES = 1 << 20;
    private static final int SECTOR_BYTES = 4096;

    /** What the manifest says of a table. The keys are inclusive. {@code id} is null if the manifest is unreadable. */
    public record Description(
            @Nullable TableId id,
            long fileBytes,
            byte[] firstKey,
            byte[] lastKey,
            long minSequence,
            long maxSequence) {}

    /** The keys from {@code firstKey} to {@code lastKey}, inclusive, of which the table may have lost entries. */
    public record LostKeys(byte[] firstKey, byte[] lastKey) {}

    /** What a salvage has found. {@code label} is the value of {@link TableFormat#LABEL_PROPERTY}, or empty unless the file is the described table. */
    public record Result(List<LostKeys> lostKeys, String label) {}

    private final Description description;
    private final Path remainsFile;
    private final List<BlockSummary> blocks = new ArrayList<>();
    private final List<LostKeys> lostKeys = new ArrayList<>();
    private String label = "";

    private TableSalvage(Description description, Path remainsFile) {
        this.description = description;
        this.remainsFile = remainsFile;
    }

    /**
     * Writes the salvage of {@code source}, which may be truncated or missing, durably to {@code target}, and appends
     * the bytes that it could not use to {@code remainsFile}.
     */
    public static Result salvageTable(Path source, Description description, Path target, Path remainsFile)
            throws IOException {
        if (!NativeHashes.areAvailable() || !ZstdBlocks.isAvailable()) {
            throw new IOException(
                    source + " is damaged, and this platform's RocksDB exports no checksum or zstd function");
        }
        var salvage = new TableSalvage(description, remainsFile);
        long fileBytes = Math.max(description.fileBytes(), TableFormat.FOOTER_BYTES);
        Files.deleteIfExists(target);
        try (FileChannel channel = FileChannel.open(
                        target, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Arena arena = Arena.ofConfined()) {
            long copiedBytes = Files.exists(source) ? copyReadableSectors(source, channel, fileBytes) : 0;
            MemorySegment copy = channel.map(FileChannel.MapMode.READ_WRITE, 0, fileBytes, arena);
            var tail = TableTail.readTail(copy);
            // The tail of a table with another size is not at the end of the copy.
            TableId sourceId =
                    tail.getId() == null && source.toFile().length() != fileBytes ? readId(source) : tail.getId();
            salvage.rewriteTail(channel, copy, copiedBytes, tail, sourceId);
            channel.force(true);
        }
        return new Result(salvage.lostKeys, salvage.label);
    }

    /**
     * Returns whether {@code table} has {@code expectedId}. That checks the one block of
     * which RocksDB exempts a field, the sequence number of an ingested table, from the checksum.
     */
    public static boolean hasExpectedProperties(Path table, @Nullable TableId expectedId) throws IOException {
        try (FileChannel channel = FileChannel.open(table);
                Arena arena = Arena.ofConfined()) {
            MemorySegment file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            TableId id = TableTail.readTail(file).getId();
            return id != null && (expectedId == null || id.equals(expectedId));
        }
    }

    private static @Nullable TableId readId(Path table) throws IOException {
        if (table.toFile().length() < TableFormat.FOOTER_BYTES) {
            return null;
        }
        try (FileChannel channel = FileChannel.open(table);
                Arena arena = Arena.ofConfined()) {
            return TableTail.readTail(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena))
                    .getId();
        }
    }

    private void rewriteTail(
            FileChannel channel, MemorySegment file, long copiedBytes, TableTail tail, @Nullable TableId sourceId)
            throws IOException {
        try (ZstdDictionary dictionary = ZstdDictionary.createDictionary(MemorySegment.ofArray(tail.getDictionary()))) {
            collectBlocks(file.asSlice(0, copiedBytes), tail, dictionary);
        }
        if (sourceId != null && sourceId.equals(description.id())) {
            label = tail.getLabel();
            writeTail(channel, file, tail);
            return;
        }
        lostKeys.add(new LostKeys(description.firstKey(), description.lastKey()));
        if (description.id() == null || (sourceId == null && areBlocksInKeyRange())) {
            writeTail(channel, file, tail);
            // The blocks of the described table leave room for a tail.
            if (description.id() == null || channel.size() == file.byteSize()) {
                return;
            }
        }
        saveRemains(file.asSlice(0, copiedBytes));
        channel.truncate(file.byteSize());
        // A later salvage would otherwise find the other table's blocks, under the expected id.
        file.fill((byte) 0).force();
        new TailWriter(List.of(), ChecksumContext.NONE, new byte[0], description.id())
                .writeTail(channel, file.byteSize(), new byte[0], 0, false);
    }

    private boolean areBlocksInKeyRange() {
        return blocks.isEmpty()
                || (Arrays.compareUnsigned(blocks.getFirst().getFirstUserKey(), description.firstKey()) >= 0
                        && Arrays.compareUnsigned(blocks.getLast().getLastUserKey(), description.lastKey()) <= 0);
    }

    private void writeTail(FileChannel channel, MemorySegment file, TableTail tail) throws IOException {
        // A range deletion has a sequence number of its own, so a table of rows with only one number has none.
        boolean hasOneSequence = description.minSequence() == description.maxSequence() && !blocks.isEmpty();
        BlockSummary rangeDeletions = tail.readRangeDeletions();
        if (rangeDeletions == null && tail.getRangeDeletionCount() != 0 && !hasOneSequence) {
            lostKeys.add(new LostKeys(description.firstKey(), description.lastKey()));
        }
        byte[] encodedDeletions = rangeDeletions == null
                ? new byte[0]
                : file.asSlice(
                                rangeDeletions.handle().position(),
                                rangeDeletions.handle().size())
                        .toArray(JAVA_BYTE);
        new TailWriter(blocks, tail.getContext(), tail.getDictionary(), description.id())
                .writeTail(
                        channel,
                        file.byteSize(),
                        encodedDeletions,
                        rangeDeletions == null ? 0 : rangeDeletions.entryCount(),
                        hasOneSequence && blocks.stream().noneMatch(BlockSummary::hasSequenceNumbers));
    }

    /**
     * Only the index tells where to continue after a damaged block. A search could mistake a part of a user's value
     * for a block.
     */
    private void collectBlocks(MemorySegment file, TableTail tail, ZstdDictionary dictionary) throws IOException {
        long intactEnd = 0;
        for (Long position = 0L; position != null && position != tail.getDataBytes(); ) {
            BlockSummary block = BlockSummary.parseBlock(file, tail.getContext(), position, dictionary);
            if (block == null) {
                position = tail.findNextBlockPosition(position);
                continue;
            }
            if (position > intactEnd) {
                recordGap(file, tail, intactEnd, position, block.getFirstUserKey());
            }
            blocks.add(block);
            intactEnd = block.handle().getEnd();
            position = intactEnd;
        }
        if (intactEnd != tail.getDataBytes()) {
            recordGap(
                    file,
                    tail,
                    intactEnd,
                    tail.getDataBytes() == TableTail.UNKNOWN ? file.byteSize() : tail.getDataBytes(),
                    description.lastKey());
        }
    }

    private void recordGap(MemorySegment file, TableTail tail, long start, long end, byte[] nextKey)
            throws IOException {
        byte[] previousKey =
                blocks.isEmpty() ? description.firstKey() : blocks.getLast().getLastUserKey();
        // The separators keep the ranges of adjacent blocks disjoint, so that two replicas can supply each other.
        lostKeys.add(new LostKeys(
                tail.findSeparator(start, previousKey),
                Collections.min(List.of(tail.findSeparator(end, nextKey), nextKey), Arrays::compareUnsigned)));
        saveRemains(file.asSlice(start, Math.clamp(end - start, 0, file.byteSize() - start)));
    }

    private void saveRemains(MemorySegment bytes) throws IOException {
        Files.createDirectories(Objects.requireNonNull(remainsFile.getParent()));
        try (OutputStream remains = Files.newOutputStream(
                remainsFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.SYNC)) {
            for (long position = 0; position < bytes.byteSize(); position += COPY_BYTES) {
                remains.write(bytes.asSlice(position, Math.min(COPY_BYTES, bytes.byteSize() - position))
                        .toArray(JAVA_BYTE));
            }
        }
    }

    /** Leaves zeros in place of each sector that the device cannot read, and returns the length of the copy. */
    private static long copyReadableSectors(Path source, FileChannel target, long maxBytes) throws IOException {
        try (FileChannel input = FileChannel.open(source)) {
            long byteCount = Math.min(input.size(), maxBytes);
            ByteBuffer buffer = ByteBuffer.allocate(COPY_BYTES);
            long failedReadEnd = 0;
            for (long position = 0; position < byteCount; ) {
                int length = (int) Math.min(position < failedReadEnd ? SECTOR_BYTES : COPY_BYTES, byteCount - position);
                if (tryRead(input, buffer.clear().limit(length), position)) {
                    for (buffer.flip(); buffer.hasRemaining(); ) {
                        position += target.write(buffer, position);
                    }
                } else if (position < failedReadEnd) {
                    position += length;
                } else {
                    failedReadEnd = position + length;
                }
            }
            return byteCount;
        }
    }

    private static boolean tryRead(FileChannel input, ByteBuffer buffer, long position) {
        try {
            return input.read(buffer, position) > 0;
        } catch (IOException e) {
            return false;
        }
    }
}
