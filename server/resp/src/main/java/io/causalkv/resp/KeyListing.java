package io.causalkv.resp;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One SCAN or KEYS command.
 *
 * <p>A cursor is a locator without its unused bits, the sort key hash and the last 3 bits of the partition hash. That leaves 53, which
 * a double holds exactly. Each reply therefore ends at a multiple of 8 partition hashes.
 */
final class KeyListing {
    /** The most keys that KEYS returns. */
    static final int MAX_MATCH_COUNT = 100_000;

    /** The most keys that KEYS compares with its pattern. */
    static final int MAX_EXAMINED_COUNT = 1_000_000;

    private static final int DROPPED_BITS = 9;
    private static final int HASH_BITS = 23;
    private static final int TAG_BITS = 15;

    /** COUNT is only a hint, and a page costs at least one round trip to a replica. */
    private static final int MIN_PAGE_SIZE = 100;

    private static final int KEYS_PAGE_SIZE = 2000;
    private static final int MAX_CONCURRENT_READS = 64;

    private final Execution execution;
    private final ScanOptions options;
    private final String keyspace;
    private final List<RespValue> matches = new ArrayList<>();
    private final boolean isMaskedByReplicas;
    private int examinedCount;

    private KeyListing(Execution execution, ScanOptions options) {
        this.execution = execution;
        this.options = options;
        isMaskedByReplicas = execution.tryRequireMasking();
        keyspace = Objects.requireNonNullElse(RedisKeys.findKeyspace(Glob.findLiteralPrefix(options.pattern())), "");
        if (keyspace.isEmpty()) {
            execution.getPrincipal().checkAnyRight();
        } else {
            execution.checkRight(Key.of(keyspace, ""), Right.READ);
        }
    }

    static void runScan(Execution execution, List<byte[]> arguments) {
        Key start = decodeCursor(arguments.get(1));
        new KeyListing(execution, ScanOptions.parseOptions(arguments.subList(2, arguments.size()), false))
                .scanPage(start);
    }

    static void runKeys(Execution execution, List<byte[]> arguments) {
        new KeyListing(execution, new ScanOptions(arguments.get(1), KEYS_PAGE_SIZE, true, null)).listAllKeys(null);
    }

    /** Continues from {@code start} until the listing has passed a further cursor. */
    private void scanPage(Key start) {
        listPartitions(start, slice -> {
            Key next = slice.next();
            if (next == null) {
                addMatches(slice, () -> finishScan(ScanCursors.NONE));
            } else if (encodeCursor(next) == encodeCursor(start)) {
                addMatches(slice, () -> scanPage(next));
            } else {
                long cursor = encodeCursor(next);
                addMatches(
                        PartitionSlice.createSlice(slice.partitions(), toStartKey(cursor), Integer.MAX_VALUE),
                        () -> finishScan(cursor));
            }
        });
    }

    private void finishScan(long cursor) {
        execution.finishWith(ScanCursors.createReply(cursor, matches));
    }

    private void listAllKeys(@Nullable Key start) {
        listPartitions(
                start,
                slice -> addMatches(slice, () -> {
                    if (matches.size() > MAX_MATCH_COUNT || examinedCount > MAX_EXAMINED_COUNT) {
                        throw Fields.createMalformed("KEYS examines at most " + MAX_EXAMINED_COUNT
                                + " keys and returns at most " + MAX_MATCH_COUNT + "; use SCAN");
                    }
                    if (slice.next() == null) {
                        execution.finishWith(RespValue.ofArray(matches));
                    } else {
                        listAllKeys(slice.next());
                    }
                }));
    }

    private void listPartitions(@Nullable Key start, Consumer<PartitionSlice> step) {
        int limit = Math.max(MIN_PAGE_SIZE, options.count());
        execution.submitStep(() -> execution
                .getEngine()
                .listPartitions(
                        execution.getSession(), keyspace, start, limit, this::matchesKey, execution.handleWith(step)));
    }

    private boolean matchesKey(Key key) {
        return Glob.matchesPattern(options.pattern(), RedisKeys.toRedisKey(key))
                && execution.getPrincipal().hasRight(key.getKeyspace(), Right.READ)
                && RedisKeys.hasRedisKey(key);
    }

    /** Below feature level 6, a hash is read once more, because its header may have expired all of its fields. */
    private void addMatches(PartitionSlice slice, Runnable continuation) {
        var hashKeys = new ArrayList<byte[]>();
        for (PartitionSlice.Partition partition : slice.partitions()) {
            examinedCount++;
            Key key = partition.key();
            if (!matchesKey(key)) {
                continue;
            }
            byte[] redisKey = RedisKeys.toRedisKey(key);
            if (!PartitionHeader.isFieldKey(key)) {
                addMatch(redisKey, "STRING");
            } else if (isMaskedByReplicas) {
                addMatch(redisKey, "HASH");
            } else if (options.matchesType("HASH")) {
                hashKeys.add(redisKey);
            }
        }
        if (hashKeys.isEmpty()) {
            continuation.run();
        } else {
            execution.runInParallel(hashKeys, MAX_CONCURRENT_READS, this::addHashIfPresent, continuation);
        }
    }

    private void addHashIfPresent(byte[] redisKey, Runnable onDone) {
        ScanCommands.readFirstItems(execution, List.of(new byte[0], redisKey), items -> {
            if (!items.isEmpty()) {
                addMatch(redisKey, "HASH");
            }
            onDone.run();
        });
    }

    private void addMatch(byte[] redisKey, String type) {
        if (options.matchesType(type)) {
            var match = new RespValue.Bulk(redisKey);
            execution.reserveMemory(match.getByteCount());
            matches.add(match);
        }
    }

    /** The Java client can write partitions that no Redis key names. */
    private static long encodeCursor(Key key) {
        long locator = key.getLocator();
        // A listing may continue above the last home tag of a keyspace.
        long ring = ((long) Locator.getKeyspaceTag(locator) << TAG_BITS)
                + Math.min(Locator.getHomeTag(locator), 1 << TAG_BITS);
        return ring << HASH_BITS | (locator & 0xFFFF_FFFFL) >>> DROPPED_BITS;
    }

    private static Key decodeCursor(byte[] argument) {
        String digits = Arguments.toName(argument);
        if (!digits.matches("[0-9]{1,16}") || Long.parseLong(digits) >>> (2 * TAG_BITS + HASH_BITS) != 0) {
            throw Fields.createMalformed("invalid cursor");
        }
        return toStartKey(Long.parseLong(digits));
    }

    private static Key toStartKey(long cursor) {
        int ring = (int) (cursor >>> HASH_BITS);
        long hashBits = (cursor & ((1 << HASH_BITS) - 1)) << DROPPED_BITS;
        return Key.ofLocator("", Locator.of(ring >>> TAG_BITS, ring & Locator.MAX_TAG, 0) | hashBits);
    }
}
