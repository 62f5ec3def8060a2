package io.causalkv.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.model.GapTable.OriginRange;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OriginIntervalsTest {
    private static final int ORIGIN_COUNT = 4;
    private static final int MAX_POSITION = 30;

    private final Random random = new Random(1);

    @Test
    void agreesWithATestOfEachRange() {
        for (int round = 0; round < 20_000; round++) {
            List<OriginRange> ranges =
                    Stream.generate(this::createRange).limit(random.nextInt(7)).toList();
            var intervals = new OriginIntervals(ranges);
            Context previous = createContext();
            for (int index = 0; index < 5; index++) {
                // A truncated context may share its caps with the previous one, which the intervals have cached.
                Context context =
                        random.nextBoolean() ? createContext() : previous.truncateAt(random.nextInt(MAX_POSITION + 10));
                boolean expected = ranges.stream()
                        .anyMatch(entry -> entry.range().mayCoverLostWrite(context.getLimit(entry.origin())));

                assertThat(intervals.containsLimitOf(context))
                        .as("%s after %s in %s", context, previous, ranges)
                        .isEqualTo(expected);
                previous = context;
            }
        }
    }

    private OriginRange createRange() {
        long maxLimit = random.nextInt(MAX_POSITION);
        long end = maxLimit + 1 + random.nextInt(8);
        return new OriginRange(
                random.nextInt(ORIGIN_COUNT),
                new GapTable.Range(0, maxLimit, maxLimit, end, random.nextInt(10) == 0, 0));
    }

    private Context createContext() {
        List<Cap> caps = Stream.generate(() -> new Cap(
                        random.nextInt(MAX_POSITION),
                        NodeSet.of(random.nextInt(ORIGIN_COUNT), random.nextInt(ORIGIN_COUNT))))
                .limit(random.nextInt(4))
                .toList();
        return Context.of(0, random.nextInt(MAX_POSITION + 10), caps);
    }
}
