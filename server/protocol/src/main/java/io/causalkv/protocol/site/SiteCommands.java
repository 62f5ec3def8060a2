package io.causalkv.protocol.site;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.protocol.site.SiteSession.Listener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commands of this node that wait for the site's past, or for their results to become part of it.
 *
 * <p>Every request of the site carries the explicit dots of that past, so there must be few. A result whose dots exceed
 * this node's share of {@link #MAX_PENDING_DOTS} waits until the frontier covers them. Only a dot that no reachable
 * replica holds is always added, since the frontier will not cover it.
 */
final class SiteCommands {
    private static final int MAX_PENDING_DOTS = 32;

    /** For how many lease durations after the last command the node goes on reporting. */
    private static final int IDLE_LEASE_COUNT = 5;

    /** How many lease durations a command waits. A failure delays both leases and the frontier by less. */
    private static final int WAIT_LEASE_COUNT = 5;

    private record PastWaiter(Access access, long minReportNumber, long startMicros, Listener listener) {}

    private record Result(Context context, long versionFloor, long deadlineMicros, Listener listener) {}

    private record Proposal(Result result, long sequence, Context past) {}

    private final SiteEnvironment environment;
    private final LocalNode node;
    private final Queue<PastWaiter> readWaiters = new ArrayDeque<>();
    private final Queue<PastWaiter> writeWaiters = new ArrayDeque<>();
    private final Queue<Result> uncoveredResults = new ArrayDeque<>();
    private final Queue<Proposal> proposals = new ArrayDeque<>();
    /** The dots that this node has added to the past and that the frontier has yet to cover. */
    private final List<Dot> pendingDots = new ArrayList<>();

    private LeaseGrantors leaseGrantors;
    private @Nullable PastHolder holder;
    /** Every command that starts from now on has this in its past. */
    private Context confirmedPast = Context.EMPTY;

    private long usedAtMicros;

    SiteCommands(SiteEnvironment environment, LeaseGrantors leaseGrantors) {
        this.environment = environment;
        this.leaseGrantors = leaseGrantors;
        node = environment.node();
    }

    int getSiteId() {
        return leaseGrantors.siteId();
    }

    /** Returns what this node knows of the site's past, which may be incomplete. */
    Context getKnownPast() {
        return holder == null ? confirmedPast : holder.getPast();
    }

    @Nullable
    Context findPast(Access access, long minReportNumber) {
        usedAtMicros = node.getMonotonicMicros();
        Context past = holder == null ? null : holder.findPast(access, minReportNumber);
        MovingClients movingClients = environment.movingClients();
        if (past == null || !movingClients.isActive()) {
            return past;
        }
        SiteFrontier frontier = environment.frontier();
        return movingClients.mayStartCommand()
                ? frontier.addGapDots(past)
                        .uniteWith(frontier.getLimits())
                        .uniteWith(movingClients.getStrandedDots().getStrandedPast())
                : null;
    }

    private boolean isShared(Context context, long versionFloor) {
        return versionFloor <= confirmedPast.getMaxPosition()
                && confirmedPast.uniteWith(context).equals(confirmedPast);
    }

    void requestPast(long minReportNumber) {
        useHolder().requestPast(minReportNumber);
    }

    void awaitPast(Access access, long minReportNumber, Listener listener) {
        requestPast(minReportNumber);
        (access == Access.READ ? readWaiters : writeWaiters)
                .add(new PastWaiter(access, minReportNumber, node.getMonotonicMicros(), listener));
        finishCommands();
    }

    void shareResult(Context context, long versionFloor, Listener listener) {
        // A transaction needs the floor itself, and a plain write only a past that has reached it.
        boolean hasLevel6 = FeatureLevels.hasLevel6(node.getMap());
        Context added = hasLevel6 && versionFloor > FloorDot.findFloor(confirmedPast)
                ? FloorDot.addFloor(context, versionFloor)
                : context;
        long minPosition = hasLevel6 ? 0 : versionFloor;
        if (isShared(added, minPosition) && environment.movingClients().mayAnswer(context)) {
            listener.handleOutcome(null);
            return;
        }
        // After maxClockAheadMicros, the time of every node is above minPosition, whether it has been shared or not.
        long waitMicros = added.equals(Context.EMPTY) ? node.config().maxClockAheadMicros() : getWaitMicros();
        proposeOrQueue(new Result(added, minPosition, node.getMonotonicMicros() + waitMicros, listener));
        useHolder().sendRequiredReports();
        finishCommands();
    }

    void handleGrant(int leaseGrantorId, SiteSessionMessage.Grant grant) {
        if (holder == null) {
            environment.sendMessage(leaseGrantorId, leaseGrantors, new SiteSessionMessage.Release(grant.holderId()));
        } else {
            holder.handleGrant(leaseGrantorId, grant);
            finishCommands();
        }
    }

    void handleRecovering() {
        if (holder != null) {
            holder.restartAttempt();
        }
    }

    /** In a new term or at a new feature level, replaces the holder and proposes again what the former lease grantors have not confirmed. */
    void setLeaseGrantors(LeaseGrantors newLeaseGrantors) {
        boolean sameTerm = newLeaseGrantors.isSameTerm(leaseGrantors);
        leaseGrantors = newLeaseGrantors;
        if (holder != null && holder.isObsolete()) {
            holder.releaseHolder();
        } else if (sameTerm) {
            return;
        }
        holder = holder == null ? null : new PastHolder(environment, leaseGrantors, holder.getPast());
        while (!proposals.isEmpty()) {
            uncoveredResults.add(proposals.remove().result);
        }
    }

    /** Fails all commands, because the node has left the map. */
    void failCommands(Refusal refusal) {
        Stream.concat(readWaiters.stream(), writeWaiters.stream())
                .forEach(waiter -> waiter.listener.handleOutcome(refusal));
        uncoveredResults.forEach(result -> result.listener.handleOutcome(refusal));
        proposals.forEach(proposal -> proposal.result.listener.handleOutcome(refusal));
    }

    void handleTick() {
        PastHolder current = holder;
        if (current == null) {
            return;
        }
        if (!(readWaiters.isEmpty() && writeWaiters.isEmpty() && uncoveredResults.isEmpty() && proposals.isEmpty())) {
            usedAtMicros = node.getMonotonicMicros();
        } else if (node.getMonotonicMicros() - usedAtMicros > IDLE_LEASE_COUNT * environment.getLeaseMicros()) {
            current.releaseHolder();
            holder = null;
            return;
        }
        current.compactPast();
        pendingDots.removeIf(dot -> !environment.frontier().isPending(dot));
        retryUncoveredResults();
        current.sendPeriodicReports();
        finishCommands();
    }

    private void retryUncoveredResults() {
        long frontierTimestamp = environment.frontier().getLimits().getTimestamp();
        for (int remainingCount = uncoveredResults.size(); remainingCount > 0; remainingCount--) {
            Result result = uncoveredResults.remove();
            if (node.getMonotonicMicros() >= result.deadlineMicros) {
                result.listener.handleOutcome(new Refusal(
                        ErrorCode.TIMEOUT,
                        "the frontier of node " + node.id() + " has not reached the result, so the other connections"
                                + " of the site cannot depend on it",
                        false));
            } else if (result.context.getMaxPosition() <= frontierTimestamp || countFreeDots() > 0) {
                proposeOrQueue(result);
            } else {
                uncoveredResults.add(result);
            }
        }
    }

    private void proposeOrQueue(Result result) {
        PastHolder current = useHolder();
        Context frontier = environment.frontier().getLimits();
        List<Dot> addedDots = result.context.getDots().stream()
                .filter(dot -> environment.frontier().isPending(dot)
                        && !current.getPast().listsDot(dot))
                .toList();
        if (addedDots.size() > countFreeDots()
                || !environment.movingClients().mayAnswer(result.context)
                || result.versionFloor > frontier.getTimestamp()) {
            uncoveredResults.add(result);
            return;
        }
        pendingDots.addAll(addedDots);
        // If the past must grow, it takes the whole frontier, so that one round serves the following reads too.
        boolean grows = !current.getPast().uniteWith(result.context).equals(current.getPast())
                || result.versionFloor > current.getPast().getMaxPosition();
        long sequence = current.proposePast(
                grows ? environment.frontier().addGapDots(result.context).uniteWith(frontier) : Context.EMPTY);
        proposals.add(new Proposal(result, sequence, current.getPast()));
    }

    /** Returns 0 under a heavy load, where a few dots would enlarge every request and spare few commands the wait. */
    private int countFreeDots() {
        int maxCount = MAX_PENDING_DOTS / leaseGrantors.siteNodeCount();
        return uncoveredResults.size() > maxCount ? 0 : Math.max(0, maxCount - pendingDots.size());
    }

    private void finishCommands() {
        PastHolder current = holder;
        if (current == null) {
            return;
        }
        finishWaiters(readWaiters, current);
        finishWaiters(writeWaiters, current);
        long nowMicros = node.getMonotonicMicros();
        while (!proposals.isEmpty()) {
            Proposal proposal = proposals.element();
            boolean confirmed = proposal.sequence <= current.getConfirmedSequence();
            if (confirmed) {
                confirmedPast = proposal.past;
            } else if (nowMicros < proposal.result.deadlineMicros) {
                break;
            }
            proposals.remove().result.listener.handleOutcome(confirmed ? null : refuseWithoutMajority());
        }
    }

    private void finishWaiters(Queue<PastWaiter> waiters, PastHolder current) {
        while (!waiters.isEmpty()) {
            boolean hasPast = current.hasPast(waiters.element().access, waiters.element().minReportNumber);
            if (hasPast && environment.movingClients().mayStartCommand()) {
                waiters.remove().listener.handleOutcome(null);
            } else if (node.getMonotonicMicros() >= computeDeadline(waiters.element(), current)) {
                waiters.remove().listener.handleOutcome(hasPast ? refuseWithOldFrontier() : refuseWithoutMajority());
            } else {
                break;
            }
        }
    }

    /** Once a majority has been missing for the whole wait, a command fails after one more attempt to get it. */
    private long computeDeadline(PastWaiter waiter, PastHolder current) {
        return Math.max(
                Math.min(current.getMajorityMissingSinceMicros(waiter.access), waiter.startMicros) + getWaitMicros(),
                waiter.startMicros + environment.getResendIntervalMicros());
    }

    private Refusal refuseWithOldFrontier() {
        return new Refusal(
                ErrorCode.ISOLATED,
                "the frontier of node " + node.id()
                        + (environment.movingClients().mayHaveOtherHalf()
                                ? " omits three failure groups"
                                : " has stopped")
                        + ", so it may lack the writes of a client that a load"
                        + " balancer has moved from another site; a session with a token does not need it",
                false);
    }

    private Refusal refuseWithoutMajority() {
        NodeSet unconfirmedIds = LeaseGrantorTerm.findUnconfirmedNodeIds(node.getMap(), leaseGrantors.siteId());
        if (!unconfirmedIds.isEmpty()) {
            return new Refusal(
                    ErrorCode.ISOLATED,
                    "the nodes " + unconfirmedIds
                            + " were removed as dead, but may still serve the site's session; stop"
                            + " them and run 'topology confirm-stopped'; a session with a token does not need that",
                    false);
        }
        NodeSet silentIds = environment.frontier().findSilentNodeIds();
        String outage = silentIds.isEmpty()
                ? ""
                : " (after a reboot, a lost disk, or a restart without most sites, until the nodes " + silentIds
                        + " return)";
        return new Refusal(
                ErrorCode.ISOLATED,
                "the site's session needs a majority of the nodes " + leaseGrantors.nodeIds()
                        + ", which are unreachable"
                        + " from node " + node.id() + " or recovering" + outage
                        + "; a session with a token does not need them",
                false);
    }

    private PastHolder useHolder() {
        usedAtMicros = node.getMonotonicMicros();
        if (holder == null) {
            holder = new PastHolder(environment, leaseGrantors, confirmedPast);
        }
        return holder;
    }

    private long getWaitMicros() {
        return WAIT_LEASE_COUNT * environment.getLeaseMicros();
    }
}
