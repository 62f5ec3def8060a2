package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica for each attempt of an operation. A <em>pass</em> tries each usable replica once, cheapest first.
 */
final class Router {
    /** Above the cost of any queue: a node that is catching up would only spend time on refusing the request. */
    private static final long NOT_LIVE_PENALTY_MICROS = 3_600_000_000L;

    /** How long an operation with too few replicas up waits for one that has only just failed. */
    private static final long REPLICA_RETURN_WAIT_MICROS = 2_000_000;

    private Router() {}

    /** Sends, queues or postpones the next attempt of {@code operation}, or fails it. */
    static void routeAttempt(Operation operation, long nowMicros) {
        Dispatcher dispatcher = operation.dispatcher;
        SiteSelector selector = dispatcher.findSelector();
        if (selector == null) {
            operation.setTimer(operation.deadlineMicros);
            return;
        }
        Shard target = dispatcher.getMap().findShard(operation.key.getLocator());
        if (target == null) {
            StaleStatePolicy.handleUnknownHome(operation, nowMicros);
            return;
        }
        String feature = operation.findLevel5Feature();
        if (feature != null && !FeatureLevels.hasLevel5(dispatcher.getMap())) {
            StaleStatePolicy.handleMissingFeature(operation, feature, nowMicros);
            return;
        }
        Binding route = operation.binding == null || operation.binding.isClosed()
                ? selector.selectBinding(nowMicros)
                : operation.binding;
        if (!target.equals(operation.shard) || route != operation.binding) {
            operation.shard = target;
            operation.binding = route;
            operation.lastingRefusalMask = 0;
            operation.shedMask = 0;
            operation.triedMask = 0;
        }
        NodeLink link = selectReplica(operation, target, route, nowMicros);
        if (link == null) {
            QueuePolicy.leaveQueue(operation);
            finishPass(operation, target, route, nowMicros);
        } else if (!operation.hasSufficientTimeEstimate(nowMicros)) {
            link.refreshState(nowMicros);
            operation.lastFailure = new Failure(
                    ErrorCode.RECOVERING, "no node has reported the cluster's time within 500 ms of a request");
            operation.setTimer(nowMicros + 1);
        } else if (operation.needsConfirmedLink() && link.mayHaveFailedUnnoticed(nowMicros)) {
            link.refreshState(nowMicros);
            operation.setTimer(nowMicros + 1);
        } else if (!link.isAvailable() && operation.isAwaitingResponsiveNode()) {
            // A node that is catching up would refuse the hedge.
            operation.setTimer(nowMicros + operation.getRecheckMicros(2 * Operation.RECHECK_MICROS));
        } else if (operation.triedMask == 0 && !operation.tryStartPass(target, nowMicros)) {
            QueuePolicy.leaveQueue(operation);
            operation.setTimer(nowMicros + operation.getRecheckMicros(2 * Operation.RECHECK_MICROS));
        } else if (link.isSaturated() && !QueuePolicy.mayBypassQueue(operation, link, nowMicros)) {
            QueuePolicy.waitForCapacity(operation, link, nowMicros);
        } else if (!OutagePolicy.isSoleSurvivor(operation, target, route, link, nowMicros)) {
            if (operation.isWrite() && link.mayHaveFailedUnnoticed(nowMicros)) {
                // The other links must be open by the time the attempt is overdue, because the probes have ended by
                // then.
                probeReplicas(operation, target, route, nowMicros);
            }
            operation.sendAttempt(link, nowMicros);
            if (OutagePolicy.expectsReadRefusals(operation, target, nowMicros)) {
                sendToOtherSurvivors(operation, target, route, link, nowMicros);
            }
        } else if (operation.isWrite() && OutagePolicy.isDistant(link) && !operation.hasAttemptInFlight()) {
            probeReplicas(operation, target, route, nowMicros);
            operation.lastFailure = describeSoleSurvivor(operation);
            operation.failWithLastCause();
        } else {
            // The survivor decides, since it may reach a replica that neither the client nor its site can.
            operation.lastResort = true;
            operation.sendAttempt(link, nowMicros);
        }
    }

    static boolean isCandidate(Operation operation, Member member) {
        return operation.isWrite() ? member.isActive() : member.isServing();
    }

    /** Returns the cheapest usable replica that this pass has not tried, or null if there is none. */
    static @Nullable NodeLink selectReplica(Operation operation, Shard target, Binding route, long nowMicros) {
        Dispatcher dispatcher = operation.dispatcher;
        NodeLink best = null;
        long bestCost = Long.MAX_VALUE;
        int preferredNodeId = operation.selectPreferredNode(target);
        List<Member> members = target.members();
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if ((operation.triedMask >> index & 1) != 0 || !isCandidate(operation, member)) {
                continue;
            }
            NodeLink link = route.getLink(member.nodeId());
            boolean live = dispatcher.view.isLive(member.nodeId());
            if (live && !(link.isUsable() && link.isAvailable())) {
                link.refreshState(nowMicros);
                dispatcher.pings.requestPing();
            }
            // A write that is sent to a dead node becomes indeterminate, so a doubtful node must answer first.
            if (link.isUsable()
                    && (live || link.isReady())
                    && !operation.hasAttemptAt(link)
                    && !OutagePolicy.isWriteFutile(operation, link, nowMicros)) {
                if (member.nodeId() == preferredNodeId) {
                    return link;
                }
                long cost = link.computeCost(route.getSite(), nowMicros)
                        + (live && link.isAvailable() ? 0 : NOT_LIVE_PENALTY_MICROS);
                if (cost < bestCost) {
                    best = link;
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    /** Sends the rest of the pass at once, so that the round trips of the refusals do not add up. */
    private static void sendToOtherSurvivors(
            Operation operation, Shard target, Binding route, NodeLink firstLink, long nowMicros) {
        // An attempt that is answered or fails while it is sent has already routed or ended the operation.
        for (NodeLink link = firstLink; operation.hasAttemptAt(link); ) {
            NodeLink nextLink = selectReplica(operation, target, route, nowMicros);
            if (nextLink == null
                    || !operation.hasAttemptAt(link)
                    || !nextLink.isAvailable()
                    || nextLink.isSaturated()
                    || nextLink.isCongested()) {
                return;
            }
            operation.sendAttempt(nextLink, nowMicros);
            link = nextLink;
        }
    }

    private static void finishPass(Operation operation, Shard target, Binding route, long nowMicros) {
        if (operation.replicaBehind && !operation.lastResort) {
            operation.lastResort = true;
            operation.triedMask = operation.lastingRefusalMask;
            routeAttempt(operation, nowMicros);
            return;
        }
        connectThroughGateway(operation, target, route, nowMicros);
        Failure obstacle = probeReplicas(operation, target, route, nowMicros);
        operation.dispatcher.pings.requestPing();
        OutagePolicy.Verdict verdict = OutagePolicy.judgeOperation(operation, target, route, nowMicros);
        if (verdict == OutagePolicy.Verdict.CANNOT_SUCCEED) {
            Failure cause = obstacle != null ? obstacle : operation.lastFailure;
            operation.lastFailure = cause != null ? cause : describeUnreachable(operation);
            operation.failWithLastCause();
        } else if (verdict == OutagePolicy.Verdict.PROBING) {
            operation.setTimer(nowMicros + ClientEngine.TICK_MICROS);
        } else if (obstacle == null || operation.hasAttemptInFlight()) {
            operation.budgetRequired = operation.triedMask != 0;
            operation.recordRefusedPass(target, nowMicros);
            // A replica whose refusal lasts is not asked again while another one's answer is outstanding.
            operation.triedMask = operation.isAwaitingResponsiveNode() ? operation.lastingRefusalMask : 0;
            operation.startBackoff(nowMicros);
        } else if (obstacle.code().isRetryable() && operation.getAgeMicros(nowMicros) < REPLICA_RETURN_WAIT_MICROS) {
            // The pass stays open, so only a replica that returns gets an attempt.
            operation.lastFailure = obstacle;
            operation.setTimer(nowMicros + operation.getRecheckMicros(2 * Operation.RECHECK_MICROS));
        } else {
            operation.failOperation(obstacle.code(), obstacle.message());
        }
    }

    /**
     * If the client reaches no available replica that has not shed {@code operation}, connects through a node of its site to those that
     * the cluster reports as live.
     */
    private static void connectThroughGateway(Operation operation, Shard target, Binding route, long nowMicros) {
        Dispatcher dispatcher = operation.dispatcher;
        List<NodeLink> links = target.members().stream()
                .filter(member -> isCandidate(operation, member))
                .map(member -> route.getLink(member.nodeId()))
                .toList();
        Node gateway =
                links.stream().anyMatch(link -> link.isUsable() && link.isAvailable() && !operation.wasShedBy(link))
                        ? null
                        : route.findGateway();
        if (gateway == null
                || !dispatcher.view.hasLiveNodes()
                || !FeatureLevels.hasLevel5(dispatcher.getMap())
                || !dispatcher.getMap().allowsCopyAt(operation.key, gateway.siteId())) {
            return;
        }
        for (NodeLink link : links) {
            if (link.hasTimedOut() && dispatcher.view.isLive(link.node.id())) {
                link.connectThroughGateway(gateway, nowMicros);
            }
        }
    }

    /**
     * Probes the replicas that were passed over. Returns the cause if no further pass can succeed with those that are
     * up.
     */
    private static @Nullable Failure probeReplicas(Operation operation, Shard target, Binding route, long nowMicros) {
        Dispatcher dispatcher = operation.dispatcher;
        int candidateCount = 0;
        boolean anyUsable = false;
        Failure refusal = null;
        for (Member member : target.members()) {
            if (member.isServing()) {
                NodeLink link = route.getLink(member.nodeId());
                link.refreshState(nowMicros);
                anyUsable |= link.isUsable();
                candidateCount +=
                        link.isUsable() || link.isReturning(nowMicros) || dispatcher.view.isLive(member.nodeId())
                                ? 1
                                : 0;
                Failure failure = link.getFailure();
                if (failure != null && !failure.code().isRetryable()) {
                    refusal = new Failure(failure.code(), operation.describeNode(link) + ": " + failure.message());
                }
            }
        }
        if (refusal != null && !anyUsable) {
            return refusal;
        }
        if (!anyUsable && (operation.lastFailure == null || candidateCount == 0)) {
            operation.lastFailure = describeUnreachable(operation);
        }
        if (candidateCount == 1 && operation.isWrite()) {
            return describeSoleSurvivor(operation);
        }
        return candidateCount == 0 ? operation.lastFailure : null;
    }

    private static Failure describeUnreachable(Operation operation) {
        return new Failure(ErrorCode.UNREACHABLE, "no replica of key " + operation.key + " is reachable");
    }

    private static Failure describeSoleSurvivor(Operation operation) {
        return new Failure(
                ErrorCode.NOT_ENOUGH_REPLICAS,
                "only one replica of key " + operation.key + " is up, and a write needs two");
    }
}
