package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Intersects the limits of contexts. */
final class Intersection {
    private final List<Cap> caps = new ArrayList<>();
    private long timestamp = Long.MAX_VALUE;

    void addLimits(Context limits) {
        timestamp = Math.min(timestamp, limits.getTimestamp());
        caps.addAll(limits.getCaps());
    }

    /**
     * Returns the intersection, or null if nothing was added. Limits within {@code windowMicros} of a lower cap are
     * lowered to it, so that origins that fail together share one cap in every token. That includes the timestamp: an
     * origin that is capped later must not get a cap below a limit that sessions already have.
     */
    @Nullable
    Context toContext(long windowMicros) {
        if (timestamp == Long.MAX_VALUE) {
            return null;
        }
        var shared = new ArrayList<Cap>();
        for (Cap cap : Context.of(0, timestamp, caps).getCaps()) {
            shared.add(new Cap(lowerLimit(cap.position(), shared, windowMicros), cap.origins()));
        }
        return Context.of(0, lowerLimit(timestamp, shared, windowMicros), shared);
    }

    private static long lowerLimit(long limit, List<Cap> lowerCaps, long windowMicros) {
        return !lowerCaps.isEmpty() && limit - lowerCaps.getLast().position() <= windowMicros
                ? lowerCaps.getLast().position()
                : limit;
    }
}
