package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records the session of one site, and grants leases on it.
 *
 * <p>Additions to the past are confirmed in <em>rounds</em>, one at a time. A round logs the past and sends it to all
 * holders. It ends when the record is durable, and each holder has acknowledged it or has outlived the lease that it had
 * at the start of the round. Any later lease arrives together with the past of the round.
 */
final class Registrar {
    private static final class Lease {
        private final long id;
        private final int holderId;
        /** On the holder's clock. */
        private long startMicros;

        private long endMicros;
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

        Lease(long id, int holderId) {
            this.holderId = holderId;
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
        /** The recovery lacks only the past. Rounds run, and their leases are for reads alone. */
        READ_ONLY,
        RECOVERED,
        STOPPED
    }

    private final SiteEnvironment environment;
    private final LocalNode node;
    private final Registrars registrars;
    private final long incarnation;
    private final Map<Long, Lease> leasesById = new TreeMap<>();
    private final RegistrarRecovery recovery;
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

    Registrar(SiteEnvironment environment, Registrars registrars, Context past, RegistrarRecovery recovery) {
        this.environment = environment;
        this.registrars = registrars;
        this.past = past;
        this.recovery = recovery;
        node = environment.node();
        incarnation = node.host().random().nextLong(1, Long.MAX_VALUE / 2);
        round = incarnation;
    }

    /** Returns whether the registrar has recovered the past, and has saved it since. */
    boolean hasSavedPast() {
        return saved;
    }

    private boolean isVoting() {
        return phase == Phase.READ_ONLY || phase == Phase.RECOVERED;
    }

    private boolean isRecovering() {
        return phase == Phase.RECOVERING || phase == Phase.READ_ONLY;
    }

    void handleReport(int holderId, SiteSessionMessage.Report report) {
        long nowMicros = node.getMonotonicMicros();
        if (isRecovering() && (!leasesById.containsKey(report.leaseId()) || recovery.isWithinNormalDuration())) {
            environment.sendMessage(holderId, registrars, new SiteSessionMessage.Recovering());
        }
        Lease lease = leasesById.computeIfAbsent(report.leaseId(), id -> new Lease(id, holderId));
        if (report.sequence() < lease.reportedSequence) {
            return;
        }
        past = environment.applyChange(past, lease.reportedPast, report.past());
        lease.reportedPast = report.past();
        lease.reportedAtMicros = nowMicros;
        lease.reportedSequence = report.sequence();
        lease.missedRound &= report.acknowledgedRound() == lease.acknowledgedRound;
        lease.acknowledgedRound = report.acknowledgedRound();
        if (lease.acknowledgedRound == round) {
            lease.awaitedUntilMicros = 0;
        }
        if (!lease.missedRound) {
            lease.startMicros = report.sentAtMicros();
            lease.endMicros = nowMicros + environment.getGrantedLeaseMicros();
        }
        if (isVoting() && past.equals(roundPast)) {
            lease.roundSequence = report.sequence();
            if (roundState == RoundState.FINISHED) {
                confirmRoundSequence(lease);
            }
        }
        lease.grantOutdated |= nowMicros >= lease.nextResendMicros;
        advanceRounds();
        sendOutdatedGrant(lease);
    }

    void handleRelease(long leaseId) {
        leasesById.remove(leaseId);
        advanceRounds();
    }

    void handlePastReply(int senderId, SiteSessionMessage.PastReply reply) {
        past = environment.unitePasts(past, reply.past());
        if (isRecovering()) {
            recovery.handleReply(senderId, reply);
        }
        advanceRounds();
    }

    /** Ends the registrar's part, at the end of its term. It confirms and logs nothing more. */
    void stopRegistrar() {
        leasesById.clear();
        phase = Phase.STOPPED;
    }

    void handleTick() {
        tickRoundCount = 0;
        if (isRecovering() || !leasesById.isEmpty()) {
            long expiredBeforeMicros = node.getMonotonicMicros() - environment.getGrantedLeaseMicros();
            leasesById.values().removeIf(lease -> lease.reportedAtMicros < expiredBeforeMicros);
            advanceRounds();
        }
    }

    private void advanceRecovery() {
        recovery.sendDueRequests(!leasesById.isEmpty());
        boolean isComplete = recovery.advanceRecovery();
        // A past with a higher epoch shows that this node has forgotten a map, which may have ended the term.
        if (past.getEpoch() > node.getMap().getEpoch()) {
            return;
        }
        if (isComplete) {
            phase = Phase.RECOVERED;
            past = environment.unitePasts(past, environment.frontier().getLimits());
        } else if (!leasesById.isEmpty() && recovery.canGrantReadLeases()) {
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
                && tickRoundCount < registrars.getBroadcastsPerTick();
        if (starts) {
            startRound();
        }
        if (finishes || starts) {
            leasesById.values().forEach(this::sendOutdatedGrant);
        }
    }

    private boolean isAwaitingHolder() {
        long nowMicros = node.getMonotonicMicros();
        return leasesById.values().stream().anyMatch(lease -> nowMicros < lease.awaitedUntilMicros);
    }

    private void startRound() {
        round++;
        tickRoundCount++;
        roundPast = past;
        isRoundRecovered = phase == Phase.RECOVERED;
        roundState = RoundState.LOGGING;
        for (Lease lease : leasesById.values()) {
            lease.awaitedUntilMicros = lease.endMicros;
            lease.roundSequence = lease.reportedSequence;
            lease.grantOutdated = true;
        }
        if (isRoundRecovered) {
            environment.records().savePast(registrars, roundPast, this::handleRoundSaved);
        } else {
            environment.records().savePartialPast(registrars, roundPast, this::handleRoundSaved);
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
        for (Lease lease : leasesById.values()) {
            lease.missedRound |= lease.awaitedUntilMicros != 0;
            confirmRoundSequence(lease);
        }
    }

    private static void confirmRoundSequence(Lease lease) {
        lease.grantOutdated |= lease.confirmedSequence != lease.roundSequence;
        lease.confirmedSequence = lease.roundSequence;
    }

    private void sendOutdatedGrant(Lease lease) {
        if (!lease.grantOutdated || !isVoting()) {
            return;
        }
        Context lostPastBound = isRoundRecovered ? null : recovery.findLostPastBound();
        if (isRoundRecovered || lostPastBound != null) {
            lease.grantOutdated = false;
            lease.nextResendMicros = node.getMonotonicMicros() + environment.getResendIntervalMicros();
            environment.sendMessage(
                    lease.holderId,
                    registrars,
                    new SiteSessionMessage.Grant(
                            lease.id,
                            lease.startMicros,
                            lease.confirmedSequence,
                            incarnation,
                            round,
                            roundPast,
                            lostPastBound));
        }
    }
}
