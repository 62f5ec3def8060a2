package io.causalkv.core;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The identity of an item: keyspace, optional home site, partition key and sort key. Immutable.
 *
 * <p>The encoding is the same on the wire and on disk: the partition's {@link Locator} (8 bytes), the lengths of the
 * keyspace name (1), home name (1) and partition key (2), those three fields, and the sort key. In unsigned byte order,
 * the items of a partition are adjacent and ordered by sort key.
 */
public final class Key implements Comparable<Key> {
    private static final int HEADER_BYTES = 12;
    private static final byte[] EMPTY = {};

    private final byte[] encoded;
    private final long locator;

    private Key(byte[] encoded) {
        this.encoded = encoded;
        int sortOffset = getSortKeyOffset();
        int sortLength = encoded.length - sortOffset;
        int sortHash = sortLength == 0 ? 0 : Locator.hashBytes(encoded, sortOffset, sortLength);
        this.locator = ByteBuffer.wrap(encoded).getLong() | (sortHash & (Locator.SORT_HASH_COUNT - 1));
    }

    /** Returns the key of a partition with one item and no home. */
    public static Key of(String keyspace, String partitionKey) {
        return of(keyspace, null, partitionKey, "");
    }

    /** Encodes the keys as UTF-8, and throws {@link InvalidInputException} if one has an unpaired surrogate. */
    public static Key of(String keyspace, @Nullable String home, String partitionKey, String sortKey) {
        return of(keyspace, home, Utf8.encodeText("partition key", partitionKey), Utf8.encodeText("sort key", sortKey));
    }

    /**
     * Returns a key. The home is part of the identity: one partition key with two homes names two partitions.
     *
     * @throws InvalidInputException if a name is empty or a field is past its limit
     */
    public static Key of(String keyspace, @Nullable String home, byte[] partitionKey, byte[] sortKey) {
        byte[] keyspaceName = encodeName("keyspace", keyspace);
        byte[] homeName = home == null ? EMPTY : encodeName("home", home);
        checkKeySize((long) partitionKey.length + sortKey.length);
        int partitionHash = Locator.hashBytes(partitionKey, 0, partitionKey.length) >>> 6;
        int homeTag = home == null ? Locator.NO_HOME : Locator.computeTag(home);
        return new Key(ByteBuffer.allocate(
                        HEADER_BYTES + keyspaceName.length + homeName.length + partitionKey.length + sortKey.length)
                .putLong(Locator.of(Locator.computeTag(keyspace), homeTag, partitionHash))
                .put((byte) keyspaceName.length)
                .put((byte) homeName.length)
                .putShort((short) partitionKey.length)
                .put(keyspaceName)
                .put(homeName)
                .put(partitionKey)
                .put(sortKey)
                .array());
    }

    /** Wraps an encoded key, which the caller must not modify. Checks the lengths but not the hashes. */
    public static Key fromEncoded(byte[] encoded) {
        if (encoded.length < HEADER_BYTES || encoded[0] < 0 || (encoded[7] & (Locator.SORT_HASH_COUNT - 1)) != 0) {
            throw new InvalidInputException(ErrorCode.INVALID_REQUEST, "key header is malformed");
        }
        int partitionOffset = getPartitionKeyOffset(encoded);
        if (partitionOffset + getPartitionKeyLength(encoded) > encoded.length) {
            throw new InvalidInputException(ErrorCode.INVALID_REQUEST, "key is shorter than its header states");
        }
        checkKeySize(encoded.length - partitionOffset);
        return new Key(encoded);
    }

    /**
     * Returns a key that names no item and has {@code locator}, to route a request that reads many keys. With an empty {@code
     * keyspace}, it precedes all keys of that locator.
     */
    public static Key ofLocator(String keyspace, long locator) {
        byte[] name = keyspace.isEmpty() ? EMPTY : encodeName("keyspace", keyspace);
        return new Key(ByteBuffer.allocate(HEADER_BYTES + name.length)
                .putLong(Locator.toPartition(locator))
                .put((byte) name.length)
                .put(HEADER_BYTES, name)
                .array());
    }

    /** Returns whether the locator matches the fields, which is so for every key that {@code of} returns. */
    public boolean isWellFormed() {
        int keyspaceLength = encoded[8];
        int homeLength = encoded[9];
        if (keyspaceLength < 1
                || keyspaceLength > Limits.MAX_NAME_BYTES
                || homeLength < 0
                || homeLength > Limits.MAX_NAME_BYTES) {
            return false;
        }
        int homeTag = homeLength == 0
                ? Locator.NO_HOME
                : Locator.computeTag(encoded, HEADER_BYTES + keyspaceLength, homeLength);
        int partitionHash =
                Locator.hashBytes(encoded, getPartitionKeyOffset(encoded), getPartitionKeyLength(encoded)) >>> 6;
        return Locator.toPartition(locator) == Locator.of(computeKeyspaceTag(), homeTag, partitionHash);
    }

    /** Returns the tag of the keyspace's name, which the locator of a well-formed key has. */
    public int computeKeyspaceTag() {
        return Locator.computeTag(encoded, HEADER_BYTES, encoded[8] & 0xFF);
    }

    /** Returns the key with {@code sortKey} in the same partition. */
    public Key withSortKey(byte[] sortKey) {
        checkKeySize((long) getPartitionKeyLength(encoded) + sortKey.length);
        int offset = getSortKeyOffset();
        byte[] result = Arrays.copyOf(encoded, offset + sortKey.length);
        System.arraycopy(sortKey, 0, result, offset, sortKey.length);
        return new Key(result);
    }

    /** Returns the key with an empty sort key in the same partition. */
    public Key toPartition() {
        return getSortKeyOffset() == encoded.length ? this : withSortKey(EMPTY);
    }

    /** Returns the lowest key of the partition above this one, or null if there is none. */
    public @Nullable Key findSuccessor() {
        if (encoded.length - getPartitionKeyOffset(encoded) < Limits.MAX_KEY_BYTES) {
            return new Key(Arrays.copyOf(encoded, encoded.length + 1));
        }
        int index = findLastIncrementableIndex(encoded.length);
        return index < getSortKeyOffset() ? null : incrementPrefix(index, index + 1);
    }

    /** Returns a key that names no item, and that lies between this partition and all later ones. */
    public Key createPartitionSuccessor() {
        int index = findLastIncrementableIndex(getSortKeyOffset());
        return index < HEADER_BYTES
                ? ofLocator("", Math.min(locator, Long.MAX_VALUE - Locator.SORT_HASH_COUNT) + Locator.SORT_HASH_COUNT)
                : incrementPrefix(index, getSortKeyOffset());
    }

    public String getKeyspace() {
        return new String(encoded, HEADER_BYTES, encoded[8] & 0xFF, StandardCharsets.UTF_8);
    }

    public @Nullable String getHome() {
        int length = encoded[9] & 0xFF;
        return length == 0
                ? null
                : new String(encoded, HEADER_BYTES + (encoded[8] & 0xFF), length, StandardCharsets.UTF_8);
    }

    public byte[] getPartitionKey() {
        return Arrays.copyOfRange(encoded, getPartitionKeyOffset(encoded), getSortKeyOffset());
    }

    public int getPartitionKeyLength() {
        return getPartitionKeyLength(encoded);
    }

    public byte[] getSortKey() {
        return Arrays.copyOfRange(encoded, getSortKeyOffset(), encoded.length);
    }

    public long getLocator() {
        return locator;
    }

    /** Returns the encoding without copying it. The caller must not modify it. */
    public byte[] getEncoded() {
        return encoded;
    }

    /** Returns the length of the prefix of the encoding that all keys of the partition share. */
    public int getSortKeyOffset() {
        return getPartitionKeyOffset(encoded) + getPartitionKeyLength(encoded);
    }

    public boolean isInSamePartition(Key other) {
        return Arrays.equals(encoded, 0, getSortKeyOffset(), other.encoded, 0, other.getSortKeyOffset());
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(encoded, other.encoded);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key key && locator == key.locator && Arrays.equals(encoded, key.encoded);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoded);
    }

    /** Returns {@code keyspace[@home]/partition[/sort]}, with bytes outside printable ASCII percent-encoded. */
    @Override
    public String toString() {
        var text = new StringBuilder();
        int homeOffset = HEADER_BYTES + (encoded[8] & 0xFF);
        int partitionOffset = getPartitionKeyOffset(encoded);
        appendEscaped(text, HEADER_BYTES, homeOffset);
        if (homeOffset < partitionOffset) {
            appendEscaped(text.append('@'), homeOffset, partitionOffset);
        }
        appendEscaped(text.append('/'), partitionOffset, getSortKeyOffset());
        if (getSortKeyOffset() < encoded.length) {
            appendEscaped(text.append('/'), getSortKeyOffset(), encoded.length);
        }
        return text.toString();
    }

    private int findLastIncrementableIndex(int endIndex) {
        int index = endIndex - 1;
        while (encoded[index] == (byte) 0xFF) {
            index--;
        }
        return index;
    }

    /** Returns the first bytes, with the one at {@code index} incremented, and padded with zeros to {@code length}. */
    private Key incrementPrefix(int index, int length) {
        byte[] result = Arrays.copyOf(Arrays.copyOf(encoded, index + 1), length);
        result[index]++;
        return new Key(result);
    }

    private void appendEscaped(StringBuilder text, int fromIndex, int toIndex) {
        for (int index = fromIndex; index < toIndex; index++) {
            int value = encoded[index] & 0xFF;
            if (value > ' ' && value < 0x7F && value != '%' && value != '/' && value != '@') {
                text.append((char) value);
            } else {
                text.append(String.format(Locale.ROOT, "%%%02X", value));
            }
        }
    }

    private static int getPartitionKeyOffset(byte[] encoded) {
        return HEADER_BYTES + (encoded[8] & 0xFF) + (encoded[9] & 0xFF);
    }

    private static int getPartitionKeyLength(byte[] encoded) {
        return (encoded[10] & 0xFF) << 8 | (encoded[11] & 0xFF);
    }

    private static byte[] encodeName(String field, String name) {
        byte[] bytes = Utf8.encodeText(field, name);
        if (bytes.length == 0 || bytes.length > Limits.MAX_NAME_BYTES) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(
                            Locale.ROOT,
                            "%s name has %d bytes; it must have 1 to %d",
                            field,
                            bytes.length,
                            Limits.MAX_NAME_BYTES));
        }
        return bytes;
    }

    private static void checkKeySize(long byteCount) {
        if (byteCount > Limits.MAX_KEY_BYTES) {
            throw new InvalidInputException(
                    ErrorCode.KEY_TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "partition key and sort key have %d bytes; the limit is %d",
                            byteCount,
                            Limits.MAX_KEY_BYTES));
        }
    }
}
