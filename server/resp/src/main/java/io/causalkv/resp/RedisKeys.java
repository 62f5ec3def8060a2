package io.causalkv.resp;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.Fields;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps Redis keys to partitions. {@code KEYSPACE[@HOME]/REST} names the partition {@code REST}; any other key is a
 * partition of the keyspace {@value #DEFAULT_KEYSPACE}. No two Redis keys name the same partition.
 *
 * <p>{@code HOME} must be a site, or a name that a later site can have. The others, such as the domain of an e-mail address,
 * never become sites, so the mapping of a key is the same in every map of a cluster.
 */
final class RedisKeys {
    static final String EMPTY_FIELD_MESSAGE =
            "a hash field cannot be empty, because the empty sort key holds the string";

    static final String DEFAULT_KEYSPACE = "redis";
    private static final byte[] EMPTY = {};

    /** A map of the cluster whose node runs on the thread. Any epoch gives the same result. */
    private static final ThreadLocal<@Nullable ClusterMap> MAP = new ThreadLocal<>();

    private RedisKeys() {}

    /** Call it on a node's event loop before the first command. */
    static void bindMap(ClusterMap map) {
        MAP.set(map);
    }

    /** Returns the item that holds a string, which has an empty sort key. */
    static Key toStringKey(byte[] redisKey) {
        return toKey(redisKey, EMPTY);
    }

    static Key toFieldKey(byte[] redisKey, byte[] field) {
        if (field.length == 0) {
            throw Fields.createMalformed(EMPTY_FIELD_MESSAGE);
        }
        return toKey(redisKey, field);
    }

    /** Returns the range of all fields of a hash, or null if its key is so long that no field fits. */
    static @Nullable KeyRange findFieldRange(byte[] redisKey) {
        Key stringKey = toStringKey(redisKey);
        return stringKey.getPartitionKey().length == Limits.MAX_KEY_BYTES
                ? null
                : new KeyRange(stringKey.withSortKey(new byte[] {0}), null);
    }

    /** Returns false if only the Java client can name the partition of {@code key}. */
    static boolean hasRedisKey(Key key) {
        try {
            return toStringKey(toRedisKey(key)).isInSamePartition(key);
        } catch (InvalidInputException _) {
            return false;
        }
    }

    /** Returns the Redis key of the partition of {@code key}. Unless {@link #hasRedisKey} holds, the result names another. */
    static byte[] toRedisKey(Key key) {
        String home = key.getHome();
        if (home == null && key.getKeyspace().equals(DEFAULT_KEYSPACE)) {
            return key.getPartitionKey();
        }
        byte[] prefix = (key.getKeyspace() + (home == null ? "" : "@" + home) + "/").getBytes(StandardCharsets.UTF_8);
        byte[] partitionKey = key.getPartitionKey();
        return ByteBuffer.allocate(prefix.length + partitionKey.length)
                .put(prefix)
                .put(partitionKey)
                .array();
    }

    /** Returns the keyspace of all Redis keys that start with {@code prefix}, or null if they can have several. */
    static @Nullable String findKeyspace(byte[] prefix) {
        int length = 0;
        while (length < prefix.length && (isNameByte(prefix[length]) || prefix[length] == '@')) {
            length++;
        }
        return length == prefix.length
                ? null
                : toStringKey(Arrays.copyOf(prefix, length + 1)).getKeyspace();
    }

    private static boolean isNameByte(byte value) {
        return value >= 0 && (Character.isLetterOrDigit(value) || value == '_' || value == '-' || value == '.');
    }

    private static Key toKey(byte[] redisKey, byte[] sortKey) {
        int keyspaceEnd = findNameEnd(redisKey, 0);
        boolean hasHome = keyspaceEnd > 0 && redisKey[keyspaceEnd] == '@';
        int prefixEnd = hasHome ? findNameEnd(redisKey, keyspaceEnd + 1) : keyspaceEnd;
        if (prefixEnd > 0 && redisKey[prefixEnd] == '/') {
            String keyspace = new String(redisKey, 0, keyspaceEnd, StandardCharsets.ISO_8859_1);
            String home = hasHome
                    ? new String(redisKey, keyspaceEnd + 1, prefixEnd - keyspaceEnd - 1, StandardCharsets.ISO_8859_1)
                    : null;
            if (home == null ? !keyspace.equals(DEFAULT_KEYSPACE) : canBeSite(home)) {
                return Key.of(keyspace, home, Arrays.copyOfRange(redisKey, prefixEnd + 1, redisKey.length), sortKey);
            }
        }
        return Key.of(DEFAULT_KEYSPACE, null, redisKey, sortKey);
    }

    private static boolean canBeSite(String name) {
        if (Site.isAddableName(name)) {
            return true;
        }
        ClusterMap map = MAP.get();
        return map != null && map.findSite(name) != null;
    }

    /** Returns the index of the byte that follows a valid name at {@code start}, or -1 if there is none. */
    private static int findNameEnd(byte[] bytes, int start) {
        for (int index = start; index < bytes.length && index - start <= Limits.MAX_NAME_BYTES; index++) {
            if (!isNameByte(bytes[index])) {
                return index == start ? -1 : index;
            }
        }
        return -1;
    }
}
