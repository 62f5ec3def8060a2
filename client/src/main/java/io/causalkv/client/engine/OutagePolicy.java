package io.causalkv.client.engine;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Locator;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import java.util.List;

/**
 * Recognizes an operation that cannot succeed during a known outage, so that it fails without retrying until its
 * timeout. Every replica must be either down for longer than the cluster needs to adapt, or must itself have refused the
 * operation for a reason that lasts. A replica that has just failed or returned makes the operation wait as usual.
 */
final class OutagePolicy {
    /** How long an operation waits for a replica that the cluster reports as down, but that may answer a probe. */
    private static final long PROBE_WAIT_MICROS = 200_000;

    /** How long after a node has left the live set the others have taken over its work, as far as they can. */
    private static final long FAILOVER_MICROS = 1_250_000;

    /** How much longer an operation waits that began before then, in case the node is only restarting. */
    private static final long RESTART_WAIT_MICROS = 600_000;

    enum Verdict {
        MAY_SUCCEED,
        /** The operation cannot succeed, unless a ping in flight shows otherwise. */
        PROBING,
        CANNOT_SUCCEED
    }

    private OutagePolicy() {}

    /** Returns whether a node will repeat {@code refusal} for as long as an outage lasts. */
    static boolean isLasting(Reply.Failure refusal) {
        ErrorCode code = refusal.code();
        return !refusal.canWait()
                && (code == ErrorCode.NOT_ENOUGH_REPLICAS
                        || code == ErrorCode.REPLICA_BEHIND
                        || code == ErrorCode.CONTEXT_EXCEEDS_CAP
                        || code == ErrorCode.ISOLATED
                        || code == ErrorCode.STORAGE_UNAVAILABLE);
    }

    /**
     * Returns whether all survivors will probably refuse a read: one already has, or the session lists a write of the
     * partition whose origin has failed. Such a write would have been handed off if any survivor held it.
     */
    static boolean expectsReadRefusals(Operation operation, Shard target, long nowMicros) {
        ClusterView view = operation.dispatcher.view;
        if (operation.lastingRefusalMask != 0) {
            return !operation.isWrite()
                    && operation.allowsHedging()
                    && target.members().stream().anyMatch(member -> !view.isLive(member.nodeId()));
        }
        Context context = operation.getReadContext();
        for (int index = 0; index < context.getDotCount(); index++) {
            Dot dot = context.getDot(index);
            if (Long.compareUnsigned(dot.locator() ^ operation.key.getLocator(), Locator.SORT_HASH_COUNT) < 0
                    && view.getDownMicros(dot.origin(), nowMicros) >= FAILOVER_MICROS) {
                return true;
            }
        }
        return false;
    }

    /** Judges an operation that has tried every usable replica. */
    static Verdict judgeOperation(Operation operation, Shard target, Binding route, long nowMicros) {
        ClusterView view = operation.dispatcher.view;
        boolean hasFailedMember = false;
        boolean probing = view.getAgeMicros(nowMicros) > PROBE_WAIT_MICROS;
        List<Member> members = target.members();
        for (int index = 0; index < members.size(); index++) {
            if (!Router.isCandidate(operation, members.get(index))) {
                continue;
            }
            NodeLink link = route.getLink(members.get(index).nodeId());
            boolean refused =
                    (operation.lastingRefusalMask >> index & 1) != 0 || isWriteFutile(operation, link, nowMicros);
            boolean failed = hasFailed(operation, link, nowMicros);
            if (hasJustReturned(view, link, nowMicros)
                    || (!refused && (!failed || mayAnswer(view, link) || awaitsReply(operation, link, nowMicros)))) {
                return Verdict.MAY_SUCCEED;
            }
            hasFailedMember |= failed;
            probing |= !refused && !link.isConfirmedDown(nowMicros);
        }
        if (!hasFailedMember) {
            return Verdict.MAY_SUCCEED;
        }
        return probing && operation.getAgeMicros(nowMicros) < PROBE_WAIT_MICROS
                ? Verdict.PROBING
                : Verdict.CANNOT_SUCCEED;
    }

    /** Returns whether a request for any node began at {@code startMicros} in a known outage, and no probe has succeeded. */
    static boolean isClusterUnreachable(Dispatcher dispatcher, long startMicros, long nowMicros) {
        return dispatcher.view.wasExpiredAt(startMicros)
                && nowMicros - startMicros >= PROBE_WAIT_MICROS
                && dispatcher.links.getLinks().stream()
                        .noneMatch(link -> link.isReturning(nowMicros)
                                || (link.isUsable() && link.getStateAgeMicros(nowMicros) < FAILOVER_MICROS));
    }

    /** Returns whether both the cluster and this client's own probes find all replicas but {@code survivor} down. */
    static boolean isSoleSurvivor(Operation operation, Shard target, Binding route, NodeLink survivor, long nowMicros) {
        ClusterView view = operation.dispatcher.view;
        for (Member member : target.members()) {
            if (member.nodeId() != survivor.node.id()
                    && !(view.getDownMicros(member.nodeId(), nowMicros) >= FAILOVER_MICROS
                            && route.getLink(member.nodeId()).isConfirmedDown(nowMicros))) {
                return false;
            }
        }
        return target.members().size() > 1
                && view.getAgeMicros(nowMicros) < PingSchedule.ACTIVE_INTERVAL_MICROS + PROBE_WAIT_MICROS;
    }

    /** Returns whether the refusal of {@code link}'s node would arrive too late for a fast failure. */
    static boolean isDistant(NodeLink link) {
        return link.getHandshakeMicros() + link.getRoundTripMicros() > PROBE_WAIT_MICROS;
    }

    /**
     * Returns whether a write need not be sent to {@code link}'s node: another replica has refused it for the outage, and
     * this one has both left the live set and reported itself unavailable, as a node with a stalled disk does.
     */
    static boolean isWriteFutile(Operation operation, NodeLink link, long nowMicros) {
        return operation.lastingRefusalMask != 0
                && operation.isWrite()
                && link.isReady()
                && !link.isAvailable()
                && !link.isReturning(nowMicros)
                && operation.dispatcher.view.getDownMicros(link.node.id(), nowMicros) >= FAILOVER_MICROS;
    }

    /**
     * With no live set, only an operation that began after the outage was known counts all nodes as failed. A live node
     * counts as failed if this client's connection to it has timed out.
     */
    private static boolean hasFailed(Operation operation, NodeLink link, long nowMicros) {
        ClusterView view = operation.dispatcher.view;
        long ageMicros = operation.getAgeMicros(nowMicros);
        return view.getDownMicros(link.node.id(), nowMicros)
                        >= FAILOVER_MICROS + Math.min(ageMicros, RESTART_WAIT_MICROS)
                || view.wasExpiredAt(nowMicros - ageMicros)
                || (view.hasLiveNodes() && view.isLive(link.node.id()) && link.hasTimedOut());
    }

    private static boolean mayAnswer(ClusterView view, NodeLink link) {
        return link.isUsable() && (!view.hasLiveNodes() || (link.isReady() && !link.isSilent()));
    }

    /** A node whose replicas all lag is not in the live set, but still answers, sometimes later than expected. */
    private static boolean awaitsReply(Operation operation, NodeLink link, long nowMicros) {
        return operation.hasAttemptAt(link)
                && link.isUsable()
                && nowMicros - link.getLastReplyMicros() < FAILOVER_MICROS;
    }

    private static boolean hasJustReturned(ClusterView view, NodeLink link, long nowMicros) {
        return view.hasJustReturned(link.node.id(), nowMicros) || link.isReturning(nowMicros);
    }
}
