package io.causalkv.audit.traffic;

import io.causalkv.audit.history.Item;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Chooses the operations of one session. */
final class SessionWorkload {
    private static final int HOT_PARTITION_COUNT = 6;
    private static final int CHAIN_LENGTH = 3;
    private static final int POLL_COUNT = 14;
    private static final int TOKEN_AGE_COUNT = 13;

    private final Cohort cohort;
    private final int index;
    private final RecordedSession session;
    private final RandomGenerator random;
    private final Supplier<ClusterMap> mapSupplier;
    private final List<Integer> recentKeys = new ArrayList<>();

    SessionWorkload(
            Cohort cohort,
            int index,
            RecordedSession session,
            RandomGenerator random,
            Supplier<ClusterMap> mapSupplier) {
        this.cohort = cohort;
        this.index = index;
        this.session = session;
        this.random = random;
        this.mapSupplier = mapSupplier;
    }

    void runStep() {
        boolean isWriter = index < Cohort.WRITER_COUNT;
        int percentile = random.nextInt(100);
        boolean succeeded = true;
        if (percentile < 30 && isWriter) {
            succeeded = writeKeys(percentile < 25 ? List.of(chooseKey()) : chooseKeys());
        } else if (percentile < 1) {
            succeeded = pollKey(chooseKey());
        } else if (percentile < 50) {
            succeeded = followChain();
        } else if (percentile < 70) {
            succeeded = readKeys(List.of(chooseKey()));
        } else if (percentile < 78) {
            succeeded = readKeys(chooseKeys());
        } else if (percentile < 88) {
            succeeded = session.scanPartition(createPartitionReads(chooseKey()));
        } else if (percentile < 94) {
            moveSession();
        } else if (percentile < 96) {
            importSharedToken(0);
        } else if (isWriter) {
            cohort.sharedTokens.put(Integer.numberOfTrailingZeros(random.nextInt()), session.exportToken());
        } else {
            session.resetSession();
            if (random.nextBoolean()) {
                importSharedToken(random.nextInt(TOKEN_AGE_COUNT));
            }
        }
        if (!succeeded && random.nextBoolean()) {
            moveSession();
        }
    }

    private boolean writeKeys(List<Integer> keys) {
        boolean isDelete = random.nextInt(7) == 0;
        boolean succeeded = session.writeItems(keys.stream()
                .map(key -> Item.createRequest(key, isDelete ? Item.ABSENT : cohort.lastValueId.incrementAndGet()))
                .toList());
        rememberKey(keys.getFirst());
        cohort.chains.put(index, List.copyOf(recentKeys));
        return succeeded;
    }

    private boolean readKeys(List<Integer> keys) {
        rememberKey(keys.getFirst());
        return session.readItems(createReads(keys));
    }

    /** Reads {@code key} often enough for a client's cache to admit it, and then between reads of other keys. */
    private boolean pollKey(int key) {
        return IntStream.range(0, 2 * POLL_COUNT)
                .allMatch(count -> (count < POLL_COUNT || followChain()) && readKeys(List.of(key)));
    }

    /** Reads a writer's latest key and then those that it depends on, or all of them as one snapshot. */
    private boolean followChain() {
        List<Integer> chain = cohort.chains.getOrDefault(random.nextInt(Cohort.WRITER_COUNT), List.of(0));
        return random.nextInt(5) == 0 ? readKeys(chain) : chain.stream().allMatch(key -> readKeys(List.of(key)));
    }

    private void importSharedToken(int ageIndex) {
        Cohort.ExportedToken token = cohort.sharedTokens.get(ageIndex);
        if (token != null) {
            session.importToken(token);
        }
    }

    private void moveSession() {
        ClusterMap map = mapSupplier.get();
        Node node = map.getNodes().get(random.nextInt(map.getNodes().size()));
        String site = map.getSiteOf(node.id()).name();
        if (random.nextInt(3) == 0 || !session.moveToRedisPort(node, site)) {
            session.moveToClient(site);
        }
    }

    private void rememberKey(Integer key) {
        recentKeys.remove((Object) key);
        recentKeys.addFirst(key);
        if (recentKeys.size() > CHAIN_LENGTH) {
            recentKeys.removeLast();
        }
    }

    private int chooseKey() {
        int percentile = random.nextInt(100);
        if (percentile < 25 && !recentKeys.isEmpty()) {
            return recentKeys.get(random.nextInt(recentKeys.size()));
        }
        return random.nextInt(percentile < 65 ? HOT_PARTITION_COUNT * Item.KEYS_PER_PARTITION : Dataset.KEY_COUNT);
    }

    /** Returns the fields of one hash, several strings, or any keys. */
    private List<Integer> chooseKeys() {
        int size = Item.KEYS_PER_PARTITION;
        int firstKey = chooseKey() / size * size;
        IntStream keys = switch (random.nextInt(3)) {
            case 0 -> IntStream.range(firstKey + 1, firstKey + size);
            case 1 -> IntStream.generate(() -> chooseKey() / size * size).limit(4);
            default -> IntStream.generate(this::chooseKey).limit(6);
        };
        return keys.distinct().boxed().toList();
    }

    /** Returns a read of each key in the partition of {@code key}. */
    static List<Item> createPartitionReads(int key) {
        int firstKey = key - key % Item.KEYS_PER_PARTITION;
        return createReads(IntStream.range(firstKey, firstKey + Item.KEYS_PER_PARTITION)
                .boxed()
                .toList());
    }

    static List<Item> createReads(List<Integer> keys) {
        return keys.stream().map(key -> Item.createRequest(key, Item.ABSENT)).toList();
    }
}
