package io.causalkv.protocol.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntersectionTest {
    private final Intersection intersection = new Intersection();

    @Test
    void hasNoResultWithoutOperands() {
        assertThat(intersection.toContext(0)).isNull();
    }

    @Test
    void takesLowestLimitOfEachOrigin() {
        intersection.addLimits(Context.of(0, 1000, List.of(createCap(300, 1), createCap(950, 2))));
        intersection.addLimits(Context.of(0, 900, List.of(createCap(200, 1), createCap(500, 3))));

        assertThat(intersection.toContext(0))
                .isEqualTo(Context.of(0, 900, List.of(createCap(200, 1), createCap(500, 3))));
    }

    @Test
    void lowersCapsWithinTheWindowWithoutChaining() {
        intersection.addLimits(Context.of(0, 1000, List.of(createCap(100, 1), createCap(150, 2), createCap(200, 3))));

        assertThat(intersection.toContext(50))
                .isEqualTo(Context.of(0, 1000, List.of(createCap(100, 1, 2), createCap(200, 3))));
    }

    /** Seed 4078142: a session had the earlier result, and its write stayed hidden above the later cap. */
    @Test
    void keepsEarlierResultsBelowTheSharedCap() {
        intersection.addLimits(Context.of(0, 120, List.of(createCap(100, 1))));
        var later = new Intersection();
        later.addLimits(Context.of(0, 1000, List.of(createCap(100, 1), createCap(120, 2))));

        assertThat(later.toContext(50).containsLimits(intersection.toContext(50)))
                .isTrue();
    }

    private static Cap createCap(long position, int... origins) {
        return new Cap(position, NodeSet.of(origins));
    }
}
