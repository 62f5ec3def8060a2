package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The key ranges in RocksDB. A row is stored under its encoded {@link Key}, whose first byte is below 0x80. */
final class EngineKeys {
    /** A range of keys that end with an encoded {@link Key}, and so are ordered by locator. */
    enum Range {
        ROWS(new byte[0], new byte[] {(byte) 0x80}),
        /** A copy of each tombstone, so that purging needs no scan of the rows. */
        TOMBSTONES(new byte[] {(byte) 0xFE}, new byte[] {(byte) 0xFF}),

        /**
         * See {@link StagedRows}. They follow the metadata, so the last key of a damaged block tells whether it had any, and no table spans
         * the rows because of them.
         */
        STAGED_ROWS(new byte[] {(byte) 0xFF}, new byte[] {(byte) 0xFF, (byte) 0x80});

        @SuppressWarnings("ImmutableEnumChecker")
        private final byte[] prefix;

        @SuppressWarnings("ImmutableEnumChecker")
        private final byte[] endKey;

        Range(byte[] prefix, byte[] endKey) {
            this.prefix = prefix;
            this.endKey = endKey;
        }

        byte[] getEndKey() {
            return endKey.clone();
        }

        byte[] addPrefix(byte[] encodedKey) {
            return ByteBuffer.allocate(prefix.length + encodedKey.length)
                    .put(prefix)
                    .put(encodedKey)
                    .array();
        }

        Key decodeKey(byte[] engineKey) {
            return Key.fromEncoded(
                    prefix.length == 0 ? engineKey : Arrays.copyOfRange(engineKey, prefix.length, engineKey.length));
        }

        /** Returns the lowest key whose partition's locator is at least {@code locator}. */
        byte[] getSeekKey(long locator) {
            return addPrefix(ByteBuffer.allocate(Long.BYTES).putLong(locator).array());
        }

        long readLocator(byte[] engineKey) {
            return ByteBuffer.wrap(engineKey).getLong(prefix.length);
        }

        /** Moves {@code iterator} past the keys outside {@code locators}, and returns its key, or null at the end. */
        byte @Nullable [] seekToMember(TableIterator iterator, LocatorSet locators) {
            while (iterator.isValid()) {
                byte[] key = iterator.key();
                long locator = readLocator(key);
                long ceiling = locators.findCeiling(locator);
                if (ceiling == locator) {
                    return key;
                }
                if (ceiling == LocatorSet.NONE) {
                    return null;
                }
                iterator.seek(getSeekKey(ceiling));
            }
            return null;
        }
    }

    /** See {@link ExpiryIndex}. */
    static final byte EXPIRY_PREFIX = (byte) 0xFC;

    private static final byte CHANGE_BLOCK_PREFIX = (byte) 0xFD;
    private static final byte METADATA_PREFIX = (byte) 0xFF;

    private EngineKeys() {}

    static byte[] getChangeBlockKey(long sequence, int blockIndex) {
        return ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES)
                .put(CHANGE_BLOCK_PREFIX)
                .putLong(sequence)
                .putInt(blockIndex)
                .array();
    }

    /** Returns whether the value of {@code engineKey} is a row, the copy of a tombstone, or an entry of the expiry index. */
    static boolean holdsRow(byte[] engineKey) {
        return engineKey[0] != CHANGE_BLOCK_PREFIX && !Arrays.equals(engineKey, getMetadataKey());
    }

    /** Returns the partitions of the rows from {@code firstKey} to {@code lastKey}, inclusive. */
    static LocatorRanges getRowRanges(byte[] firstKey, byte[] lastKey) {
        LocatorRanges ranges = getUnstagedRanges(firstKey, lastKey);
        return isStaged(lastKey)
                ? ranges.uniteWith(getUnstagedRanges(
                        isStaged(firstKey) ? Arrays.copyOfRange(firstKey, 1, firstKey.length) : new byte[0],
                        Arrays.copyOfRange(lastKey, 1, lastKey.length)))
                : ranges;
    }

    /** Returns whether the metadata are among the keys from {@code firstKey} to {@code lastKey}, inclusive. */
    static boolean includesMetadata(byte[] firstKey, byte[] lastKey) {
        return !isStaged(firstKey) && Arrays.compareUnsigned(lastKey, getMetadataKey()) >= 0;
    }

    private static boolean isStaged(byte[] engineKey) {
        return engineKey.length > 1 && engineKey[0] == METADATA_PREFIX;
    }

    private static LocatorRanges getUnstagedRanges(byte[] firstKey, byte[] lastKey) {
        long firstLocator = Range.ROWS.readLocator(Arrays.copyOf(firstKey, Long.BYTES));
        long lastLocator = Range.ROWS.readLocator(Arrays.copyOf(lastKey, Long.BYTES));
        // Every row whose key starts with a prefix of a locator is above that prefix.
        return firstLocator < 0
                ? LocatorRanges.EMPTY
                : LocatorRanges.between(
                        firstLocator,
                        lastLocator < 0 ? Long.MAX_VALUE : lastLocator - (lastKey.length <= Long.BYTES ? 1 : 0));
    }

    static byte[] getMetadataKey() {
        return new byte[] {METADATA_PREFIX};
    }
}
