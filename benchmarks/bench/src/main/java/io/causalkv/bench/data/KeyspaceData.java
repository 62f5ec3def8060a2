package io.causalkv.bench.data;

import io.causalkv.bench.workload.Distribution;
import io.causalkv.bench.workload.KeyspaceLoad;
import io.causalkv.core.Key;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys of one keyspace, computed from their numbers so that memory does not grow with the key count. Immutable.
 *
 * <p>A partition has one item, or {@code scanLimit} items if reads scan. Partitions are assigned to homes in rotation,
 * in order of popularity, so all sites have equally popular keys. A keyspace with no locality has no homes.
 */
public final class KeyspaceData {
    private static final int PREFIX_BYTES = 4;
    private static final int PARTITION_DIGITS = 8;
    private static final int ITEM_DIGITS = 4;
    private static final byte[] NO_SORT_KEY = {};
    private static final HexFormat HEX = HexFormat.of();

    private final KeyspaceLoad load;
    private final List<String> homes;
    private final int firstKeyId;
    private final int homeOffset;
    private final int itemCount;
    private final byte[] prefix = new byte[PREFIX_BYTES];

    /** Creates the keys. {@code salt} determines their names, and so their shards, and the home of the most popular. */
    KeyspaceData(KeyspaceLoad load, List<String> homes, int firstKeyId, int salt) {
        this.load = load;
        this.homes = List.copyOf(homes);
        this.firstKeyId = firstKeyId;
        homeOffset = Math.floorMod(salt, homes.size());
        itemCount = Math.max(1, load.scanLimit());
        writeHex(prefix, 0, PREFIX_BYTES, salt);
    }

    public KeyspaceLoad getLoad() {
        return load;
    }

    public int getFirstKeyId() {
        return firstKeyId;
    }

    /** Returns the number of keys, which is the workload's number and its new keys, rounded up to whole partitions. */
    public int getKeyCount() {
        return getPartitionCount() * itemCount;
    }

    public int getPartitionCount() {
        return getPreloadedPartitionCount()
                + (load.distribution() instanceof Distribution.Latest latest
                        ? Math.ceilDiv(latest.newKeyCount(), itemCount)
                        : 0);
    }

    /** Returns the number of partitions that are written before the run. The others follow them. */
    public int getPreloadedPartitionCount() {
        return Math.ceilDiv(load.keyCount(), itemCount);
    }

    /** Returns the number of items in each partition. */
    public int getItemCount() {
        return itemCount;
    }

    public int getHomeCount() {
        return homes.size();
    }

    /** Returns the most popular partition of a home. The others follow at intervals of {@link #getHomeCount}. */
    public int getFirstPartition(int homeIndex) {
        return Math.floorMod(homeIndex - homeOffset, homes.size());
    }

    public int getHomeIndex(int keyId) {
        return ((keyId - firstKeyId) / itemCount + homeOffset) % homes.size();
    }

    public int getKeyId(int partition, int item) {
        return firstKeyId + partition * itemCount + item;
    }

    /** Returns the id of the first item of the partition that contains {@code keyId}. */
    public int getPartitionStart(int keyId) {
        return keyId - (keyId - firstKeyId) % itemCount;
    }

    public Key createKey(int keyId) {
        byte[] partitionKey = Arrays.copyOf(prefix, PREFIX_BYTES + PARTITION_DIGITS);
        writeHex(partitionKey, PREFIX_BYTES, PARTITION_DIGITS, (keyId - firstKeyId) / itemCount);
        byte[] sortKey = NO_SORT_KEY;
        if (load.scanLimit() > 0) {
            sortKey = new byte[ITEM_DIGITS];
            writeHex(sortKey, 0, ITEM_DIGITS, (keyId - firstKeyId) % itemCount);
        }
        return Key.of(load.name(), load.locality() > 0 ? homes.get(getHomeIndex(keyId)) : null, partitionKey, sortKey);
    }

    /** Returns the index of the item with {@code sortKey}, or -1 if no item has that sort key. */
    public int findItem(byte[] sortKey) {
        if (load.scanLimit() == 0) {
            return sortKey.length == 0 ? 0 : -1;
        }
        return sortKey.length == ITEM_DIGITS ? parseHex(sortKey, 0, itemCount) : -1;
    }

    IntStream listKeyIds(int homeIndex, long startStripe, long endStripe, long stripeCount) {
        int firstPartition = getFirstPartition(homeIndex);
        long keyCount = (long) Math.ceilDiv(getPreloadedPartitionCount() - firstPartition, homes.size()) * itemCount;
        return IntStream.range((int) (keyCount * startStripe / stripeCount), (int) (keyCount * endStripe / stripeCount))
                .map(index -> getKeyId(firstPartition + index / itemCount * homes.size(), index % itemCount));
    }

    /** Returns the id of {@code key}, or {@link Dataset#NO_KEY} if it is not one of these keys. */
    int findKeyId(Key key) {
        byte[] partitionKey = key.getPartitionKey();
        if (partitionKey.length != PREFIX_BYTES + PARTITION_DIGITS) {
            return Dataset.NO_KEY;
        }
        int partition = parseHex(partitionKey, PREFIX_BYTES, getPartitionCount());
        int item = findItem(key.getSortKey());
        return partition >= 0
                        && item >= 0
                        && createKey(getKeyId(partition, item)).equals(key)
                ? getKeyId(partition, item)
                : Dataset.NO_KEY;
    }

    private static void writeHex(byte[] target, int offset, int digitCount, int number) {
        for (int index = 0; index < digitCount; index++) {
            target[offset + index] = (byte) HEX.toLowHexDigit(number >>> (4 * (digitCount - 1 - index)));
        }
    }

    /** Returns the number from {@code offset} to the end, or -1 if it is malformed or not below {@code bound}. */
    private static int parseHex(byte[] digits, int offset, int bound) {
        long number = 0;
        for (int index = offset; index < digits.length; index++) {
            if (!HexFormat.isHexDigit(digits[index])) {
                return -1;
            }
            number = number << 4 | HexFormat.fromHexDigit(digits[index]);
        }
        return number < bound ? (int) number : -1;
    }
}
