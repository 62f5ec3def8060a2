package io.causalkv.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.model.SettledBound;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MissingRowsTest {
    private static final List<SettledBound> BOUNDS = createPositions(917, 929, 658);

    /** Both replicas have caught up from a third, which lacked all rows up to {@link #BOUNDS}. */
    @Test
    void findsNoCommonRangeIfTwoReplicasLackDifferentOrigins() {
        var first = new MissingRows(LocatorRanges.FULL, BOUNDS, createPositions(653, 638, 3800));
        var second = new MissingRows(LocatorRanges.FULL, BOUNDS, createPositions(1500, 3100, 657));

        assertThat(first.findCommonRanges(second)).isEqualTo(LocatorRanges.EMPTY);
        assertThat(second.findCommonRanges(first)).isEqualTo(LocatorRanges.EMPTY);
    }

    @Test
    void findsTheCommonRangeIfTwoReplicasLackOnePositionOfTheSameOrigin() {
        var first = new MissingRows(LocatorRanges.FULL, BOUNDS, createPositions(653, 638, 657));
        var second = new MissingRows(LocatorRanges.FULL, BOUNDS, createPositions(1500, 3100, 657));
        var damaged = new MissingRows(LocatorRanges.FULL, BOUNDS);

        assertThat(first.findCommonRanges(second)).isEqualTo(LocatorRanges.FULL);
        assertThat(second.findCommonRanges(first)).isEqualTo(LocatorRanges.FULL);
        assertThat(second.findCommonRanges(damaged)).isEqualTo(LocatorRanges.FULL);
        assertThat(damaged.findCommonRanges(second)).isEqualTo(LocatorRanges.FULL);
    }

    private static List<SettledBound> createPositions(long... positionByOrigin) {
        return IntStream.range(0, positionByOrigin.length)
                .mapToObj(origin -> new SettledBound(origin, positionByOrigin[origin]))
                .toList();
    }
}
