package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.message.Entry;
import io.causalkv.protocol.message.HeldEntry;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica holds everything that a session may have seen of the keys that it reads. */
final class Guard {
    /** The result of {@link #findMissingPosition} when the replica holds every dot. */
    static final long NONE_MISSING = -1;

    private Guard() {}

    /** Refuses a context with a limit above the replica's {@code complete} watermark for that origin. */
    static @Nullable Refusal checkLimits(LocalNode node, Replica replica, Context context, long locator) {
        OriginStream behind = replica.findStreamBehindAt(context, locator);
        if (behind == null) {
            return null;
        }
        long readablePosition = replica.getReadablePosition(behind);
        long lagMicros = context.getLimit(behind.getOrigin()) - readablePosition;
        return new Refusal(
                ErrorCode.REPLICA_BEHIND,
                "node " + node.id() + " is " + lagMicros / 1000 + " ms behind the session in the stream of node "
                        + behind.getOrigin(),
                node.clock().getTimeMicros() - readablePosition < node.getTimeoutMicros());
    }

    /**
     * Returns the highest position of a dot that the context depends on, explicitly or through a requirement, that the
     * replica does not hold, and whose locator equals {@code locator} in the bits of {@code locatorMask}.
     */
    static long findMissingPosition(ClusterMap map, Replica replica, Context context, long locator, long locatorMask) {
        long position = NONE_MISSING;
        for (int index = 0; index < context.getDotCount(); index++) {
            Dot dot = context.getDot(index);
            boolean matches = dot.isShardDot()
                    ? map.isDescendant(replica.getShard().id(), dot.getShardId())
                    : ((dot.locator() ^ locator) & locatorMask) == 0;
            if (matches && !replica.holdsDot(dot)) {
                position = Math.max(position, dot.position());
            }
        }
        for (int index = 0; index < replica.getStreams().size(); index++) {
            position = Math.max(
                    position, findHiddenPosition(replica.getStreams().get(index), context, locator, locatorMask));
        }
        if (replica.getUnmetRequirements().isEmpty()) {
            return position;
        }
        for (HeldEntry held : replica.getUnmetRequirements()) {
            if (held.entry() instanceof Entry.Requirement(long requirementPosition, Dot target)
                    && ((target.locator() ^ locator) & locatorMask) == 0
                    && requirementPosition <= context.getLimit(held.origin())) {
                position = Math.max(position, target.position());
            }
        }
        return position;
    }

    /** Refuses a context with a dot that {@link #findMissingPosition} finds. */
    static @Nullable Refusal checkDots(
            LocalNode node, Replica replica, Context context, long locator, long locatorMask) {
        long missingPosition = findMissingPosition(node.getMap(), replica, context, locator, locatorMask);
        return missingPosition == NONE_MISSING ? null : refuseMissingDot(node, missingPosition);
    }

    static Refusal refuseMissingRows(LocalNode node, Replica replica) {
        return Refusal.of(
                ErrorCode.RECOVERING,
                "the key's range of shard " + replica.getShard().id() + " is damaged or not copied yet at node "
                        + node.id());
    }

    static Refusal refuseMissingDot(LocalNode node, long missingPosition) {
        return new Refusal(
                ErrorCode.REPLICA_BEHIND,
                "node " + node.id() + " has not received a write at position " + missingPosition
                        + " that the session depends on",
                node.clock().getTimeMicros() - missingPosition < node.getTimeoutMicros());
    }

    /** The gate hides an undecided write inside a gap, although the limits of its own session may cover it. */
    private static long findHiddenPosition(OriginStream stream, Context context, long locator, long locatorMask) {
        long position = NONE_MISSING;
        List<UnsettledWrite> writes = stream.getUndecidedGapWrites();
        for (int index = 0; index < writes.size(); index++) {
            Dot dot = writes.get(index).toDot();
            if (((dot.locator() ^ locator) & locatorMask) == 0
                    && context.coversByLimit(dot)
                    && !context.listsDot(dot)) {
                position = Math.max(position, dot.position());
            }
        }
        return position;
    }
}
