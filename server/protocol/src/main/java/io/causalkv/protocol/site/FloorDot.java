package io.causalkv.protocol.site;

import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import java.util.function.UnaryOperator;

/**
 * From feature level 6, a site's past carries the version floor of its session as the position of a reserved dot. The floor is thereby
 * shared, logged and recovered with the past. No request has that dot.
 */
final class FloorDot {
    private static final int ORIGIN = Limits.MAX_NODE_ID;
    private static final long LOCATOR = 0x7fff_9d41_c7e2_0804L;

    private FloorDot() {}

    static boolean isFloorDot(Dot dot) {
        return dot.locator() == LOCATOR && dot.origin() == ORIGIN;
    }

    /** Returns 0 if {@code past} has no floor. */
    static long findFloor(Context past) {
        for (int index = past.getDotCount() - 1; index >= 0; index--) {
            if (isFloorDot(past.getDot(index))) {
                return past.getDot(index).position();
            }
        }
        return 0;
    }

    static Context addFloor(Context past, long versionFloor) {
        return versionFloor == 0 ? past : past.addDot(new Dot(ORIGIN, versionFloor, LOCATOR));
    }

    static Context removeFloor(Context past) {
        return findFloor(past) == 0 ? past : past.removeDotsIf(FloorDot::isFloorDot);
    }

    /** Applies {@code compactor} to the writes of {@code past}, and keeps its highest floor. */
    static Context compactWrites(Context past, UnaryOperator<Context> compactor) {
        return addFloor(compactor.apply(removeFloor(past)), findFloor(past));
    }
}
