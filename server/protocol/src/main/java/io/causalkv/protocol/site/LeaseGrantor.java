package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records the session of one site, and answers the reports of its holders with the past.
 *
 * <p>Additions to the past are confirmed in <em>rounds</em>, one at a time. A round ends when its record is durable. At feature
 * level 4 it also sends the past to all holders, and waits until each has acknowledged it or has outlived its holder.
 */
final class LeaseGrantor {
    private static final class Holder {
        private final long id;
        private final int nodeId;
        private long reportTag;
        private boolean hasLease;
        private long leaseEndMicros;
        private long reportedAtMicros;
        private long nextResendMicros;
        private long acknowledgedRound;
        /** Until when the current round waits for the holder, or 0 if it does not. */
        private long awaitedUntilMicros;
        /** A holder that can send but not receive gets no renewal, which would delay every round. */
        private boolean missedRound;

        private Context reportedPast = Context.EMPTY;
        private long reportedSequence;
        /** The newest report that {@code roundPast} covers. */
        private long roundSequence;

        private long confirmedSequence;
        private boolean grantOutdated;

        Holder(long id, int nodeId) {
            this.nodeId = nodeId;
            this.id = id;
        }
    }

    private enum RoundState {
        LOGGING,
        AWAITING_HOLDERS,
        FINISHED
    }

    private enum Phase {
        RECOVERING,
        /** The recovery lacks only the past. Rounds run, and their grants are for reads alone. */
        READ_ONLY,
        RECOVERED,
        STOPPED
    }

    private final SiteEnvironment environment;
    private final LocalNode node;
    private final LeaseGrantors leaseGrantors;
    private final long incarnation;
    private final Map<Long, Holder> holdersById = new TreeMap<>();
    private final LeaseGrantorRecovery recovery;
    private Phase phase = Phase.RECOVERING;
    private Context past;
    private Context roundPast = Context.EMPTY;
    /** Whether {@code roundPast} includes the recovered past. */
    private boolean isRoundRecovered;

    private RoundState roundState = RoundState.FINISHED;
    /** Starts at the random {@code incarnation}, so that no acknowledgment to an earlier one counts. */
    private long round;

    private int tickRoundCount;
    private boolean saved;

    LeaseGrantor(
            SiteEnvironment environment, LeaseGrantors leaseGrantors, Context past, LeaseGrantorRecovery recovery) {
        this.environment = environment;
        this.leaseGrantors = leaseGrantors;
        this.past = past;
        this.recovery = recovery;
        node = environment.node();
        incarnation = node.host().random().nextLong(1, Long.MAX_VALUE / 2);
        round = incarnation;
    }

    /** Returns whether the lease grantor has recovered the past, and has saved it since. */
    boolean hasSavedPast() {
        return saved;
    }

    private boolean isVoting() {
        return phase == Phase.READ_ONLY || phase == Phase.RECOVERED;
    }

    private boolean isRecovering() {
        return phase == Phase.RECOVERING || phase == Phase.READ_ONLY;
    }

    void handleNumberedReport(int senderId, SiteSessionMessage.NumberedReport report) {
        Holder holder = getHolder(senderId, report.holderId());
        if (report.number() > holder.reportTag) {
            holder.reportTag = report.number();
            holder.grantOutdated = true;
            addReportedPast(holder, report.sequence(), report.past());
        }
    }

    void handleReport(int senderId, SiteSessionMessage.Report report) {
        long nowMicros = node.getMonotonicMicros();
        Holder holder = getHolder(senderId, report.holderId());
        if (report.sequence() < holder.reportedSequence) {
            return;
        }
        holder.hasLease = true;
        holder.missedRound &= report.acknowledgedRound() == holder.acknowledgedRound;
        holder.acknowledgedRound = report.acknowledgedRound();
        if (holder.acknowledgedRound == round) {
            holder.awaitedUntilMicros = 0;
        }
        if (!holder.missedRound) {
            holder.reportTag = report.sentAtMicros();
            holder.leaseEndMicros = nowMicros + environment.getGrantedLeaseMicros();
        }
        holder.grantOutdated |= nowMicros >= holder.nextResendMicros;
        addReportedPast(holder, report.sequence(), report.past());
    }

    private Holder getHolder(int senderId, long holderId) {
        if (isRecovering() && (!holdersById.containsKey(holderId) || recovery.isWithinNormalDuration())) {
            environment.sendMessage(senderId, leaseGrantors, new SiteSessionMessage.Recovering());
        }
        return holdersById.computeIfAbsent(holderId, id -> new Holder(id, senderId));
    }

    private void addReportedPast(Holder holder, long sequence, Context reportedPast) {
        past = environment.applyChange(past, holder.reportedPast, reportedPast);
        holder.reportedPast = reportedPast;
        holder.reportedAtMicros = node.getMonotonicMicros();
        holder.reportedSequence = sequence;
        if (isVoting() && past.equals(roundPast)) {
            holder.roundSequence = sequence;
            if (roundState == RoundState.FINISHED) {
                confirmRoundSequence(holder);
            }
        }
        advanceRounds();
        sendOutdatedGrant(holder);
    }

    void handleRelease(long holderId) {
        holdersById.remove(holderId);
        advanceRounds();
    }

    void handlePastReply(int senderId, SiteSessionMessage.PastReply reply) {
        past = environment.unitePasts(past, reply.past());
        if (isRecovering()) {
            recovery.handleReply(senderId, reply);
        }
        advanceRounds();
    }

    /** Ends the lease grantor's part, at the end of its term. It confirms and logs nothing more. */
    void stopLeaseGrantor() {
        holdersById.clear();
        phase = Phase.STOPPED;
    }

    void handleTick() {
        tickRoundCount = 0;
        if (isRecovering() || !holdersById.isEmpty()) {
            long expiredBeforeMicros = node.getMonotonicMicros() - environment.getGrantedLeaseMicros();
            holdersById.values().removeIf(holder -> holder.reportedAtMicros < expiredBeforeMicros);
            advanceRounds();
        }
    }

    private void advanceRecovery() {
        recovery.sendDueRequests(!holdersById.isEmpty());
        boolean isComplete = recovery.advanceRecovery();
        // A past with a higher epoch shows that this node has forgotten a map, which may have ended the term.
        if (past.getEpoch() > node.getMap().getEpoch()) {
            return;
        }
        if (isComplete) {
            phase = Phase.RECOVERED;
            past = environment.unitePasts(past, environment.frontier().getLimits());
        } else if (!holdersById.isEmpty() && recovery.canGrantReadLeases()) {
            phase = Phase.READ_ONLY;
        }
    }

    private void advanceRounds() {
        if (isRecovering()) {
            advanceRecovery();
        }
        if (!isVoting()) {
            return;
        }
        boolean finishes = roundState == RoundState.AWAITING_HOLDERS && !isAwaitingHolder();
        if (finishes) {
            finishRound();
        }
        boolean starts = roundState == RoundState.FINISHED
                && (!past.equals(roundPast) || (phase == Phase.RECOVERED && !isRoundRecovered))
                && tickRoundCount < leaseGrantors.getBroadcastsPerTick();
        if (starts) {
            startRound();
        }
        if (finishes || starts) {
            holdersById.values().forEach(this::sendOutdatedGrant);
        }
    }

    private boolean isAwaitingHolder() {
        long nowMicros = node.getMonotonicMicros();
        return holdersById.values().stream().anyMatch(holder -> nowMicros < holder.awaitedUntilMicros);
    }

    private void startRound() {
        round++;
        tickRoundCount++;
        roundPast = past;
        isRoundRecovered = phase == Phase.RECOVERED;
        roundState = RoundState.LOGGING;
        for (Holder holder : holdersById.values()) {
            holder.awaitedUntilMicros = holder.leaseEndMicros;
            holder.roundSequence = holder.reportedSequence;
            holder.grantOutdated |= holder.hasLease;
        }
        if (isRoundRecovered) {
            environment.records().savePast(leaseGrantors, roundPast, this::handleRoundSaved);
        } else {
            environment.records().savePartialPast(leaseGrantors, roundPast, this::handleRoundSaved);
        }
    }

    private void handleRoundSaved() {
        roundState = RoundState.AWAITING_HOLDERS;
        saved = isRoundRecovered;
        advanceRounds();
        environment.localDelivery().run();
    }

    private void finishRound() {
        roundState = RoundState.FINISHED;
        for (Holder holder : holdersById.values()) {
            holder.missedRound |= holder.awaitedUntilMicros != 0;
            confirmRoundSequence(holder);
        }
    }

    private static void confirmRoundSequence(Holder holder) {
        holder.grantOutdated |= holder.confirmedSequence != holder.roundSequence;
        holder.confirmedSequence = holder.roundSequence;
    }

    private void sendOutdatedGrant(Holder holder) {
        if (!holder.grantOutdated || !isVoting()) {
            return;
        }
        Context lostPastBound = isRoundRecovered ? null : recovery.findLostPastBound();
        if (isRoundRecovered || lostPastBound != null) {
            holder.grantOutdated = false;
            holder.nextResendMicros = node.getMonotonicMicros() + environment.getResendIntervalMicros();
            environment.sendMessage(
                    holder.nodeId,
                    leaseGrantors,
                    new SiteSessionMessage.Grant(
                            holder.id,
                            holder.reportTag,
                            holder.confirmedSequence,
                            incarnation,
                            round,
                            roundPast,
                            lostPastBound));
        }
    }
}
