package io.causalkv.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResidualLimitsTest {
    private static final Context FRONTIER = Context.of(0, 1000, List.of(new Cap(100, NodeSet.of(1, 2, 3, 4, 5, 7))));
    private static final Context DEPENDENCIES =
            Context.of(0, 500, List.of(new Cap(100, NodeSet.of(1)), new Cap(300, NodeSet.of(5))));
    private static final List<Dot> DOTS = ResidualLimits.listExcessDots(DEPENDENCIES, FRONTIER);

    @Test
    void restoresEachLimitFromOneDotForEachRun() {
        Context inherited = ResidualLimits.toContext(DOTS, FRONTIER, GapTable.EMPTY.getUnverifiedLimits());

        assertThat(DOTS).extracting(Dot::origin).containsExactly(2, 5, 7);
        assertThat(inherited.getDots()).isEmpty();
        assertThat(IntStream.range(0, 9))
                .allMatch(origin -> inherited.getLimit(origin) == DEPENDENCIES.getLimit(origin));
    }

    @Test
    void addsShardDotIfFrontierHasPassedAGapThatContainsTheLimit() {
        var range = new GapTable.Range(0, 100, 100, 800, false);
        GapTable gaps = GapTable.EMPTY.uniteWith(List.of(new GapTable.OriginGaps(5, 0, List.of(range))));

        Context inherited = ResidualLimits.toContext(DOTS, Context.of(0, 1000), gaps.getUnverifiedLimits());

        assertThat(inherited.getDots()).containsExactly(range.toShardDot(5));
    }

    @Test
    void coversARunOnlyIfEveryOriginIsCovered() {
        Context lastCapped = Context.of(0, 1000, List.of(new Cap(100, NodeSet.of(4))));

        assertThat(ResidualLimits.isCovered(DOTS.getFirst(), lastCapped, GapTable.EMPTY))
                .isFalse();
        assertThat(ResidualLimits.isCovered(DOTS.getFirst(), Context.of(0, 1000), GapTable.EMPTY))
                .isTrue();
    }
}
