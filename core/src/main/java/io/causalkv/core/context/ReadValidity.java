package io.causalkv.core.context;

import java.util.function.LongPredicate;

/**
 * The contexts under which the result of a read is still causally correct. Scans and multi-gets use it to decide
 * whether a read must be repeated after the contexts of all results have been united.
 *
 * @param verified a context under which the result is known to be correct
 * @param validUntil the replica held no newer version at or below this position, and will never receive one
 */
public record ReadValidity(Context verified, long validUntil) {
    /** Returns whether the result is correct under {@code united}, given the test for the locators that were read. */
    public boolean holdsUnder(Context united, LongPredicate wasRead) {
        if (united.getEpoch() > verified.getEpoch()
                || (united.getTimestamp() > validUntil && !verified.containsLimits(united))) {
            return false;
        }
        for (int index = 0; index < united.getDotCount(); index++) {
            Dot dot = united.getDot(index);
            if (dot.position() > validUntil
                    && (dot.isShardDot() || wasRead.test(dot.locator()))
                    && !verified.listsDot(dot)) {
                return false;
            }
        }
        return true;
    }
}
