package io.causalkv.audit.traffic;

import io.causalkv.audit.history.Item;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The keys and values of one cohort. The first key of a partition is a Redis string, and the others are hash fields. */
public record Dataset(int cohort, List<String> homeSites) {
    public static final int PARTITION_COUNT = 256;
    public static final int KEY_COUNT = PARTITION_COUNT * Item.KEYS_PER_PARTITION;

    private static final List<String> KEYSPACES = List.of("listings", "carts", "messages", "orders", "unlisted");
    private static final int LARGE_VALUE_BYTES = 140_000;
    private static final int PUTS_PER_LARGE_VALUE = 2000;

    public Key getKey(int key) {
        int partition = key / Item.KEYS_PER_PARTITION;
        String home = partition % 3 == 0 ? null : homeSites.get((partition / 3 + cohort) % homeSites.size());
        return Key.of(
                KEYSPACES.get(partition % KEYSPACES.size()),
                home,
                String.format(Locale.ROOT, "c%d-p%d", cohort, partition),
                getSortKey(key));
    }

    static boolean isString(int key) {
        return key % Item.KEYS_PER_PARTITION == 0;
    }

    static String getSortKey(int key) {
        return isString(key) ? "" : "f" + key % Item.KEYS_PER_PARTITION;
    }

    String getRedisKey(int key) {
        Key full = getKey(key);
        return full.getKeyspace() + (full.getHome() == null ? "" : "@" + full.getHome()) + "/"
                + new String(full.getPartitionKey(), StandardCharsets.UTF_8);
    }

    /** Returns bytes that are a function of the cohort, {@code key} and {@code valueId}, and begin with the latter. */
    byte[] createValue(int key, long valueId) {
        var random = new SplittableRandom((valueId * KEY_COUNT + key) * 1009 + cohort);
        byte[] value =
                new byte[random.nextInt(PUTS_PER_LARGE_VALUE) == 0 ? LARGE_VALUE_BYTES : random.nextInt(16, 1500)];
        random.nextBytes(value);
        return ByteBuffer.wrap(value).putLong(valueId).array();
    }

    Item createResult(int key, byte @Nullable [] value, @Nullable Version version) {
        long valueId = Item.ABSENT;
        if (value != null) {
            long claimedId = value.length < Long.BYTES
                    ? Item.MALFORMED
                    : ByteBuffer.wrap(value).getLong();
            valueId = Arrays.equals(value, createValue(key, claimedId)) ? claimedId : Item.MALFORMED;
        }
        return new Item(key, valueId, version, Item.Outcome.OK);
    }
}
