package io.causalkv.protocol.recovery;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.Watermarks;
import io.causalkv.protocol.state.Replica;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds back a stream whose disk may be an image of the whole machine, after all members have answered. The image may lack a
 * requirement that no peer received, and that a token covers. Its target is at or below the position that its origin had when
 * it answered, so the stream may pass the requirement once every member has decided the other streams up to there.
 */
final class RebootBarrier {
    private record StreamId(Replica replica, int origin) {}

    private final Map<StreamId, Long> answeredPositions = new HashMap<>();

    /** Returns the members that have yet to reach the barrier. {@code statuses} has that of each member, by node id. */
    NodeSet findMembersBehind(Replica replica, Map<Integer, ReplicaStatus> statuses) {
        answeredPositions.keySet().removeIf(id -> id.replica.isReplaced() || !id.replica.isSuspended());
        // While a copy is incomplete, a gap may stay open until an operator acts.
        boolean canCloseGaps = statuses.values().stream()
                .allMatch(status -> status.isWholeCopy() && !status.loss().isOpen());
        var behindIds = new BitSet();
        statuses.forEach((origin, originStatus) -> {
            Watermarks end = originStatus.findStream(origin);
            if (end == null || origin == replica.getSelf().nodeId()) {
                return;
            }
            long answeredPosition = answeredPositions.merge(new StreamId(replica, origin), end.received(), Math::min);
            // An origin that collects its stream decides nothing until this one has resumed.
            long position = originStatus.collecting() ? Math.min(answeredPosition, end.complete()) : answeredPosition;
            statuses.forEach((nodeId, status) -> {
                Watermarks held = status.findStream(origin);
                if (held == null || (canCloseGaps ? held.getGaplessComplete() : held.complete()) < position) {
                    behindIds.set(nodeId);
                }
            });
        });
        return NodeSet.copyOf(behindIds);
    }
}
