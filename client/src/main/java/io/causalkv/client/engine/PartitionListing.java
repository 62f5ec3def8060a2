package io.causalkv.client.engine;

import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of partitions in key order. It asks the shard at the start for the rest of its slice of the ring. Only
 * if that has few partitions does it ask all later shards at once, so that a sparse keyspace takes two round trips.
 */
final class PartitionListing extends ShardFanOut<PartitionSlice> {
    /** Bounds the partitions that all later shards together return, of which the page may use few. */
    private static final int MAX_FAN_OUT_PARTITIONS = 4096;

    private static final int MAX_CONCURRENT_SCANS = 256;

    private final String keyspace;
    private final Key start;
    private final long lastLocator;
    private final int limit;
    private final Predicate<Key> isRequired;

    PartitionListing(
            Dispatcher dispatcher,
            SessionState session,
            String keyspace,
            @Nullable Key start,
            int limit,
            Predicate<Key> isRequired,
            Callback<PartitionSlice> callback) {
        super(dispatcher, session, callback);
        this.keyspace = keyspace;
        this.limit = limit;
        this.isRequired = isRequired;
        int firstTag = keyspace.isEmpty() ? 1 : Locator.computeTag(keyspace);
        Key first = Key.ofLocator("", Locator.of(firstTag, Locator.NO_HOME, 0));
        this.start = start == null || start.compareTo(first) < 0 ? first : start;
        lastLocator = Locator.of(
                keyspace.isEmpty() ? Locator.MAX_TAG : firstTag, Locator.MAX_TAG, Locator.PARTITION_HASH_COUNT - 1);
    }

    @Override
    void startRequests(ClusterMap map) {
        long locator = Locator.toPartition(start.getLocator());
        if (locator > lastLocator || map.findShard(locator) == null) {
            listLaterShards(map, start, PartitionSlice.EMPTY);
            return;
        }
        long sliceEnd = map.getLocators(shardId -> true).findRunEnd(locator);
        listShards(map, List.of(Key.ofLocator(keyspace, locator)), start, sliceEnd, limit, first -> {
            Key nextSlice = Key.ofLocator("", sliceEnd + Locator.SORT_HASH_COUNT);
            if (first.next() != null) {
                resolvePartitions(first);
            } else if (2 * first.partitions().size() >= limit) {
                resolvePartitions(new PartitionSlice(first.partitions(), nextSlice));
            } else {
                listLaterShards(map, nextSlice, first);
            }
        });
    }

    private void listLaterShards(ClusterMap map, Key from, PartitionSlice first) {
        Collection<Key> routingKeys = listRoutingKeys(map, keyspace, Locator.toPartition(from.getLocator()))
                .values();
        if (routingKeys.isEmpty()) {
            resolvePartitions(first);
            return;
        }
        int shardLimit = Math.max(1, Math.min(limit, MAX_FAN_OUT_PARTITIONS / routingKeys.size()));
        listShards(
                map,
                routingKeys,
                from,
                lastLocator,
                shardLimit,
                later -> resolvePartitions(PartitionSlice.mergeSlices(List.of(first, later), limit)));
    }

    private void listShards(
            ClusterMap map,
            Collection<Key> routingKeys,
            Key from,
            long toLocator,
            int shardLimit,
            Consumer<PartitionSlice> continuation) {
        var slices = new ArrayList<PartitionSlice>();
        Consumer<ClusterMap> finishStep = current -> {
            if (current.getRings().equals(map.getRings())) {
                continuation.accept(PartitionSlice.mergeSlices(slices, limit));
            } else {
                startRequests(current);
            }
        };
        Callback<Reply> collector = Callback.of(
                reply -> {
                    slices.add(((Reply.Partitions) reply).slice());
                    if (slices.size() == routingKeys.size()) {
                        runWithCurrentMap(finishStep);
                    }
                },
                this::failCall);
        for (Key routingKey : routingKeys) {
            startOperation(new ShardOperation(dispatcher, session, routingKey, collector) {
                @Override
                Request createRequest(long id, boolean lastResort, long nowMicros) {
                    return new Request.ListPartitions(
                            id, key, from, toLocator, shardLimit, getReadContext(), lastResort);
                }

                @Override
                String findLevel5Feature() {
                    return "listing";
                }
            });
        }
    }

    /** Scans the partitions that their replicas have left undetermined, and completes the call with those that have an item. */
    private void resolvePartitions(PartitionSlice slice) {
        var resolver = new Resolver(slice);
        for (int count = 0; count < MAX_CONCURRENT_SCANS && !isFinished(); count++) {
            resolver.scanNextPartition();
        }
    }

    private final class Resolver {
        private final @Nullable Key next;
        private final Queue<Key> undeterminedKeys = new ArrayDeque<>();
        private final List<PartitionSlice.Partition> partitions = new ArrayList<>();
        private int pendingCount;

        Resolver(PartitionSlice slice) {
            next = slice.next();
            for (PartitionSlice.Partition partition : slice.partitions()) {
                if (partition.hasItem()) {
                    partitions.add(partition);
                } else if (isRequired.test(partition.key())) {
                    undeterminedKeys.add(partition.key());
                }
            }
        }

        void scanNextPartition() {
            if (!undeterminedKeys.isEmpty() && !isFinished()) {
                pendingCount++;
                findFirstItem(new KeyRange(undeterminedKeys.remove(), null), 1);
            } else if (pendingCount == 0) {
                partitions.sort(Comparator.comparing(PartitionSlice.Partition::key));
                completeCall(new PartitionSlice(partitions, next));
            }
        }

        /** Only below feature level 6 can a page be empty before the end. The limit then doubles with each page. */
        private void findFirstItem(KeyRange range, int pageLimit) {
            Consumer<ScanPage> onPage = page -> {
                Optional<Key> item = page.items().stream()
                        .map(ReadResult::key)
                        .filter(key -> !PartitionHeader.isReservedKey(key))
                        .findFirst();
                KeyRange remainingRange = page.remainingRange();
                if (item.isEmpty() && remainingRange != null) {
                    findFirstItem(remainingRange, Math.min(2 * pageLimit, Limits.MAX_SCAN_ITEMS));
                    return;
                }
                item.ifPresent(key -> partitions.add(new PartitionSlice.Partition(key, true)));
                pendingCount--;
                scanNextPartition();
            };
            Request.ScanMode mode = FeatureLevels.hasLevel6(dispatcher.getMap())
                    ? Request.ScanMode.FIRST_FIELD
                    : Request.ScanMode.MASKED;
            var scan = new ScanOperation(
                    dispatcher, session, range, pageLimit, mode, Callback.of(onPage, PartitionListing.this::failCall));
            scan.quota = dispatcher.partQuota;
            scan.startOperation();
        }
    }
}
