package io.causalkv.core.context;

/**
 * Extends a {@link ReadValidity} for a replica at which some stream has stopped, and with it {@code validUntil}.
 *
 * @param gapEnd a dot at or below this position may lie inside a gap, which {@code limits} do not cover
 * @param limits the replica held no newer version that they cover, and will never receive one
 */
public record CappedValidity(long gapEnd, Context limits) {
    boolean coversDot(Dot dot) {
        return !dot.isShardDot() && dot.position() > gapEnd && limits.coversByLimit(dot);
    }
}
