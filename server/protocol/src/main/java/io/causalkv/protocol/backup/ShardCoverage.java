package io.causalkv.protocol.backup;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.Member;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one shard that a backup has after a cut. With all members up, that is every write up to the cut.
 *
 * @param epoch that of the replica's map
 * @param limitBounds the highest limits that the backup's rows may depend on
 * @param exportedDots the exported writes above the {@code gaplessPosition} of their stream
 */
public record ShardCoverage(
        int epoch, List<StreamCoverage> streams, List<LimitBound> limitBounds, List<Dot> exportedDots) {
    /**
     * The backup has every committed write of the stream up to {@code gaplessPosition}, and from {@code maxGapEnd} up to the
     * origin's {@link LimitBound}.
     *
     * @param maxGapEnd the end of the last open gap, or 0. Null from a node of release 0.4.0
     */
    public record StreamCoverage(
            int origin,
            int joinEpoch,
            long gaplessPosition,
            @Nullable Long maxGapEnd) {}

    /** A context whose limit for {@code origin} is above {@code position} may cover a write that the backup lacks. */
    public record LimitBound(int origin, long position) {}

    /** Returns an origin for which {@code limits} exceeds the coverage. */
    OptionalInt findUncoveredOrigin(Context limits) {
        return limitBounds.stream()
                .filter(bound -> limits.getLimit(bound.origin) > bound.position)
                .mapToInt(LimitBound::origin)
                .findFirst();
    }

    /** Every member holds the whole stream of a former member. */
    boolean coversDot(Dot dot) {
        return streams.stream()
                        .noneMatch(stream -> stream.origin == dot.origin() && stream.gaplessPosition < dot.position())
                || (!dot.isShardDot() && (coversAboveGaps(dot) || isExported(dot)));
    }

    private boolean coversAboveGaps(Dot dot) {
        return streams.stream()
                        .anyMatch(stream -> stream.origin == dot.origin()
                                && stream.maxGapEnd != null
                                && stream.maxGapEnd <= dot.position())
                && limitBounds.stream()
                        .noneMatch(bound -> bound.origin == dot.origin() && bound.position < dot.position());
    }

    private boolean isExported(Dot dot) {
        return exportedDots.stream()
                .anyMatch(exported -> exported.origin() == dot.origin() && exported.position() == dot.position());
    }

    boolean hasStreamOf(Member member) {
        return streams.stream()
                .anyMatch(stream -> stream.origin == member.nodeId() && stream.joinEpoch == member.joinEpoch());
    }
}
