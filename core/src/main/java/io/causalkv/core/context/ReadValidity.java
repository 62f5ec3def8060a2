package io.causalkv.core.context;

import io.causalkv.core.Locator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The contexts under which the result of a read is still causally correct. Scans and multi-gets use it to decide
 * whether a read must be repeated after the contexts of all results have been united.
 *
 * @param verified a context under which the result is known to be correct
 * @param validUntil the replica held no newer version at or below this position, and will never receive one from an
 *     origin that it knew
 * @param originsKnownUntil every origin that only a later map has starts its stream at or above this position
 * @param capped null unless a stream of the replica has stopped; it holds only under the same map
 */
public record ReadValidity(
        Context verified,
        long validUntil,
        long originsKnownUntil,
        @Nullable CappedValidity capped) {

    /** Returns whether the result of a get of {@code keyLocator} is correct under {@code united}. */
    public boolean holdsForKey(Context united, long keyLocator) {
        return holdsForDots(united, dot -> dot.matchesLocator(keyLocator));
    }

    /** Returns whether the result of a scan of {@code partition} is correct under {@code united}. */
    public boolean holdsForPartition(Context united, long partition) {
        return holdsForDots(united, dot -> Locator.toPartition(dot.locator()) == partition);
    }

    private boolean holdsForDots(Context united, Predicate<Dot> wasRead) {
        // Under a newer map the same limits can cover an origin that the replica did not know, and so did not check.
        boolean hasNewerMap = united.getEpoch() > verified.getEpoch();
        long maxPosition = hasNewerMap ? Math.min(validUntil, originsKnownUntil) : validUntil;
        if (united.getTimestamp() > maxPosition && (hasNewerMap || !containsLimits(united))) {
            return false;
        }
        for (int index = 0; index < united.getDotCount(); index++) {
            Dot dot = united.getDot(index);
            if (dot.position() > maxPosition
                    && (dot.isShardDot() || wasRead.test(dot))
                    && !verified.listsWrite(dot)
                    && (capped == null || hasNewerMap || !capped.coversDot(dot))) {
                return false;
            }
        }
        return true;
    }

    /**
     * The two sets of limits must not be united: {@code verified} may cover a hidden version whose dependencies only
     * {@code capped} covers.
     */
    private boolean containsLimits(Context united) {
        return verified.containsLimits(united)
                || (capped != null
                        && capped.limits().withEpoch(verified.getEpoch()).containsLimits(united));
    }
}
