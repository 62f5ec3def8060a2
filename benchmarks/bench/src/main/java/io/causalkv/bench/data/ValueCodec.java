package io.causalkv.bench.data;

import io.causalkv.bench.workload.ValueSize;
import io.causalkv.core.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Values that can be verified with no table of what was written. A random value is the 8-byte identifier of its
 * write, followed by pseudorandom bytes that are derived from that identifier, the key and the length.
 */
public final class ValueCodec {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    private ValueCodec() {}

    /** Returns the value of write {@code writeId} to key {@code keyId}. Equal arguments give equal values. */
    public static byte[] createValue(ValueSize size, long keyId, long writeId) {
        int length = computeLength(size, computeSeed(keyId, writeId, 0));
        if (size.format() == ValueSize.Format.JSON) {
            return JsonValues.createRecord(length, writeId, computeSeed(keyId, writeId, length));
        }
        byte[] value = new byte[length];
        long seed = computeSeed(keyId, writeId, value.length);
        WORDS.set(value, 0, writeId);
        int wordCount = value.length / Long.BYTES;
        for (int index = 1; index < wordCount; index++) {
            WORDS.set(value, index * Long.BYTES, computeWord(seed, index));
        }
        long tail = computeWord(seed, wordCount);
        for (int offset = wordCount * Long.BYTES; offset < value.length; offset++, tail >>>= Byte.SIZE) {
            value[offset] = (byte) tail;
        }
        return value;
    }

    /** Returns whether every byte of {@code value} is what some write to {@code keyId} produces. */
    public static boolean isIntact(ValueSize size, long keyId, byte[] value) {
        return size.format() == ValueSize.Format.JSON
                ? Arrays.equals(value, createValue(size, keyId, JsonValues.readWriteId(value)))
                : isIntact(keyId, value);
    }

    /** As {@link #isIntact(ValueSize, long, byte[])}, for a random value of any size. */
    public static boolean isIntact(long keyId, byte[] value) {
        if (value.length < ValueSize.MIN_BYTES) {
            return false;
        }
        long seed = computeSeed(keyId, getWriteId(value), value.length);
        int wordCount = value.length / Long.BYTES;
        long difference = 0;
        for (int index = 1; index < wordCount; index++) {
            difference |= (long) WORDS.get(value, index * Long.BYTES) ^ computeWord(seed, index);
        }
        long tail = computeWord(seed, wordCount);
        for (int offset = wordCount * Long.BYTES; offset < value.length; offset++, tail >>>= Byte.SIZE) {
            difference |= value[offset] ^ (byte) tail;
        }
        return difference == 0;
    }

    /** Returns the identifier of the write that produced {@code value}, which must be intact. */
    public static long getWriteId(byte[] value) {
        return (long) WORDS.get(value, 0);
    }

    private static int computeLength(ValueSize size, long hash) {
        if (size.p99Bytes() == size.medianBytes()) {
            return Math.max(ValueSize.MIN_BYTES, size.medianBytes());
        }
        // The Box-Muller transform of the two halves of the hash.
        double radius = Math.sqrt(-2 * Math.log(((hash >>> 32) + 1) * 0x1p-32));
        double normal = radius * Math.cos(Math.TAU * (int) hash * 0x1p-32);
        long length = Math.round(size.medianBytes() * Math.exp(size.computeSigma() * normal));
        return Math.clamp(length, ValueSize.MIN_BYTES, Limits.MAX_VALUE_BYTES);
    }

    private static long computeSeed(long keyId, long writeId, int length) {
        return mixBits(mixBits(mixBits(keyId + GOLDEN_GAMMA) + writeId) + length);
    }

    /** One multiplication per word, because every byte of every reply passes through here. */
    private static long computeWord(long seed, int index) {
        long state = seed + index * GOLDEN_GAMMA;
        state = (state ^ state >>> 32) * 0xD6E8FEB86659FD93L;
        return state ^ state >>> 32;
    }

    /** The SplitMix64 finalizer. */
    private static long mixBits(long bits) {
        long mixed = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
