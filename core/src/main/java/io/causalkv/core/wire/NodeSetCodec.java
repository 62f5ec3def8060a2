package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.readVarInt;
import static io.causalkv.core.wire.Fields.writeVarLong;

import io.causalkv.core.Invariants;
import io.causalkv.core.Limits;
import io.causalkv.core.context.NodeSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a {@link NodeSet}: the runs of consecutive ids as pairs of length and preceding gap, and then a zero.
 *
 * <p>During an outage every context has the same few sets, with up to hundreds of runs. Both directions therefore use a cache, which all
 * threads share without a lock: its entries are immutable, and a hit is compared in full, so a race or a collision costs only a miss.
 */
final class NodeSetCodec {
    /** A power of two. Each cache is two-way set associative. */
    private static final int SLOT_COUNT = 1024;

    /** Sets with a higher {@link NodeSet#getByteCount} are not cached, which bounds both caches together to about 4 MiB. */
    private static final int MAX_CACHED_BYTES = 2048;

    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    /** {@code words} has the {@code byteCount} bytes of the encoding in little-endian order, and zeros after them. */
    private record Entry(NodeSet nodes, long[] words, int byteCount) {}

    private static final @Nullable Entry[] ENTRIES_BY_SET = new Entry[SLOT_COUNT];
    private static final @Nullable Entry[] ENTRIES_BY_ENCODING = new Entry[SLOT_COUNT];

    private NodeSetCodec() {}

    /** May zero up to 7 bytes after the writer index. */
    static void writeNodeSet(ByteBuf output, NodeSet nodes) {
        Entry entry = nodes.isEmpty() ? null : findEntry(nodes);
        int index = output.writerIndex();
        if (entry == null || output.capacity() - index < entry.words.length * Long.BYTES) {
            writeRuns(output, nodes);
            return;
        }
        for (int wordIndex = 0; wordIndex < entry.words.length; wordIndex++) {
            output.setLongLE(index + wordIndex * Long.BYTES, entry.words[wordIndex]);
        }
        output.writerIndex(index + entry.byteCount);
    }

    static NodeSet readNodeSet(ByteBuf input) {
        int startIndex = input.readerIndex();
        if (input.readByte() == 0) {
            return NodeSet.EMPTY;
        }
        int slot = toSlot(hashEncoding(input, startIndex));
        for (int way = 0; way < 2; way++) {
            Entry entry = ENTRIES_BY_ENCODING[slot + way];
            if (entry != null && matchesEncoding(entry, input, startIndex)) {
                input.readerIndex(startIndex + entry.byteCount);
                return entry.nodes;
            }
        }
        NodeSet nodes = readRuns(input.readerIndex(startIndex));
        Entry entry = findEntry(nodes);
        if (entry != null) {
            insertEntry(ENTRIES_BY_ENCODING, slot, entry);
        }
        return nodes;
    }

    /** Returns the entry of {@code nodes}, which it creates on a miss, or null if the set is too large. */
    private static @Nullable Entry findEntry(NodeSet nodes) {
        int slot = toSlot(nodes.computeHash(0));
        for (int way = 0; way < 2; way++) {
            Entry entry = ENTRIES_BY_SET[slot + way];
            if (entry != null && entry.nodes.equals(nodes)) {
                return entry;
            }
        }
        if (nodes.getByteCount() > MAX_CACHED_BYTES) {
            return null;
        }
        Entry entry = createEntry(nodes);
        insertEntry(ENTRIES_BY_SET, slot, entry);
        return entry;
    }

    private static Entry createEntry(NodeSet nodes) {
        ByteBuf encoding = Unpooled.wrappedBuffer(new byte[nodes.getByteCount() + 2 * Long.BYTES])
                .clear();
        writeRuns(encoding, nodes);
        int byteCount = encoding.writerIndex();
        Invariants.checkInvariant(
                byteCount <= MAX_CACHED_BYTES, "byteCount=%d exceeds MAX_CACHED_BYTES=%d", byteCount, MAX_CACHED_BYTES);
        long[] words = new long[(byteCount + Long.BYTES - 1) / Long.BYTES];
        for (int index = 0; index < words.length; index++) {
            words[index] = getWord(encoding, index * Long.BYTES);
        }
        return new Entry(nodes, words, byteCount);
    }

    private static void insertEntry(@Nullable Entry[] entries, int slot, Entry entry) {
        entries[slot + 1] = entries[slot];
        entries[slot] = entry;
    }

    private static int toSlot(long hash) {
        return (int) (hash >>> Integer.SIZE) & (SLOT_COUNT - 2);
    }

    /** Hashes the bytes up to the terminating zero. Of the other numbers that {@link #writeRuns} writes, only the first gap can be 0. */
    private static long hashEncoding(ByteBuf input, int startIndex) {
        long word = getWord(input, startIndex);
        long firstGapBit = Long.lowestOneBit(~word & HIGH_BITS) << 1;
        long zeroBits = findZeroBytes(word | firstGapBit);
        long hash = 0;
        for (int offset = Long.BYTES; zeroBits == 0 && offset < MAX_CACHED_BYTES; offset += Long.BYTES) {
            hash = mixHash(hash, word);
            word = getWord(input, startIndex + offset);
            zeroBits = findZeroBytes(word);
        }
        return mixHash(mixHash(hash, word & (Long.lowestOneBit(zeroBits) - 1)), 0);
    }

    /** The lowest bit of the result is the high bit of the first zero byte. */
    private static long findZeroBytes(long word) {
        return (word - LOW_BITS) & ~word & HIGH_BITS;
    }

    private static long mixHash(long hash, long word) {
        long product = (hash ^ word) * 0x9E3779B97F4A7C15L;
        return product ^ product >>> Integer.SIZE;
    }

    /** No encoding is a prefix of another, so {@link #readRuns} would return the set of an entry that matches. */
    private static boolean matchesEncoding(Entry entry, ByteBuf input, int startIndex) {
        if (entry.byteCount > input.writerIndex() - startIndex) {
            return false;
        }
        int lastIndex = entry.words.length - 1;
        for (int index = 0; index < lastIndex; index++) {
            if (input.getLongLE(startIndex + index * Long.BYTES) != entry.words[index]) {
                return false;
            }
        }
        int paddingBitCount = Byte.SIZE * (entry.words.length * Long.BYTES - entry.byteCount);
        return (getWord(input, startIndex + lastIndex * Long.BYTES) & (-1L >>> paddingBitCount))
                == entry.words[lastIndex];
    }

    /** Returns 8 bytes in little-endian order. Those from the writer index on are 0. */
    private static long getWord(ByteBuf input, int index) {
        int byteCount = input.writerIndex() - index;
        if (byteCount >= Long.BYTES) {
            return input.getLongLE(index);
        }
        if (byteCount > 0 && input.writerIndex() >= Long.BYTES) {
            // A request often ends with its context, and each call of the buffer checks it.
            return input.getLongLE(input.writerIndex() - Long.BYTES) >>> (Byte.SIZE * (Long.BYTES - byteCount));
        }
        long word = 0;
        for (int offset = 0; offset < byteCount; offset++) {
            word |= (long) input.getUnsignedByte(index + offset) << (Byte.SIZE * offset);
        }
        return word;
    }

    static void writeRuns(ByteBuf output, NodeSet nodes) {
        int end = 0;
        for (int start = nodes.findNext(0, true); start >= 0; start = nodes.findNext(end, true)) {
            int gap = start - end;
            end = nodes.findNext(start, false);
            writeVarLong(output, end - start);
            writeVarLong(output, gap);
        }
        output.writeByte(0);
    }

    static NodeSet readRuns(ByteBuf input) {
        var bits = new BitSet();
        int length = readVarInt(input, Limits.MAX_NODE_ID + 1);
        for (int end = 0; length > 0; length = readVarInt(input, Limits.MAX_NODE_ID + 1 - end)) {
            int start = end + readVarInt(input, Limits.MAX_NODE_ID + 1 - end - length);
            end = start + length;
            bits.set(start, end);
        }
        return NodeSet.copyOf(bits);
    }
}
