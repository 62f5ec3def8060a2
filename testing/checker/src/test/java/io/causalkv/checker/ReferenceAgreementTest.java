package io.causalkv.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.checker.Operation.Item;
import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.RowType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ReferenceAgreementTest {
    @Property(tries = 1500)
    void agreesOnSmallHistories(
            @ForAll long seed,
            @ForAll @IntRange(min = 0, max = 200) int operationCount,
            @ForAll @IntRange(min = 1, max = 40) int sessionCount,
            @ForAll @IntRange(min = 1, max = 12) int keyCount) {
        assertSameCounts(RandomHistory.generateOperations(seed, operationCount, sessionCount, keyCount));
    }

    @Property(tries = 1)
    void agreesOnHistoriesThatNeedSeveralBatches(@ForAll long seed) {
        assertSameCounts(RandomHistory.generateOperations(seed, 9000, 60, 40));
    }

    @Property(tries = 1000)
    void findsCyclesExactlyWhenTheyExist(@ForAll long seed, @ForAll @IntRange(min = 1, max = 20) int sessionCount) {
        List<Operation> operations = RandomHistory.generateOperations(seed, 80, sessionCount, 4);
        var random = new SplittableRandom(seed);
        for (int attempt = 0; attempt < 12; attempt++) {
            int readIndex = random.nextInt(operations.size());
            Operation read = operations.get(readIndex);
            Operation write = operations.get(random.nextInt(operations.size()));
            if (read.getItem().type().isRead() && write.getItem().type().isWrite() && write.outcome() == Outcome.OK) {
                List<Item> items = List.of(RandomHistory.createRead(write.getItem()));
                operations.set(
                        readIndex,
                        new Operation(read.session(), read.startMicros(), read.endMicros(), Outcome.OK, items));
            }
        }
        try (History history = Operation.recordHistory(operations)) {
            assertThat(HistoryChecker.checkHistory(history).violationCounts().containsKey(ViolationType.CAUSAL_CYCLE))
                    .isEqualTo(new ReferenceChecker(operations).hasCycle());
        }
    }

    private static void assertSameCounts(List<Operation> operations) {
        var reference = new ReferenceChecker(operations);
        long avoidableReadCount = IntStream.range(0, operations.size())
                .filter(index -> operations.get(index).getItem().type() == RowType.READ_REFUSED)
                .filter(index -> operations.get(index).items().stream()
                        .noneMatch(item -> reference.isStale(
                                index,
                                getHeldVersion(item.key(), operations.get(index).startMicros()))))
                .count();
        try (History history = Operation.recordHistory(operations)) {
            CheckResult result = HistoryChecker.checkHistory(history, new LaggingReplica());
            long staleCount = reference.countStaleReads();
            long misorderedCount = reference.countMisorderedWrites();
            assertThat(result.violationCounts().getOrDefault(ViolationType.STALE_READ, 0L))
                    .isEqualTo(staleCount);
            assertThat(result.violationCounts().getOrDefault(ViolationType.VERSION_ORDER, 0L))
                    .isEqualTo(misorderedCount);
            assertThat(result.getViolationCount()).isEqualTo(staleCount + misorderedCount);
            assertThat(result.refusals().avoidableReadCount()).isEqualTo(avoidableReadCount);
        }
    }

    private static Item getHeldVersion(int key, long timeMicros) {
        return new Item(RowType.READ_VALUE, key, timeMicros - 25, 0);
    }

    private static final class LaggingReplica implements FaultTimeline {
        @Override
        public boolean isJudged(long startMicros, long endMicros) {
            return true;
        }

        @Override
        public boolean isWritable(int site, int key, long startMicros, long endMicros) {
            return false;
        }

        @Override
        public Holding findNewestReachable(int site, int key, long startMicros, long endMicros) {
            Item held = getHeldVersion(key, startMicros);
            return new Holding.Version(held.timestamp(), held.id());
        }
    }
}
