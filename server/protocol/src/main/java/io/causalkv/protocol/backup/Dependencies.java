package io.causalkv.protocol.backup;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import java.util.List;
import java.util.stream.Stream;

/**
 * Covers some exported writes and their causal past.
 *
 * @param limits has no dots
 * @param dots the writes that {@code limits} does not cover. There may be more than a context can encode
 */
public record Dependencies(Context limits, List<Dot> dots) {
    public static final Dependencies NONE = new Dependencies(Context.EMPTY, List.of());

    Dependencies uniteWith(Dependencies other) {
        return new Dependencies(
                limits.uniteWith(other.limits),
                other.dots.isEmpty()
                        ? dots
                        : Stream.concat(dots.stream(), other.dots.stream())
                                .distinct()
                                .toList());
    }
}
