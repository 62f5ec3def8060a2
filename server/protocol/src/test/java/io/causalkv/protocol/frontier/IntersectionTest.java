package io.causalkv.protocol.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.NodeStates;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntersectionTest {
    @Test
    void hasNoResultWithoutOperands() {
        assertThat(Intersection.intersectHoldings(List.of(), 0, Context.EMPTY, NodeSet.EMPTY))
                .isNull();
    }

    @Test
    void takesLowestLimitOfEachOrigin() {
        List<Holdings> parts = List.of(
                createHoldings(Context.of(0, 1000, List.of(createCap(300, 1), createCap(950, 2)))),
                createHoldings(Context.of(0, 900, List.of(createCap(200, 1), createCap(500, 3)))));
        assertThat(Intersection.intersectHoldings(parts, 0, Context.EMPTY, NodeSet.EMPTY))
                .isEqualTo(createHoldings(Context.of(0, 900, List.of(createCap(200, 1), createCap(500, 3)))));
    }

    @Test
    void lowersCapsWithinTheWindowWithoutChaining() {
        assertThat(Intersection.mergeCaps(
                        1000, List.of(createCap(100, 1), createCap(150, 2), createCap(200, 3)), 50, Context.EMPTY))
                .isEqualTo(Context.of(0, 1000, List.of(createCap(100, 1, 2), createCap(200, 3))));
    }

    /** Seed 4078142: a session had the earlier result, and its write stayed hidden above the later cap. */
    @Test
    void keepsEarlierResultsBelowTheSharedCap() {
        Context earlier = Intersection.mergeCaps(120, List.of(createCap(100, 1)), 50, Context.EMPTY);
        Context later = Intersection.mergeCaps(1000, List.of(createCap(100, 1), createCap(120, 2)), 50, Context.EMPTY);
        assertThat(later.containsLimits(earlier)).isTrue();
    }

    @Test
    void givesUnusedIdsTheHigherLimitOfTheirNeighbors() {
        List<Node> nodes = IntStream.of(1, 4, 7, 9, 11)
                .mapToObj(id -> new Node(id, 0, id, "host", 0, 0, 0, 0))
                .toList();
        var map = new ClusterMap(1, 0, List.of(), nodes, List.of(), List.of(), List.of());
        Context limits = Context.of(0, 1000, List.of(createCap(100, 1, 4, 11), createCap(500, 7)));
        assertThat(Intersection.capUnusedIds(limits, map))
                .isEqualTo(Context.of(0, 1000, List.of(createCap(100, 1, 2, 3, 4, 11), createCap(500, 5, 6, 7))));
    }

    @Test
    void mergingLowersNoCapBelowAnAttainableRequestedLimit() {
        List<Cap> caps = List.of(createCap(100, 1), createCap(110, 2), createCap(140, 3));

        assertThat(Intersection.mergeCaps(1000, caps, 50, Context.of(0, 130)))
                .isEqualTo(Context.of(0, 1000, List.of(createCap(100, 1, 2), createCap(130, 3))));
    }

    @Test
    void letsNeitherTheReportNorTheCapOfALaggardBoundOtherOrigins() {
        List<Holdings> parts = List.of(
                Holdings.createForLaggard(1),
                createHoldings(Context.of(0, 1000, List.of(createCap(980, 1), createCap(990, 2)))));

        Holdings holdings = Intersection.intersectHoldings(parts, 50, Context.EMPTY, NodeSet.of(1));

        assertThat(holdings.limits()).isEqualTo(Context.of(0, 990, List.of(createCap(980, 1))));
        assertThat(holdings.findLaggards()).isEqualTo(NodeSet.of(1));
    }

    @Test
    void raisesNoLimitIfOnlyLaggardsReport() {
        Holdings laggard = Holdings.createForLaggard(1);

        assertThat(Intersection.intersectHoldings(List.of(laggard), 50, Context.of(0, 100), NodeSet.EMPTY))
                .isEqualTo(laggard);
    }

    private static Holdings createHoldings(Context limits) {
        return new Holdings(NodeStates.NONE, limits, List.of());
    }

    private static Cap createCap(long position, int... origins) {
        return new Cap(position, NodeSet.of(origins));
    }
}
