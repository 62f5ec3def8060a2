package io.causalkv.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's progress in one stream.
 *
 * @param received the replica has received every entry at or below this position
 * @param decidedThrough it also knows the decision of every entry at or below this position; at most {@code received}
 * @param gaps the positions that the watermarks may not cover, in ascending order; almost always empty
 */
public record Watermarks(int origin, long received, long decidedThrough, List<StreamGap> gaps) {
    /** Both watermarks of a stream that has ended for good. */
    public static final long SEALED = Long.MAX_VALUE;

    public Watermarks(int origin, long received, long decidedThrough) {
        this(origin, received, decidedThrough, List.of());
    }

    /** Returns the higher of each watermark, with no gaps. */
    public Watermarks uniteWith(Watermarks other) {
        return new Watermarks(
                origin, Math.max(received, other.received), Math.max(decidedThrough, other.decidedThrough));
    }

    /** Returns whether neither watermark of {@code other} is higher. */
    public boolean includes(Watermarks other) {
        return received >= other.received && decidedThrough >= other.decidedThrough;
    }

    public Watermarks withGaps(List<StreamGap> newGaps) {
        return newGaps.isEmpty() && gaps.isEmpty() ? this : new Watermarks(origin, received, decidedThrough, newGaps);
    }

    public @Nullable StreamGap findGap(long end) {
        return gaps.stream().filter(gap -> gap.end() == end).findFirst().orElse(null);
    }

    public boolean isInsideGap(long position) {
        return !gaps.isEmpty() && gaps.stream().anyMatch(gap -> gap.containsPosition(position));
    }

    /** Returns {@code decidedThrough}, or the lowest start of a gap. */
    public long getGaplessComplete() {
        return StreamGap.lowerToGapStart(decidedThrough, gaps);
    }

    /** Returns whether these watermarks have passed a gap that is open in {@code other}, and no longer have it. */
    public boolean hasClosedGapOf(Watermarks other) {
        return other.gaps.stream().anyMatch(gap -> gap.end() <= decidedThrough && findGap(gap.end()) == null);
    }
}
