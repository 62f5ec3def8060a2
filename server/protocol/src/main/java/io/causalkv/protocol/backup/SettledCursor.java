package io.causalkv.protocol.backup;

import io.causalkv.core.map.Member;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.ShardLoss;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one shard that a reader of its rows has seen. Any replica can continue from it. It advances while a
 * member is down, although that member may still commit writes at old positions when it returns.
 *
 * @param position the reader has every committed write up to it, or a newer version, except in {@code laggingStreams}
 * @param resetPosition the time of the last event that changed rows outside the streams, such as an accepted loss
 * @param hasUndecidedWrites whether the reader has writes that the shard may still discard. Null in the backups of release 0.4.0
 */
public record SettledCursor(
        long position,
        List<LaggingStream> laggingStreams,
        long resetPosition,
        @Nullable Boolean hasUndecidedWrites) {
    /** A stream that the reader has only up to {@code position}. */
    public record LaggingStream(int origin, int joinEpoch, long position) {}

    /** Returns what a reader has once it has read the rows that {@code replica} stores now. */
    static SettledCursor captureCursor(DurableState state, Replica replica, boolean hasUndecidedWrites) {
        long position = state.getSettleFrontier().getTimestamp();
        var laggingStreams = new ArrayList<LaggingStream>();
        for (Member member : replica.getShard().members()) {
            OriginStream stream = replica.findStream(member.nodeId());
            // A map that this node lacks may have started the stream of a joining member.
            long settledPosition = stream == null ? replica.getPurgeHorizon() : stream.getSettledThrough();
            if (settledPosition < position) {
                laggingStreams.add(new LaggingStream(member.nodeId(), member.joinEpoch(), settledPosition));
            }
        }
        return new SettledCursor(
                position, List.copyOf(laggingStreams), findResetPosition(state, replica), hasUndecidedWrites);
    }

    static boolean holdsUndecidedWrites(Replica replica, long maxPosition) {
        return replica.getStreams().stream()
                .flatMap(stream -> stream.getUndecidedGapWrites().stream())
                .anyMatch(write -> write.getPosition() <= maxPosition);
    }

    /** Returns whether rows of {@code replica} may have changed outside the streams since the reader has read them. */
    boolean precedesReset(DurableState state, Replica replica) {
        return findResetPosition(state, replica) > resetPosition
                || position <= state.getHolds().getIngestions().findLastEnd()
                || (Boolean.TRUE.equals(hasUndecidedWrites) && !holdsUndecidedWrites(replica, Long.MAX_VALUE));
    }

    private static long findResetPosition(DurableState state, Replica replica) {
        ShardLoss loss = replica.getLoss();
        long lossPosition = Math.max(loss.recordedThrough(), loss.getLastMergeMicros());
        return state.getHolds().getIngestions().getHolds().stream()
                .mapToLong(PurgeHold::maxTimestamp)
                .reduce(Math.max(lossPosition, state.getClockEpochMicros()), Math::max);
    }

    /** Returns the position above which {@code replica} has all rows that the reader lacks. */
    long findSincePosition(Replica replica) {
        long sincePosition = position;
        for (LaggingStream lagging : laggingStreams) {
            Member member = replica.getShard().findMember(lagging.origin);
            OriginStream stream = replica.findStream(lagging.origin);
            if (member == null || member.joinEpoch() != lagging.joinEpoch) {
                sincePosition = Math.min(sincePosition, lagging.position);
            } else if (stream != null && stream.getSettledBound() > lagging.position) {
                sincePosition = Math.min(sincePosition, Math.max(lagging.position, member.startPosition()));
            }
        }
        return sincePosition;
    }

    /** Returns a bound on every later result of {@link #findSincePosition}. */
    public long findMinPosition() {
        return laggingStreams.stream().mapToLong(LaggingStream::position).reduce(position, Math::min);
    }

    /** Returns the cursor of a reader that has read some keys at this cursor, and the others at {@code other}, by scans. */
    SettledCursor intersectWith(SettledCursor other) {
        long minPosition = Math.min(position, other.position);
        List<LaggingStream> all = Stream.concat(laggingStreams.stream(), other.laggingStreams.stream())
                .filter(lagging -> lagging.position < minPosition)
                .distinct()
                .toList();
        List<LaggingStream> lowest = all.stream()
                .filter(lagging -> all.stream()
                        .noneMatch(lower -> lower.origin == lagging.origin
                                && lower.joinEpoch == lagging.joinEpoch
                                && lower.position < lagging.position))
                .toList();
        return new SettledCursor(minPosition, lowest, Math.min(resetPosition, other.resetPosition), false);
    }
}
