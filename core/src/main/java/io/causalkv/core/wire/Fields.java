package io.causalkv.core.wire;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.TaggedFields;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodings of the fields that wire messages, tokens and log records share.
 *
 * <p>Readers allocate no more than the input's size. On malformed input they throw {@link InvalidInputException}, or
 * {@link IndexOutOfBoundsException} from the buffer; {@link #decodeFully} turns the second into the first.
 */
public final class Fields {
    // Optional fields precede a version, each after its tag. No timestamp that a node accepts starts with such a byte.
    private static final byte EXPIRY_TAG = 0x70;
    private static final byte REVISION_TAG = 0x71;

    private Fields() {}

    /** Runs {@code reader}, which must consume all of {@code input}. */
    public static <T> T decodeFully(ByteBuf input, Function<ByteBuf, T> reader) {
        try {
            T result = reader.apply(input);
            if (input.isReadable()) {
                throw createMalformed(input.readableBytes() + " bytes follow the end of the message");
            }
            return result;
        } catch (InvalidInputException e) {
            throw e;
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw createMalformed("message is truncated or inconsistent: " + e.getMessage());
        }
    }

    /**
     * Returns what {@code writer} writes. The buffer has the class of a connection's: the codecs are compiled for the classes that they
     * have seen, and a further one would deoptimize the request path. See journal/heal.md.
     */
    public static byte[] encodeToBytes(Consumer<ByteBuf> writer) {
        ByteBuf output = ByteBufAllocator.DEFAULT.ioBuffer();
        try {
            writer.accept(output);
            return ByteBufUtil.getBytes(output);
        } finally {
            output.release();
        }
    }

    /** Runs {@link #decodeFully} on a copy of {@code bytes} in such a buffer as that of {@link #encodeToBytes}. */
    public static <T> T decodeFromBytes(byte[] bytes, Function<ByteBuf, T> reader) {
        ByteBuf input = ByteBufAllocator.DEFAULT.ioBuffer(bytes.length);
        try {
            return decodeFully(input.writeBytes(bytes), reader);
        } finally {
            input.release();
        }
    }

    public static InvalidInputException createMalformed(String message) {
        return new InvalidInputException(ErrorCode.INVALID_REQUEST, message);
    }

    /** Writes unsigned LEB128. */
    public static void writeVarLong(ByteBuf output, long value) {
        if ((value & ~0x7FL) == 0) {
            output.writeByte((int) value);
        } else {
            writeLongerVarLong(output, value);
        }
    }

    /** Each call of the buffer checks it, so a value of up to 8 groups is one write. That may zero bytes after the writer index. */
    private static void writeLongerVarLong(ByteBuf output, long value) {
        int index = output.writerIndex();
        if (value >>> 56 == 0 && output.capacity() - index >= Long.BYTES) {
            int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7;
            long groups = (value & 0xFFFFFFFL) | ((value << 4) & 0x0FFFFFFF00000000L);
            groups = (groups & 0x00003FFF00003FFFL) | ((groups << 2) & 0x3FFF00003FFF0000L);
            groups = (groups & 0x007F007F007F007FL) | ((groups << 1) & 0x7F007F007F007F00L);
            output.setLongLE(index, groups | (0x0080808080808080L >>> (Byte.SIZE * (Long.BYTES - byteCount))));
            output.writerIndex(index + byteCount);
            return;
        }
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            output.writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        output.writeByte((int) remaining);
    }

    public static long readVarLong(ByteBuf input) {
        byte first = input.readByte();
        return first >= 0 ? first : readLongerVarLong(input, first & 0x7F);
    }

    /** A method of its own, so that the compiler does not copy this loop into every decoder. */
    private static long readLongerVarLong(ByteBuf input, long firstGroup) {
        long value = firstGroup;
        for (int shift = 7; shift < Long.SIZE; shift += 7) {
            byte next = input.readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw createMalformed("variable-length integer has more than 10 bytes");
    }

    /** Reads an integer from 0 to {@code maxValue}. */
    public static int readVarInt(ByteBuf input, int maxValue) {
        long value = readVarLong(input);
        if (value < 0 || value > maxValue) {
            throw createMalformed(String.format(Locale.ROOT, "integer %d is outside [0, %d]", value, maxValue));
        }
        return (int) value;
    }

    public static int readVarInt(ByteBuf input) {
        return readVarInt(input, Integer.MAX_VALUE);
    }

    public static int readNodeId(ByteBuf input) {
        return readVarInt(input, Limits.MAX_NODE_ID);
    }

    /** Reads the number of elements that follow, each of which has at least one byte. */
    public static int readCount(ByteBuf input) {
        return readVarInt(input, input.readableBytes());
    }

    public static void writeBytes(ByteBuf output, byte[] bytes) {
        writeVarLong(output, bytes.length);
        Frames.reserveBytes(output, bytes.length).writeBytes(bytes);
    }

    public static byte[] readBytes(ByteBuf input) {
        return readArray(input, readCount(input));
    }

    public static void writeNullableBytes(ByteBuf output, byte @Nullable [] bytes) {
        writeVarLong(output, bytes == null ? 0 : bytes.length + 1L);
        if (bytes != null) {
            Frames.reserveBytes(output, bytes.length).writeBytes(bytes);
        }
    }

    public static byte @Nullable [] readNullableBytes(ByteBuf input) {
        int lengthPlusOne = readCount(input);
        return lengthPlusOne == 0 ? null : readArray(input, lengthPlusOne - 1);
    }

    public static void writeString(ByteBuf output, String text) {
        writeBytes(output, text.getBytes(StandardCharsets.UTF_8));
    }

    public static String readString(ByteBuf input) {
        return new String(readBytes(input), StandardCharsets.UTF_8);
    }

    public static <T> void writeList(ByteBuf output, List<T> elements, BiConsumer<ByteBuf, T> writer) {
        writeVarLong(output, elements.size());
        for (T element : elements) {
            writer.accept(output, element);
        }
    }

    public static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> reader) {
        int count = readCount(input);
        if (count == 0) {
            return List.of();
        }
        var elements = new ArrayList<T>(Math.min(count, 1024));
        for (int index = 0; index < count; index++) {
            elements.add(reader.apply(input));
        }
        return elements;
    }

    public static <E extends Enum<E>> E readEnum(ByteBuf input, List<E> constants) {
        return constants.get(readVarInt(input, constants.size() - 1));
    }

    public static void writeKey(ByteBuf output, Key key) {
        writeBytes(output, key.getEncoded());
    }

    public static Key readKey(ByteBuf input) {
        return Key.fromEncoded(readBytes(input));
    }

    /** Writes nothing for {@link Versioned#NO_EXPIRY}. A version must follow. */
    public static void writeExpiry(ByteBuf output, long expiry) {
        if (expiry != Versioned.NO_EXPIRY) {
            output.writeByte(EXPIRY_TAG).writeLong(expiry);
        }
    }

    /** Reads the optional expiry that precedes a version. */
    public static long readExpiry(ByteBuf input) {
        return skipTag(input, EXPIRY_TAG) ? input.readLong() : Versioned.NO_EXPIRY;
    }

    public static void writeVersion(ByteBuf output, Version version) {
        long firstByte = version.timestamp() >>> (Long.SIZE - Byte.SIZE);
        if (version.revision() != 0 || firstByte == EXPIRY_TAG || firstByte == REVISION_TAG) {
            output.writeByte(REVISION_TAG).writeLong(version.revision());
        }
        output.writeLong(version.timestamp()).writeLong(version.id());
    }

    public static Version readVersion(ByteBuf input) {
        long revision = skipTag(input, REVISION_TAG) ? input.readLong() : 0;
        return new Version(input.readLong(), input.readLong(), revision);
    }

    public static void writeTaggedFields(ByteBuf output, TaggedFields fields) {
        writeVarLong(output, fields.valuesByTag().size());
        fields.valuesByTag().forEach((tag, value) -> {
            writeVarLong(output, tag);
            writeVarLong(output, value);
        });
    }

    public static TaggedFields readTaggedFields(ByteBuf input) {
        var valuesByTag = new TreeMap<Integer, Long>();
        for (int remainingCount = readCount(input); remainingCount > 0; remainingCount--) {
            valuesByTag.put(readVarInt(input), readVarLong(input));
        }
        return new TaggedFields(valuesByTag);
    }

    private static boolean skipTag(ByteBuf input, byte tag) {
        if (input.getByte(input.readerIndex()) != tag) {
            return false;
        }
        input.skipBytes(1);
        return true;
    }

    private static byte[] readArray(ByteBuf input, int length) {
        byte[] bytes = new byte[length];
        input.readBytes(bytes);
        return bytes;
    }
}
