package io.causalkv.protocol.site;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.site.SiteSession.Access;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A node's copy of its site's past, and its leases from one set of registrars. It exists while commands need it. */
final class LeaseHolder {
    private final SiteEnvironment environment;
    private final LocalNode node;
    private final Registrars registrars;
    private final long leaseId;
    private long attemptStartMicros;

    // By the index of the registrar in registrarIds.
    private final int[] registrarIds;
    private final SiteSessionMessage.Grant[] newestGrants;
    private final long[] leaseEndsMicros;
    private final long[] confirmedSequences;

    private Context past;
    /** Identifies the value of {@code past}. */
    private long sequence = 1;

    private long requiredSequence = 1;
    private long reportedSequence;
    private long reportedAtMicros;
    private int tickReportCount;

    // What a majority has granted.
    private long leaseEndMicros;
    private long readLeaseEndMicros;
    private long confirmedSequence;

    LeaseHolder(SiteEnvironment environment, Registrars registrars, Context past) {
        this.environment = environment;
        this.registrars = registrars;
        this.past = past;
        node = environment.node();
        leaseId = node.host().random().nextLong();
        attemptStartMicros = node.getMonotonicMicros();
        registrarIds = registrars.nodeIds().stream().toArray();
        newestGrants = new SiteSessionMessage.Grant[registrarIds.length];
        Arrays.fill(newestGrants, new SiteSessionMessage.Grant(leaseId, 0, 0, 0, 0, Context.EMPTY, null));
        leaseEndsMicros = new long[registrarIds.length];
        confirmedSequences = new long[registrarIds.length];
        sendRequiredReports();
    }

    /** Returns the copy, which covers every answered command under a lease for writes. */
    Context getPast() {
        return past;
    }

    /** Returns a context that covers every answered command, or null without a lease for {@code access}. */
    @Nullable
    Context findPast(Access access) {
        if (!hasLease(access)) {
            return null;
        }
        if (hasLease(Access.WRITE)) {
            return past;
        }
        Context bounded = environment.frontier().addGapDots(past);
        for (int index = 0; index < registrarIds.length; index++) {
            Context bound = newestGrants[index].lostPastBound();
            if (bound != null && node.getMonotonicMicros() < leaseEndsMicros[index]) {
                bounded = bounded.uniteWith(bound);
            }
        }
        return bounded;
    }

    boolean hasLease(Access access) {
        return node.getMonotonicMicros() < getLeaseEndMicros(access);
    }

    /** Counts the lease as missing only from now, because a registrar has returned and may soon grant it. */
    void restartAttempt() {
        attemptStartMicros = node.getMonotonicMicros();
    }

    /** Returns since when a holder without a lease has tried to get one. */
    long getLeaseMissingSinceMicros(Access access) {
        return Math.max(attemptStartMicros, getLeaseEndMicros(access));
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
                && tickReportCount < registrars.getBroadcastsPerTick()) {
            sendReports();
        }
    }

    void handleGrant(int registrarId, SiteSessionMessage.Grant grant) {
        int index = Arrays.binarySearch(registrarIds, registrarId);
        if (grant.leaseId() != leaseId || index < 0) {
            return;
        }
        checkInvariant(
                grant.confirmedSequence() <= sequence,
                "registrarId=%d has confirmedSequence=%d above sequence=%d",
                registrarId,
                grant.confirmedSequence(),
                sequence);
        SiteSessionMessage.Grant previous = newestGrants[index];
        boolean continues = grant.incarnation() == previous.incarnation();
        if (!continues || grant.round() > previous.round()) {
            setPast(environment.applyChange(past, continues ? previous.past() : Context.EMPTY, grant.past()));
            newestGrants[index] = grant;
            sendReport(index);
        } else if (grant.round() == previous.round()) {
            // The bound shrinks as nodes return.
            newestGrants[index] = grant;
        }
        if (!continues) {
            // A confirmation counts only under a lease of the same incarnation, since the next may have lost it.
            leaseEndsMicros[index] = 0;
            confirmedSequences[index] = 0;
        }
        leaseEndsMicros[index] =
                Math.max(leaseEndsMicros[index], grant.leaseStartMicros() + environment.getLeaseMicros());
        confirmedSequences[index] = Math.max(confirmedSequences[index], grant.confirmedSequence());
        readLeaseEndMicros = findMajorityValue(other -> leaseEndsMicros[other]);
        leaseEndMicros =
                findMajorityValue(other -> newestGrants[other].lostPastBound() == null ? leaseEndsMicros[other] : 0);
        node.host().clock().refreshMonotonicClock();
        confirmedSequence = Math.max(
                confirmedSequence,
                findMajorityValue(
                        other -> node.getMonotonicMicros() < leaseEndsMicros[other] ? confirmedSequences[other] : 0));
    }

    /** Begins a tick, before its proposals. */
    void compactPast() {
        setPast(environment.frontier().compactContext(past));
    }

    /** Ends a tick, after its proposals. */
    void sendPeriodicReports() {
        tickReportCount = 0;
        sendRequiredReports();
        long intervalMicros = hasLease(Access.READ) && confirmedSequence >= requiredSequence
                ? environment.getRenewalIntervalMicros()
                : environment.getResendIntervalMicros();
        if (node.getMonotonicMicros() - reportedAtMicros >= intervalMicros) {
            sendReports();
        }
    }

    /** Gives up the leases, so that no round waits for this node. The holder must not be used afterwards. */
    void releaseLeases() {
        for (int registrarId : registrarIds) {
            environment.sendMessage(registrarId, registrars, new SiteSessionMessage.Release(leaseId));
        }
    }

    private long getLeaseEndMicros(Access access) {
        return access == Access.READ ? readLeaseEndMicros : leaseEndMicros;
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
        for (int index = 0; index < registrarIds.length; index++) {
            sendReport(index);
        }
    }

    private void sendReport(int index) {
        environment.sendMessage(
                registrarIds[index],
                registrars,
                new SiteSessionMessage.Report(
                        leaseId, node.getMonotonicMicros(), sequence, newestGrants[index].round(), past));
    }

    /** Returns the highest value that a majority of the registrars has reached. */
    private long findMajorityValue(IntToLongFunction valueByIndex) {
        long[] sorted = new long[registrarIds.length];
        Arrays.setAll(sorted, valueByIndex);
        Arrays.sort(sorted);
        return sorted[sorted.length - registrars.getMajorityCount()];
    }
}
