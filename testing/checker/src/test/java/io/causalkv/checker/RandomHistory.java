package io.causalkv.checker;

import io.causalkv.checker.Operation.Item;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.RowType;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates acyclic histories whose reads return recent versions regardless of causality, so some are stale. */
final class RandomHistory {
    private final SplittableRandom random;
    private final int keyCount;
    private final int timestampJitter;
    private final List<Operation> operations = new ArrayList<>();
    private final List<List<Item>> versionsByKey;
    private int exportCount;

    private RandomHistory(long seed, int keyCount) {
        random = new SplittableRandom(seed);
        this.keyCount = keyCount;
        timestampJitter = random.nextBoolean() ? 1 : 8;
        versionsByKey =
                Stream.<List<Item>>generate(ArrayList::new).limit(keyCount).toList();
    }

    static List<Operation> generateOperations(long seed, int operationCount, int sessionCount, int keyCount) {
        var generator = new RandomHistory(seed, keyCount);
        generator.preloadEvenKeys();
        for (int time = 1; time <= operationCount; time++) {
            generator.addOperation(generator.random.nextInt(sessionCount), time);
        }
        return generator.operations;
    }

    /** Returns a read of {@code write}. */
    static Item createRead(Item write) {
        RowType type = write.type() == RowType.DELETE ? RowType.READ_TOMBSTONE : RowType.READ_VALUE;
        return new Item(type, write.key(), write.timestamp(), write.id());
    }

    private void preloadEvenKeys() {
        for (int key = 0; key < keyCount; key += 2) {
            var preload = new Item(RowType.PRELOAD, key, 0, 0);
            versionsByKey.get(key).add(preload);
            operations.add(new Operation(0, 0, 0, Outcome.OK, List.of(preload)));
        }
    }

    private void addOperation(int session, int time) {
        int choice = random.nextInt(100);
        Outcome outcome = Outcome.OK;
        List<Item> items;
        if (choice < 35) {
            outcome = choice < 25 ? Outcome.OK : choice < 32 ? Outcome.INDETERMINATE : Outcome.REJECTED;
            items = createWrites(time, outcome);
        } else if (choice < 38) {
            items = List.of(new Item(RowType.EXPORT, 0, 0, exportCount++));
        } else if (choice < 41 && exportCount > 0) {
            items = List.of(new Item(RowType.IMPORT, 0, 0, random.nextInt(exportCount)));
        } else {
            boolean isRefused = choice < 48;
            outcome = isRefused ? Outcome.REJECTED : Outcome.OK;
            items = IntStream.range(0, random.nextInt(5) == 0 ? 3 : 1)
                    .mapToObj(_ -> random.nextInt(keyCount))
                    .map(key -> isRefused ? new Item(RowType.READ_REFUSED, key, 0, 0) : chooseResult(key))
                    .toList();
        }
        // A slow write ends after its readers. Reads end at once, so no later delete can explain an absence.
        int duration = items.getFirst().type().isWrite() ? random.nextInt(30) : 0;
        operations.add(new Operation(session, time, time + duration, outcome, items));
    }

    private List<Item> createWrites(int time, Outcome outcome) {
        long timestamp = (long) time + random.nextInt(timestampJitter);
        long id = random.nextLong();
        List<Item> writes = random.ints(random.nextInt(4) == 0 ? 3 : 1, 0, keyCount)
                .distinct()
                .mapToObj(key -> new Item(random.nextInt(4) == 0 ? RowType.DELETE : RowType.PUT, key, timestamp, id))
                .toList();
        if (outcome != Outcome.REJECTED) {
            writes.forEach(write -> versionsByKey.get(write.key()).add(write));
        }
        return writes;
    }

    private Item chooseResult(int key) {
        List<Item> versions = versionsByKey.get(key);
        int age = random.nextInt(10) == 0 ? random.nextInt(40) : random.nextInt(2);
        if (age >= versions.size() || random.nextInt(20) == 0) {
            return new Item(RowType.READ_ABSENT, key, 0, 0);
        }
        return createRead(versions.get(versions.size() - 1 - age));
    }
}
