package io.causalkv.protocol.model;

import io.causalkv.core.context.Dot;
import java.util.List;

/**
 * The unreachable dots in the results that one node has given to clients that a load balancer may move. From feature level 6.
 *
 * @param position the time of the publication; a later one replaces this one
 */
public record StrandedDots(long position, List<Dot> dots) {
    public static final StrandedDots NONE = new StrandedDots(0, List.of());

    StrandedDots selectLater(StrandedDots other) {
        return other.position > position ? other : this;
    }
}
