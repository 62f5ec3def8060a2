package io.causalkv.core.context;

import static org.assertj.core.api.Assertions.assertThat;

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

    private boolean holdsUnder(Context united) {
        return validity.holdsUnder(united, locator -> locator == LOCATOR);
    }
}
