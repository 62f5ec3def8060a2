package io.causalkv.protocol.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.NodeStates;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntersectionTest {
    @Test
    void hasNoResultWithoutOperands() {
        assertThat(Intersection.intersectHoldings(List.of(), 0)).isNull();
    }

    @Test
    void takesLowestLimitOfEachOrigin() {
        List<Holdings> parts = List.of(
                createHoldings(Context.of(0, 1000, List.of(createCap(300, 1), createCap(950, 2)))),
                createHoldings(Context.of(0, 900, List.of(createCap(200, 1), createCap(500, 3)))));
        assertThat(Intersection.intersectHoldings(parts, 0))
                .isEqualTo(createHoldings(Context.of(0, 900, List.of(createCap(200, 1), createCap(500, 3)))));
    }

    @Test
    void lowersCapsWithinTheWindowWithoutChaining() {
        assertThat(Intersection.mergeCaps(1000, List.of(createCap(100, 1), createCap(150, 2), createCap(200, 3)), 50))
                .isEqualTo(Context.of(0, 1000, List.of(createCap(100, 1, 2), createCap(200, 3))));
    }

    /** Seed 4078142: a session had the earlier result, and its write stayed hidden above the later cap. */
    @Test
    void keepsEarlierResultsBelowTheSharedCap() {
        Context earlier = Intersection.mergeCaps(120, List.of(createCap(100, 1)), 50);
        Context later = Intersection.mergeCaps(1000, List.of(createCap(100, 1), createCap(120, 2)), 50);
        assertThat(later.containsLimits(earlier)).isTrue();
    }

    private static Holdings createHoldings(Context limits) {
        return new Holdings(NodeStates.NONE, limits, List.of(), Context.EMPTY);
    }

    private static Cap createCap(long position, int... origins) {
        return new Cap(position, NodeSet.of(origins));
    }
}
