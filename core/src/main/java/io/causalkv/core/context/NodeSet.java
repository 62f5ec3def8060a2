package io.causalkv.core.context;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of node ids. */
public final class NodeSet {
    public static final NodeSet EMPTY = new NodeSet(new long[0]);

    /** A bit set with no trailing zero word. */
    private final long[] words;

    private NodeSet(long[] words) {
        int length = words.length;
        while (length > 0 && words[length - 1] == 0) {
            length--;
        }
        this.words = length == words.length ? words : Arrays.copyOf(words, length);
    }

    public static NodeSet of(int... nodeIds) {
        var bits = new BitSet();
        for (int nodeId : nodeIds) {
            bits.set(nodeId);
        }
        return copyOf(bits);
    }

    public static NodeSet copyOf(BitSet bits) {
        return bits.isEmpty() ? EMPTY : new NodeSet(bits.toLongArray());
    }

    public boolean contains(int nodeId) {
        return (getWord(nodeId >>> 6) >>> nodeId & 1) != 0;
    }

    public boolean containsAll(NodeSet other) {
        if (other == this) {
            return true;
        }
        for (int index = 0; index < other.words.length; index++) {
            if ((other.words[index] & ~getWord(index)) != 0) {
                return false;
            }
        }
        return true;
    }

    public boolean intersects(NodeSet other) {
        for (int index = 0; index < other.words.length; index++) {
            if ((other.words[index] & getWord(index)) != 0) {
                return true;
            }
        }
        return false;
    }

    public boolean isEmpty() {
        return words.length == 0;
    }

    public NodeSet uniteWith(NodeSet other) {
        if (containsAll(other)) {
            return this;
        }
        if (isEmpty()) {
            return other;
        }
        long[] result = new long[Math.max(words.length, other.words.length)];
        for (int index = 0; index < result.length; index++) {
            result[index] = getWord(index) | other.getWord(index);
        }
        return new NodeSet(result);
    }

    public NodeSet subtract(NodeSet other) {
        if (!intersects(other)) {
            return this;
        }
        if (other.containsAll(this)) {
            return EMPTY;
        }
        long[] result = new long[words.length];
        for (int index = 0; index < result.length; index++) {
            result[index] = words[index] & ~other.getWord(index);
        }
        return new NodeSet(result);
    }

    public NodeSet intersectWith(NodeSet other) {
        return subtract(subtract(other));
    }

    /** Returns a bound on the size of the set in memory and in its encoding, which has a number for each run's end. */
    public int getByteCount() {
        int byteCount = 0;
        for (long word : words) {
            byteCount += Long.BYTES + 3 * Long.bitCount(word ^ (word << 1));
        }
        return byteCount;
    }

    /** Returns the size of the bit set in memory. */
    public int getBitSetBytes() {
        return words.length * Long.BYTES;
    }

    /** Returns a 64-bit hash of the set and {@code seed}. */
    public long computeHash(long seed) {
        long hash = seed + words.length;
        for (long word : words) {
            hash = (hash ^ word) * 0x9E3779B97F4A7C15L;
            hash = (hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return hash;
    }

    public BitSet toBitSet() {
        return BitSet.valueOf(words);
    }

    public IntStream stream() {
        return toBitSet().stream();
    }

    /** Returns the lowest id at or above {@code fromId} whose membership equals {@code member}, or -1. */
    public int findNext(int fromId, boolean member) {
        for (int index = fromId >>> 6; index <= words.length; index++) {
            long word = member ? getWord(index) : ~getWord(index);
            if (index == fromId >>> 6) {
                word &= -1L << fromId;
            }
            if (word != 0) {
                return index * 64 + Long.numberOfTrailingZeros(word);
            }
        }
        return member ? -1 : fromId;
    }

    int getWordCount() {
        return words.length;
    }

    long getWord(int index) {
        return index < words.length ? words[index] : 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeSet set && Arrays.equals(words, set.words);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(words);
    }

    @Override
    public String toString() {
        return toBitSet().toString();
    }
}
