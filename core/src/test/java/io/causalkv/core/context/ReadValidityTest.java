package io.causalkv.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReadValidityTest {
    private static final long LOCATOR = 7;

    /** Verified up to 300 under epoch 1. A later map may add an origin whose stream starts at 200. */
    private final ReadValidity validity = new ReadValidity(Context.of(1, 300), 400, 200, null);

    @Test
    void holdsUnderANewerMapOnlyBelowTheStartOfItsOrigins() {
        assertThat(holdsUnder(Context.of(1, 400))).isTrue();
        assertThat(holdsUnder(Context.of(2, 200))).isTrue();
        assertThat(holdsUnder(Context.of(2, 201))).isFalse();
    }

    @Test
    void doesNotHoldUnderADotThatANewOriginMayHaveWritten() {
        var dot = new Dot(9, 250, LOCATOR);

        assertThat(holdsUnder(Context.of(1, 100).addDot(dot))).isTrue();
        assertThat(holdsUnder(Context.of(2, 100).addDot(dot))).isFalse();
    }

    /** A newer version at position 250 is hidden, because it depends on the stream of node 9 up to 150. */
    @Test
    void doesNotHoldUnderTheVerifiedTimestampWithAHigherCap() {
        var capped = new ReadValidity(createCapped(300, 100), 100, 0, new CappedValidity(0, createCapped(249, 150)));

        assertThat(capped.holdsForKey(createCapped(300, 100), LOCATOR)).isTrue();
        assertThat(capped.holdsForKey(createCapped(249, 150), LOCATOR)).isTrue();
        assertThat(capped.holdsForKey(createCapped(300, 150), LOCATOR)).isFalse();
    }

    private static Context createCapped(long timestamp, long capPosition) {
        return Context.of(1, timestamp, List.of(new Cap(capPosition, NodeSet.of(9))));
    }

    private boolean holdsUnder(Context united) {
        return validity.holdsForKey(united, LOCATOR);
    }
}
