package io.causalkv.protocol.site;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.site.SiteSession.Access;
import org.jspecify.annotations.Nullable;

/** A node's copy of its site's past, and its exchange with one set of lease grantors. It exists while commands need it. */
final class PastHolder {
    private final SiteEnvironment environment;
    private final LocalNode node;
    private final LeaseGrantors leaseGrantors;
    private final LeaseGrantorLinks links;
    private final GrantValidator validator;

    private long attemptStartMicros;
    private Context past;

    /** Identifies the value of {@code past}. */
    private long sequence = 1;

    private long requiredSequence = 1;
    private long reportedSequence;
    private long reportedAtMicros;
    private int tickReportCount;

    /** What a majority has confirmed. */
    private long confirmedSequence;

    PastHolder(SiteEnvironment environment, LeaseGrantors leaseGrantors, Context past) {
        this.environment = environment;
        this.leaseGrantors = leaseGrantors;
        this.past = past;
        node = environment.node();
        links = new LeaseGrantorLinks(environment, leaseGrantors);
        validator = FeatureLevels.hasLevel5(node.getMap())
                ? new QuorumValidator(environment, leaseGrantors, links)
                : new LeaseValidator(environment, links);
        attemptStartMicros = node.getMonotonicMicros();
        sendRequiredReports();
    }

    /** Returns whether the holder uses leases although the feature level no longer needs them. */
    boolean isObsolete() {
        return validator instanceof LeaseValidator && FeatureLevels.hasLevel5(node.getMap());
    }

    /** Returns the copy, which may lack what other nodes have shared. */
    Context getPast() {
        return past;
    }

    /** See {@link SiteSession#findPast}. */
    @Nullable
    Context findPast(Access access, long minReportNumber) {
        if (hasPast(Access.WRITE, minReportNumber)) {
            return past;
        }
        if (!hasPast(access, minReportNumber)) {
            return null;
        }
        Context bounded = environment.frontier().addGapDots(past);
        for (int index = 0; index < links.getCount(); index++) {
            Context bound = links.getNewestGrant(index).lostPastBound();
            if (bound != null && links.getAnsweredTag(index) >= validator.computeMinTag(minReportNumber)) {
                bounded = bounded.uniteWith(bound);
            }
        }
        return bounded;
    }

    boolean hasPast(Access access, long minReportNumber) {
        return links.getMajorityTag(access) >= validator.computeMinTag(minReportNumber);
    }

    /** Makes {@link #hasPast} true soon, if a majority is reachable. */
    void requestPast(long minReportNumber) {
        validator.requestReport(minReportNumber);
    }

    /** Counts the majority as missing only from now, because a lease grantor has returned and may soon answer. */
    void restartAttempt() {
        attemptStartMicros = node.getMonotonicMicros();
    }

    /** Returns since when the holder has tried in vain to get the answers of a majority. */
    long getMajorityMissingSinceMicros(Access access) {
        return Math.max(attemptStartMicros, links.getMajorityAnswerMicros(access));
    }

    long getConfirmedSequence() {
        return confirmedSequence;
    }

    /** Adds to the site's past. All of {@link #getPast} is shared once the returned sequence is confirmed. */
    long proposePast(Context added) {
        setPast(environment.unitePasts(past, added));
        requiredSequence = sequence;
        return sequence;
    }

    /** Reports what has been proposed, unless this tick has had its share of reports. */
    void sendRequiredReports() {
        if (requiredSequence > Math.max(reportedSequence, confirmedSequence)
                && tickReportCount < leaseGrantors.getBroadcastsPerTick()) {
            sendReports();
        }
    }

    void handleGrant(int leaseGrantorId, SiteSessionMessage.Grant grant) {
        int index = links.findIndex(leaseGrantorId);
        if (grant.holderId() != links.getHolderId() || index < 0) {
            return;
        }
        checkInvariant(
                grant.confirmedSequence() <= sequence,
                "leaseGrantorId=%d has confirmedSequence=%d above sequence=%d",
                leaseGrantorId,
                grant.confirmedSequence(),
                sequence);
        SiteSessionMessage.Grant previous = links.getNewestGrant(index);
        boolean continues = grant.incarnation() == previous.incarnation();
        links.recordGrant(index, grant);
        if (!continues || grant.round() > previous.round()) {
            setPast(environment.applyChange(past, continues ? previous.past() : Context.EMPTY, grant.past()));
            validator.handleRound(index, continues, sequence, past);
        }
        confirmedSequence = Math.max(confirmedSequence, validator.validateConfirmations());
    }

    /** Begins a tick, before its proposals. */
    void compactPast() {
        setPast(environment.frontier().compactContext(past));
    }

    /** Ends a tick, after its proposals. */
    void sendPeriodicReports() {
        tickReportCount = 0;
        validator.handleTick();
        sendRequiredReports();
        boolean isServing = confirmedSequence >= requiredSequence
                && node.getMonotonicMicros() - links.getMajorityAnswerMicros(Access.READ)
                        < environment.getLeaseMicros();
        long intervalMicros =
                isServing ? environment.getRenewalIntervalMicros() : environment.getResendIntervalMicros();
        if (node.getMonotonicMicros() - reportedAtMicros >= intervalMicros) {
            sendReports();
        }
    }

    /** Lets the lease grantors forget the holder, which must not be used afterwards. */
    void releaseHolder() {
        for (int index = 0; index < links.getCount(); index++) {
            links.sendMessage(index, new SiteSessionMessage.Release(links.getHolderId()));
        }
    }

    private void setPast(Context newPast) {
        if (!newPast.equals(past)) {
            past = newPast;
            sequence++;
        }
    }

    private void sendReports() {
        tickReportCount++;
        reportedSequence = sequence;
        reportedAtMicros = node.getMonotonicMicros();
        validator.sendReports(sequence, past);
    }
}
