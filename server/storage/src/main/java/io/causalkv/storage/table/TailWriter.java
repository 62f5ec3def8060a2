package io.causalkv.storage.table;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes a new index, properties, metaindex and footer for the intact blocks of a table. It writes no filter. */
final class TailWriter {
    /** Above RocksDB's 4 KiB, so that the new index is no larger than the one that it replaces. */
    private static final int PARTITION_BYTES = 16 << 10;

    /** Enough for a table of 4 TiB. */
    private static final int PADDED_POSITION_BYTES = 6;

    private static final int TWO_LEVEL_INDEX = 2;
    private static final int EXTERNAL_FILE_VERSION = 2;

    /** The highest sequence number with the type of a value, which sorts before every entry of its key. */
    private static final long SEEK_SUFFIX = -1L << Byte.SIZE | 1;

    private final ByteBuf output = Unpooled.buffer();
    private final long startPosition;
    private final List<BlockSummary> blocks;
    private final ChecksumContext context;
    private final byte[] dictionary;
    private final @Nullable TableId id;
    private final boolean indexHasUserKeys;

    /** The offsets of the entries of the block that is being written, which starts at {@link #blockOffset}. */
    private final List<Integer> restartOffsets = new ArrayList<>();

    /** The position in the file of the first byte of {@link #output}. */
    private long outputPosition;

    private int blockOffset;
    private int partitionCount;

    /** The entries so far of the index block that is being written, and the last of them. */
    private int indexEntryCount;

    private byte[] lastIndexKey = new byte[0];
    private BlockHandle lastIndexHandle = new BlockHandle(0, 0);

    /** {@code id} is null for a table that no manifest lists. */
    TailWriter(List<BlockSummary> blocks, ChecksumContext context, byte[] dictionary, @Nullable TableId id) {
        this.context = context;
        this.dictionary = dictionary;
        this.blocks = blocks;
        this.id = id;
        startPosition = blocks.isEmpty() ? 0 : blocks.getLast().handle().getEnd();
        indexHasUserKeys = IntStream.range(1, blocks.size())
                .noneMatch(index -> Arrays.equals(
                        blocks.get(index - 1).getLastUserKey(),
                        blocks.get(index).getFirstUserKey()));
    }

    /**
     * Writes the index after the last block, and the rest so that it ends at {@code fileBytes} if there is room. That
     * keeps the blocks adjacent to the footer, where {@link TableTail} searches for them after further damage.
     *
     * @param ingested whether the entries take their sequence number from the manifest
     */
    void writeTail(FileChannel channel, long fileBytes, byte[] rangeDeletions, int rangeDeletionCount, boolean ingested)
            throws IOException {
        resetOutput(startPosition);
        BlockHandle index = writeIndex();
        writeFully(channel, output, outputPosition);
        // The first pass measures the length, which does not depend on the position.
        resetOutput(index.getEnd());
        writeMetadata(index, rangeDeletions, rangeDeletionCount, ingested);
        resetOutput(Math.max(index.getEnd(), fileBytes - output.writerIndex()));
        writeMetadata(index, rangeDeletions, rangeDeletionCount, ingested);
        writeFully(channel, output, outputPosition);
    }

    private void resetOutput(long position) {
        output.clear();
        outputPosition = position;
        blockOffset = 0;
    }

    /** Writes the dictionary, range deletions, properties, metaindex and footer. */
    private void writeMetadata(BlockHandle index, byte[] rangeDeletions, int rangeDeletionCount, boolean ingested) {
        var metaindex = new TreeMap<String, ByteBuf>();
        if (dictionary.length > 0) {
            output.writeBytes(dictionary);
            metaindex.put(TableFormat.DICTIONARY_BLOCK, encodePaddedHandle(writeTrailer()));
        }
        if (rangeDeletionCount > 0) {
            output.writeBytes(rangeDeletions);
            metaindex.put("rocksdb.range_del", encodePaddedHandle(writeTrailer()));
        }
        metaindex.put(
                "rocksdb.properties",
                encodePaddedHandle(writeNamedEntries(createProperties(rangeDeletionCount, ingested))));
        if (!context.equals(ChecksumContext.NONE)) {
            metaindex.put(TableFormat.INDEX_BLOCK, encodeHandle(index));
        }
        BlockHandle metaindexHandle = writeNamedEntries(metaindex);
        output.writeBytes(TableFooter.encodeFooter(
                context,
                metaindexHandle,
                ByteBufUtil.getBytes(encodeHandle(metaindexHandle).writeBytes(encodeHandle(index)))));
    }

    private SortedMap<String, ByteBuf> createProperties(int rangeDeletionCount, boolean ingested) {
        var properties = new TreeMap<String, ByteBuf>(id == null ? Map.of() : id.createProperties());
        properties.put(
                "rocksdb.block.based.table.index.type",
                Unpooled.buffer().writeIntLE(blocks.isEmpty() ? 0 : TWO_LEVEL_INDEX));
        properties.put("rocksdb.compression", Unpooled.copiedBuffer("ZSTD", StandardCharsets.US_ASCII));
        properties.put("rocksdb.data.block.restart.interval", encodeNumber(1));
        properties.put("rocksdb.data.size", encodeNumber(startPosition));
        properties.put("rocksdb.format.version", encodeNumber(context.getFormatVersion()));
        properties.put("rocksdb.index.block.restart.interval", encodeNumber(TableFormat.INDEX_RESTART_INTERVAL));
        properties.put("rocksdb.index.key.is.user.key", encodeNumber(indexHasUserKeys ? 1 : 0));
        properties.put("rocksdb.index.value.is.delta.encoded", encodeNumber(1));
        properties.put("rocksdb.num.data.blocks", encodeNumber(blocks.size()));
        properties.put(
                "rocksdb.num.entries",
                encodeNumber(rangeDeletionCount
                        + blocks.stream().mapToLong(BlockSummary::entryCount).sum()));
        properties.put("rocksdb.num.range-deletions", encodeNumber(rangeDeletionCount));
        // RocksDB divides by the sum of these two, which need only be estimates.
        properties.put("rocksdb.raw.key.size", encodeNumber(1));
        properties.put("rocksdb.raw.value.size", encodeNumber(startPosition));
        if (partitionCount > 0) {
            properties.put("rocksdb.index.partitions", encodeNumber(partitionCount));
        }
        if (ingested) {
            properties.put(
                    "rocksdb.external_sst_file.global_seqno", Unpooled.buffer().writeLongLE(0));
            properties.put(
                    "rocksdb.external_sst_file.version", Unpooled.buffer().writeIntLE(EXTERNAL_FILE_VERSION));
        }
        return properties;
    }

    private BlockHandle writeIndex() {
        var separators = new ArrayList<byte[]>();
        var partitions = new ArrayList<BlockHandle>();
        for (int index = 0; index < blocks.size(); index++) {
            byte[] separator = computeSeparator(index);
            writeIndexEntry(separator, blocks.get(index).handle());
            if (output.writerIndex() - blockOffset >= PARTITION_BYTES || index == blocks.size() - 1) {
                separators.add(separator);
                partitions.add(finishBlock());
            }
        }
        partitionCount = partitions.size();
        for (int index = 0; index < partitionCount; index++) {
            writeIndexEntry(separators.get(index), partitions.get(index));
        }
        return finishBlock();
    }

    /** Returns a short key that is at least the last key of the block, and below the first key of the next. */
    private byte[] computeSeparator(int blockIndex) {
        BlockSummary block = blocks.get(blockIndex);
        byte[] lastKey = block.getLastUserKey();
        byte[] nextKey =
                blockIndex + 1 < blocks.size() ? blocks.get(blockIndex + 1).getFirstUserKey() : lastKey;
        for (int index = Arrays.mismatch(lastKey, nextKey); index >= 0 && index < lastKey.length; index++) {
            byte[] separator = Arrays.copyOf(lastKey, index + 1);
            if (++separator[index] != 0 && Arrays.compareUnsigned(separator, nextKey) < 0) {
                return indexHasUserKeys
                        ? separator
                        : ByteBufUtil.getBytes(
                                Unpooled.buffer().writeBytes(separator).writeLongLE(SEEK_SUFFIX));
            }
        }
        return indexHasUserKeys ? lastKey : block.lastKey();
    }

    private void writeIndexEntry(byte[] key, BlockHandle handle) {
        boolean isRestart = indexEntryCount++ % TableFormat.INDEX_RESTART_INTERVAL == 0;
        if (isRestart) {
            restartOffsets.add(output.writerIndex() - blockOffset);
        }
        // See IndexBlock. The entry that follows a lost block shares nothing, so that it has a position.
        int sharedLength = isRestart || handle.position() != lastIndexHandle.getEnd()
                ? 0
                : Math.max(0, Arrays.mismatch(lastIndexKey, key));
        long sizeDifference = handle.size() - lastIndexHandle.size();
        output.writeBytes(encodeNumber(sharedLength))
                .writeBytes(encodeNumber(key.length - sharedLength))
                .writeBytes(key, sharedLength, key.length - sharedLength)
                .writeBytes(
                        sharedLength == 0
                                ? encodeHandle(handle)
                                : encodeNumber((sizeDifference << 1) ^ (sizeDifference >> (Long.SIZE - 1))));
        lastIndexKey = key;
        lastIndexHandle = handle;
    }

    private BlockHandle writeNamedEntries(SortedMap<String, ByteBuf> entries) {
        entries.forEach((name, value) -> beginEntry(name.length())
                .writeBytes(encodeNumber(value.readableBytes()))
                .writeBytes(name.getBytes(StandardCharsets.US_ASCII))
                .writeBytes(value));
        return finishBlock();
    }

    private ByteBuf beginEntry(int keyLength) {
        restartOffsets.add(output.writerIndex() - blockOffset);
        return output.writeByte(0).writeBytes(encodeNumber(keyLength));
    }

    private BlockHandle finishBlock() {
        if (restartOffsets.isEmpty()) {
            restartOffsets.add(0);
        }
        restartOffsets.forEach(output::writeIntLE);
        output.writeIntLE(restartOffsets.size());
        restartOffsets.clear();
        indexEntryCount = 0;
        return writeTrailer();
    }

    private BlockHandle writeTrailer() {
        int size = output.writerIndex() - blockOffset;
        var handle = new BlockHandle(outputPosition + blockOffset, size);
        output.writeByte(0);
        output.writeIntLE(context.computeChecksum(
                MemorySegment.ofBuffer(output.nioBuffer(blockOffset, size + 1)), handle.position()));
        blockOffset = output.writerIndex();
        return handle;
    }

    private static ByteBuf encodeHandle(BlockHandle handle) {
        return encodeNumber(handle.position()).writeBytes(encodeNumber(handle.size()));
    }

    /** Encodes the position as a varint of {@link #PADDED_POSITION_BYTES}, whatever its value. */
    private static ByteBuf encodePaddedHandle(BlockHandle handle) {
        ByteBuf encoded = Unpooled.buffer();
        for (int index = 0; index < PADDED_POSITION_BYTES; index++) {
            int continuationBit = index + 1 < PADDED_POSITION_BYTES ? 0x80 : 0;
            encoded.writeByte(((int) (handle.position() >>> (7 * index)) & 0x7F) | continuationBit);
        }
        return encoded.writeBytes(encodeNumber(handle.size()));
    }

    private static ByteBuf encodeNumber(long value) {
        ByteBuf encoded = Unpooled.buffer(Long.BYTES);
        Fields.writeVarLong(encoded, value);
        return encoded;
    }

    private static void writeFully(FileChannel channel, ByteBuf bytes, long position) throws IOException {
        while (bytes.isReadable()) {
            bytes.readBytes(channel, position + bytes.readerIndex(), bytes.readableBytes());
        }
    }
}
