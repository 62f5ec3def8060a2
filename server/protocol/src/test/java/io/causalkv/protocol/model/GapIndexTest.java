package io.causalkv.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.model.GapTable.OriginGaps;
import io.causalkv.protocol.model.GapTable.OriginRange;
import io.causalkv.protocol.model.GapTable.Range;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares each indexed lookup of a {@link GapTable} with a scan of all ranges, after each of a sequence of random changes. */
class GapIndexTest {
    private static final int ORIGIN_COUNT = 4;
    private static final int SHARD_COUNT = 4;
    private static final int MAX_POSITION = 40;

    /** Shards 2 and 3 were split from shard 0, one after the other. */
    private static final ClusterMap MAP = new ClusterMap(
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(
                    new Shard(0, Shard.NO_PARENT, 0, List.of()),
                    new Shard(1, Shard.NO_PARENT, 0, List.of()),
                    new Shard(2, 0, 0, List.of()),
                    new Shard(3, 2, 0, List.of())),
            List.of());

    private final Random random = new Random(1);

    @Test
    void findsTheDotsInsideOpenRanges() {
        checkRandomTables(table -> {
            Dot dot = createDot();
            boolean expected = table.getOpenRanges(dot.origin()).stream()
                    .anyMatch(range ->
                            range.start() < dot.position() && (dot.isShardDot() || dot.position() < range.end()));

            assertThat(table.containsDot(dot)).as("%s in %s", dot, table).isEqualTo(expected);
        });
    }

    @Test
    void findsTheDotsThatMayDependOnSkippedRanges() {
        checkRandomTables(table -> {
            Dot dot = createDot();
            boolean expected = table.listSkippedRanges(dot.origin()).stream()
                    .map(OriginRange::range)
                    .anyMatch(range ->
                            range.hasTimeRestart() || (range.start() < dot.position() && dot.position() < range.end()));

            assertThat(table.mayDependOnSkippedRange(dot))
                    .as("%s in %s", dot, table)
                    .isEqualTo(expected);
        });
    }

    @Test
    void truncatesAtTheLowestPositionWithoutAPassedUnverifiedLimit() {
        checkRandomTables(table -> {
            Context frontier = createContext();
            for (int minPosition = 0; minPosition < MAX_POSITION; minPosition += 7) {
                long expected = minPosition;
                while (hasPassedUnverifiedLimit(table, frontier, expected)) {
                    expected++;
                }

                assertThat(table.getUnverifiedLimits().truncateFrontier(frontier, minPosition))
                        .as("%s at %d in %s", frontier, minPosition, table)
                        .isEqualTo(frontier.truncateAt(expected));
            }
        });
    }

    @Test
    void findsTheContextsThatHavePassedAnOpenRange() {
        checkRandomTables(table -> {
            Context context = createContext();
            boolean expected = streamOpenRanges(table)
                    .anyMatch(entry -> entry.range().hasUnverifiedLimits()
                            && context.getLimit(entry.origin()) >= entry.range().end());

            assertThat(table.getUnverifiedLimits().isPassedBy(context))
                    .as("%s in %s", context, table)
                    .isEqualTo(expected);
        });
    }

    @Test
    void findsTheContextsWithAnUnverifiedLimit() {
        checkRandomTables(table -> {
            Context context = createContext();
            boolean expected = Stream.concat(streamOpenRanges(table), table.getSkippedRanges().stream())
                    .anyMatch(entry -> entry.range().hasUnverifiedLimits()
                            && entry.range().mayCoverLostWrite(context.getLimit(entry.origin())));

            assertThat(table.getUnverifiedLimits().mayContainLimit(context))
                    .as("%s in %s", context, table)
                    .isEqualTo(expected);
        });
    }

    @Test
    void findsTheShardsWithUnverifiedLimitsAndTheirDescendants() {
        checkRandomTables(table -> {
            int shardId = random.nextInt(SHARD_COUNT);
            boolean expected = streamOpenRanges(table)
                    .map(OriginRange::range)
                    .anyMatch(range -> range.hasUnverifiedLimits() && MAP.isDescendant(shardId, range.shardId()));

            assertThat(table.getUnverifiedLimits().affectsShard(MAP, shardId))
                    .as("shard %d in %s", shardId, table)
                    .isEqualTo(expected);
        });
    }

    @Test
    void keepsTheRangesOfAllOriginsInTheOrderOfTheirEnds() {
        Comparator<OriginRange> order =
                Comparator.comparingLong(entry -> entry.range().end());
        checkRandomTables(table -> {
            assertThat(table.getSkippedRanges())
                    .isEqualTo(IntStream.range(0, ORIGIN_COUNT)
                            .boxed()
                            .flatMap(origin -> table.listSkippedRanges(origin).stream())
                            .sorted(order)
                            .toList());
            assertThat(table.getUnverifiedLimits().getOpenRanges())
                    .isEqualTo(streamOpenRanges(table)
                            .filter(entry -> entry.range().hasUnverifiedLimits())
                            .sorted(order)
                            .toList());
        });
    }

    @Test
    void lowersEachLimitToTheHighestOneOutsideTheRangesOfItsOrigin() {
        checkRandomTables(table -> {
            Context frontier = createContext();
            Context lowered = table.getUnverifiedLimits().lowerFrontier(frontier);
            for (int origin = 0; origin <= ORIGIN_COUNT; origin++) {
                long expected = frontier.getLimit(origin);
                while (isLimitLowered(table, origin, expected)) {
                    expected--;
                }

                assertThat(lowered.getLimit(origin))
                        .as("origin %d of %s in %s", origin, frontier, table)
                        .isEqualTo(expected);
            }
        });
    }

    private static boolean isLimitLowered(GapTable table, int origin, long limit) {
        return Stream.concat(
                        table.getOpenRanges(origin).stream(),
                        table.listSkippedRanges(origin).stream().map(OriginRange::range))
                .anyMatch(range -> !range.rolledBack() && range.isUnverified(limit));
    }

    /** Each table has several lookups, so that later ones use what earlier ones have cached. */
    private void checkRandomTables(Consumer<GapTable> check) {
        for (int round = 0; round < 200; round++) {
            GapTable table = GapTable.EMPTY;
            for (int changeIndex = 0; changeIndex < 12; changeIndex++) {
                table = table.uniteWith(List.of(createChange()));
                for (int lookupIndex = 0; lookupIndex < 6; lookupIndex++) {
                    check.accept(table);
                }
            }
        }
    }

    private static boolean hasPassedUnverifiedLimit(GapTable table, Context frontier, long position) {
        return Stream.concat(streamOpenRanges(table), table.getSkippedRanges().stream())
                .anyMatch(entry -> entry.range().isUnverified(position)
                        && frontier.getLimit(entry.origin()) >= entry.range().end());
    }

    private static Stream<OriginRange> streamOpenRanges(GapTable table) {
        return IntStream.range(0, ORIGIN_COUNT)
                .boxed()
                .flatMap(origin -> table.getOpenRanges(origin).stream().map(range -> new OriginRange(origin, range)));
    }

    private OriginGaps createChange() {
        int origin = random.nextInt(ORIGIN_COUNT);
        return switch (random.nextInt(6)) {
            case 0 -> new OriginGaps(origin, random.nextInt(MAX_POSITION), List.of());
            case 1, 2 -> new OriginGaps(origin, 0, List.of(), List.of(createRange(true)));
            default -> new OriginGaps(origin, 0, List.of(createRange(false)));
        };
    }

    private Range createRange(boolean isSkipped) {
        long start = random.nextInt(MAX_POSITION);
        long end = start + 1 + random.nextInt(10);
        return new Range(
                random.nextInt(SHARD_COUNT),
                start,
                random.nextLong(start, end + 1),
                end,
                !isSkipped && random.nextInt(10) == 0,
                random.nextInt(10) == 0 ? start + 1 : 0,
                0,
                isSkipped && random.nextInt(5) == 0,
                isSkipped ? GapTable.Retention.EXACT : GapTable.Retention.EVICTABLE);
    }

    private Dot createDot() {
        return new Dot(random.nextInt(ORIGIN_COUNT + 1), random.nextInt(MAX_POSITION + 12), random.nextInt(-1, 3));
    }

    private Context createContext() {
        List<Cap> caps = Stream.generate(
                        () -> new Cap(random.nextInt(MAX_POSITION), NodeSet.of(random.nextInt(ORIGIN_COUNT))))
                .limit(random.nextInt(3))
                .toList();
        return Context.of(0, random.nextInt(2 * MAX_POSITION), caps);
    }
}
