package io.causalkv.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.model.GapTable.Retention;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GapTableTest {
    @Test
    void closesTheRangesOfARemovedNodeAndKeepsItsSkippedOnes() {
        GapTable.Range range = createRange(20);
        GapTable table = GapTable.EMPTY.uniteWith(List.of(
                new GapTable.OriginGaps(0, 0, List.of(range), List.of(range)),
                new GapTable.OriginGaps(0, Watermarks.SEALED, List.of())));

        assertThat(table.hasOpenRange()).isFalse();
        assertThat(table.getSkippedRanges()).containsExactly(new GapTable.OriginRange(0, range));
    }

    @Test
    void issuesNoLimitInsideASkippedRange() {
        UnverifiedLimits limits =
                GapTable.EMPTY.uniteWith(List.of(createSkipped(0, 20))).getUnverifiedLimits();

        assertThat(limits.truncateFrontier(Context.of(0, 100), 15).getLimit(0)).isEqualTo(20);
        assertThat(limits.lowerFrontier(Context.of(0, 15)).getLimit(0)).isEqualTo(10);
        assertThat(limits.getOpenRanges()).isEmpty();
    }

    @Test
    void givesTheOriginsOfManyGapsSharedCapsBelowThoseGaps() {
        List<GapTable.OriginGaps> gaps = IntStream.range(0, 250)
                .mapToObj(origin -> {
                    long maxLimit = 20_400_000 + 1000L * origin;
                    var range = new GapTable.Range(origin, maxLimit, maxLimit, 31_000_000, false, 1);
                    return new GapTable.OriginGaps(origin, 0, List.of(range));
                })
                .toList();

        Context lowered = GapTable.EMPTY.uniteWith(gaps).getUnverifiedLimits().lowerFrontier(Context.of(0, 30_000_000));

        assertThat(lowered.getCapCount()).isEqualTo(2);
        assertThat(lowered.getLimit(250)).isEqualTo(30_000_000);
        for (GapTable.OriginGaps originGaps : gaps) {
            long maxLimit = originGaps.openRanges().getFirst().maxLimit();
            assertThat(lowered.getLimit(originGaps.origin())).isBetween(maxLimit - 499_999, maxLimit);
        }
    }

    @Test
    void dropsTheOldestEvictableRangeAndDoesNotAddItAgain() {
        List<GapTable.OriginGaps> additions = IntStream.rangeClosed(0, SkippedRangeBounds.MAX_EVICTABLE_RANGE_COUNT)
                .mapToObj(index -> createSkipped(index % 3, 20 + index))
                .toList();
        GapTable table = GapTable.EMPTY.uniteWith(additions);

        assertThat(table.getSkippedRanges()).hasSize(SkippedRangeBounds.MAX_EVICTABLE_RANGE_COUNT);
        assertThat(table.getSkippedRanges().getFirst().range().end()).isEqualTo(21);
        assertThat(additions).allMatch(table::includesGaps);
    }

    @Test
    void mergesTheOldestRangesOfAStreamInAnyOrder() {
        List<GapTable.OriginGaps> additions = IntStream.rangeClosed(1, SkippedRangeBounds.MAX_EXACT_RANGE_COUNT + 3)
                .mapToObj(number -> new GapTable.Range(
                        0, 100L * number, 100L * number + 5, 100L * number + 10, false, 1, 0, false, Retention.EXACT))
                .map(range -> new GapTable.OriginGaps(0, 0, List.of(), List.of(range)))
                .toList();
        GapTable table = GapTable.EMPTY.uniteWith(additions);

        assertThat(table.getSkippedRanges()).hasSize(SkippedRangeBounds.MAX_EXACT_RANGE_COUNT + 1);
        assertThat(table.getSkippedRanges().getFirst().range())
                .isEqualTo(new GapTable.Range(0, 100, 100, 310, false, 1, 0, false, Retention.HULL));
        assertThat(GapTable.EMPTY.uniteWith(additions.reversed()).listOriginGaps())
                .isEqualTo(table.listOriginGaps());
        assertThat(additions).allMatch(table::includesGaps);
    }

    @Test
    void keepsOnlyTheHighestPositionDotOfAnOpenGap() {
        GapTable.Range range = createRange(20);
        UnverifiedLimits limits = UnverifiedLimits.ofRange(0, range);

        Context context = limits.addGapDots(limits.addGapDots(Context.of(0, 12)).uniteWith(Context.of(0, 15)));

        assertThat(context.getDots()).containsExactly(range.toPositionDot(0, 15), range.toShardDot(0));
    }

    @Test
    void raisesTheRangeOfALostMemberAboveTheShardDotOfItsGap() {
        var skipped = new GapTable.OriginGaps(
                0, 0, List.of(), List.of(new GapTable.Range(0, 10, 10, 50, false, 1, 0, true, Retention.EXACT)));
        var open = new GapTable.OriginGaps(0, 0, List.of(createRange(20)));

        for (List<GapTable.OriginGaps> additions : List.of(List.of(skipped, open), List.of(open, skipped))) {
            assertThat(GapTable.EMPTY
                            .uniteWith(additions)
                            .getSkippedRanges()
                            .getFirst()
                            .range())
                    .isEqualTo(new GapTable.Range(0, 10, 20, 50, false, 1, 0, true, Retention.EXACT));
        }
    }

    @Test
    void closesTheRangeOfOneShardInAnyOrder() {
        var otherShardRange = new GapTable.Range(1, 10, 10, 21, false, 1);
        var open = new GapTable.OriginGaps(0, 0, List.of(createRange(20), otherShardRange));
        var closed = new GapTable.OriginGaps(
                0, 0, List.of(), List.of(), List.of(createRange(20).toClosedRange()));
        GapTable.OriginGaps marked = open.markRollbacks(15, GapTable.EMPTY, 1);

        for (List<GapTable.OriginGaps> additions :
                List.of(List.of(open, closed, marked), List.of(closed, marked, open))) {
            GapTable table = GapTable.EMPTY.uniteWith(additions);

            assertThat(table.getOpenRanges(0))
                    .containsExactly(marked.openRanges().getLast());
            assertThat(table.knowsGap(0, 20)).isTrue();
            assertThat(table.hasGapEnd(20)).isTrue();
            assertThat(table.uniteWith(List.of(new GapTable.OriginGaps(0, 21, List.of())))
                            .getClosedRanges(0))
                    .isEmpty();
        }
    }

    private static GapTable.OriginGaps createSkipped(int origin, long end) {
        return new GapTable.OriginGaps(origin, 0, List.of(), List.of(createRange(end)));
    }

    private static GapTable.Range createRange(long end) {
        return new GapTable.Range(0, end - 10, end - 10, end, false, 1);
    }
}
