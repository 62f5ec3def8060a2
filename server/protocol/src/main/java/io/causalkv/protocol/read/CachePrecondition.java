package io.causalkv.protocol.read;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.UnverifiedLimits;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import java.util.stream.IntStream;

/** Keeps a client's cache from answering sessions that a node must check for {@link UnverifiedLimits}. */
final class CachePrecondition {
    /** No cache serves a hit that would give a session this many further dots. */
    private static final int UNUSABLE_DOT_COUNT = 9;

    private CachePrecondition() {}

    /**
     * Returns false if a session may depend on a lost write of the shard, or if its union with {@code result} may hide that
     * it depends on one.
     */
    static boolean isCacheable(DurableState state, Replica replica, Context result) {
        UnverifiedLimits unverified = state.getGaps().getUnverifiedLimits();
        int shardId = replica.getShard().id();
        return !unverified.isPassedBy(result)
                && !unverified.affectsShard(state.getMap(), shardId)
                && !(replica.hasGap()
                        && replica.getStreams().stream()
                                .flatMap(stream -> stream.getGaps().stream())
                                .anyMatch(gap -> gap.maxLimit() < gap.end()));
    }

    /**
     * Returns a reply that is a miss for every session. A client would retry a refusal, and take it for a sign of the node's
     * state.
     */
    static Reply createUnusableReply(int nodeId, Request.Get request) {
        Dot[] dots = IntStream.rangeClosed(1, UNUSABLE_DOT_COUNT)
                .mapToObj(position -> Dot.forWrite(nodeId, position, request.key()))
                .toArray(Dot[]::new);
        return new Reply.Value(request.id(), Context.EMPTY.addDots(dots), null, null, 0, null, null);
    }
}
