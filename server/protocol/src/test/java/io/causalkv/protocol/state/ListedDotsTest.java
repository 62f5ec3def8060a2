package io.causalkv.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.message.PeerMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ListedDotsTest {
    private static final int MAX_POSITION = 30;
    private static final List<Key> KEYS = List.of(
            Key.of("k", null, "p", ""),
            Key.of("k", null, "p", "a"),
            Key.of("k", null, "p", "b"),
            Key.of("k", null, "q", ""));

    private final Random random = new Random(1);

    @Test
    void agreesWithAScanOfAllDots() {
        for (int round = 0; round < 3_000; round++) {
            List<Dot> first = createDots();
            List<Dot> second = createDots();
            Key key = KEYS.get(random.nextInt(KEYS.size()));
            long afterPosition = random.nextInt(MAX_POSITION / 2);
            long lastPosition = afterPosition + random.nextInt(MAX_POSITION);
            Predicate<Dot> filter = dot -> dot.position() % 3 != 0;
            List<Dot> expected = Stream.concat(first.stream(), second.stream())
                    .filter(dot -> Locator.toPartition(dot.locator()) == Locator.toPartition(key.getLocator()))
                    .filter(dot -> afterPosition < dot.position() && dot.position() <= lastPosition)
                    .filter(filter)
                    .toList();
            var visited = new ArrayList<Dot>();
            var latest = new ArrayList<Dot>();

            for (ListedDots.Series series :
                    ListedDots.EMPTY.addDots(first).addDots(second).getSeries(key.getLocator())) {
                series.visitDots(afterPosition, lastPosition, filter, visited::add);
                series.visitLatestDots(afterPosition, lastPosition, filter, latest::add);
            }

            assertThat(visited.stream().sorted().toList())
                    .isEqualTo(expected.stream().sorted().toList());
            // A read uses only the highest missing write that names its key, or that may name it.
            for (Function<Key, Predicate<Dot>> selector : List.<Function<Key, Predicate<Dot>>>of(
                    read -> dot -> dot.namesKey(read),
                    read -> dot -> !dot.namesKey(read),
                    read -> dot -> dot.matchesLocator(read.getLocator()) && dot.mayNameKey(read))) {
                assertThat(findHighest(latest, selector.apply(key)))
                        .isEqualTo(findHighest(expected, selector.apply(key)));
            }
        }
    }

    @Test
    void listsTheSeriesOfAllPartitionsForAWiderMask() {
        List<Dot> dots = KEYS.stream().map(key -> Dot.forWrite(0, 1, key)).toList();

        assertThat(ListedDots.EMPTY.addDots(dots).getSeries(0, 0))
                .map(ListedDots.Series::first)
                .containsExactlyInAnyOrderElementsOf(dots);
    }

    @Test
    void indexesEachDotOfARepeatedListOnce() {
        List<Dot> dots = KEYS.stream().map(key -> Dot.forWrite(0, 1, key)).toList();
        MissedChanges missed = MissedChanges.NONE;

        for (int dotCount : new int[] {2, 2, 4, 3}) {
            missed = missed.addList(
                    new PeerMessage.ChangeList(0, 0, 7, 0, List.of(), dots.subList(0, dotCount), List.of(), null));
        }

        assertThat(missed.getDots().listDots()).containsExactlyInAnyOrderElementsOf(dots);
    }

    @Test
    void visitsOneDotOfAHotKey() {
        Key key = KEYS.getFirst();
        ListedDots dots = ListedDots.EMPTY.addDots(LongStream.rangeClosed(1, 10_000)
                .mapToObj(position -> Dot.forWrite(0, position, key))
                .toList());
        var tested = new ArrayList<Dot>();

        dots.getSeries(key.getLocator()).forEach(series -> series.visitLatestDots(100, 9_000, tested::add, _ -> {}));

        assertThat(tested).containsExactly(Dot.forWrite(0, 9_000, key));
    }

    private static Optional<Dot> findHighest(List<Dot> dots, Predicate<Dot> filter) {
        return dots.stream().filter(filter).max(Comparator.naturalOrder());
    }

    private List<Dot> createDots() {
        return Stream.generate(this::createDot).limit(random.nextInt(30)).toList();
    }

    private Dot createDot() {
        Key key = KEYS.get(random.nextInt(KEYS.size()));
        int origin = random.nextInt(2);
        long position = random.nextInt(MAX_POSITION);
        return switch (random.nextInt(8)) {
            case 0 -> Dot.forBatch(origin, position, key);
            case 1 -> Dot.forWrite(origin, position, key).removeDigest();
            default -> Dot.forWrite(origin, position, key);
        };
    }
}
