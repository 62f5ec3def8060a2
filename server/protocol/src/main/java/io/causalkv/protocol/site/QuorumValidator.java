package io.causalkv.protocol.site;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.site.SiteSession.Access;
import java.util.Arrays;

/**
 * Validates grants with no clock. A tag is the number of the report, and a command needs a majority's answers to a report that was
 * sent after it arrived. One report serves all waiting commands, and stays inside the site while the site's lease grantors answer.
 *
 * <p>A lease grantor can confirm a past, lose its disk, and recover from others that have yet to receive that past. A confirmation
 * therefore counts only once a majority has answered a report that was sent after each of them had confirmed.
 */
final class QuorumValidator implements GrantValidator {
    private static final long UNCONFIRMED = Long.MAX_VALUE;

    private final SiteEnvironment environment;
    private final LeaseGrantors leaseGrantors;
    private final LeaseGrantorLinks links;

    // The last report to all lease grantors. Those for commands repeat it, so that they start no round.
    private long reportedSequence;
    private Context reportedPast = Context.EMPTY;

    private long requestedNumber;
    private long sentNumber;
    private long previousTickNumber = LeaseGrantorLinks.NONE;
    private int tickReportCount;

    /** Whether the site's own lease grantors have left a report without a majority for a whole tick. */
    private boolean needsOtherSites;

    private long validSequence;

    /** Confirmed by a majority, and being validated if it exceeds {@code validSequence}. */
    private long candidateSequence;

    /** For each lease grantor, the first report that follows its confirmation of {@code candidateSequence}. */
    private final long[] minNumbers;

    QuorumValidator(SiteEnvironment environment, LeaseGrantors leaseGrantors, LeaseGrantorLinks links) {
        this.environment = environment;
        this.leaseGrantors = leaseGrantors;
        this.links = links;
        minNumbers = new long[links.getCount()];
    }

    @Override
    public void sendReports(long sequence, Context past) {
        reportedSequence = sequence;
        reportedPast = past;
        sendNumberedReport(true);
    }

    @Override
    public long computeMinTag(long minReportNumber) {
        return minReportNumber;
    }

    @Override
    public void requestReport(long minReportNumber) {
        requestedNumber = Math.max(requestedNumber, minReportNumber);
        sendRequestedReport();
    }

    @Override
    public void handleRound(int index, boolean continues, long sequence, Context past) {
        if (!continues) {
            minNumbers[index] = UNCONFIRMED;
        }
    }

    @Override
    public long validateConfirmations() {
        long answeredNumber = links.getMajorityTag(Access.READ);
        checkInvariant(
                answeredNumber <= sentNumber, "answeredNumber=%d exceeds sentNumber=%d", answeredNumber, sentNumber);
        if (candidateSequence > validSequence && Arrays.stream(minNumbers).anyMatch(this::isCandidateValidAt)) {
            validSequence = candidateSequence;
        }
        if (candidateSequence <= validSequence) {
            candidateSequence = links.findMajorityValue(links::getConfirmedSequence);
            Arrays.fill(minNumbers, UNCONFIRMED);
        }
        for (int index = 0; candidateSequence > validSequence && index < minNumbers.length; index++) {
            if (minNumbers[index] == UNCONFIRMED && links.getConfirmedSequence(index) >= candidateSequence) {
                requestedNumber = environment.nextReportNumber().get();
                minNumbers[index] = requestedNumber;
            }
        }
        sendRequestedReport();
        return validSequence;
    }

    @Override
    public void handleTick() {
        tickReportCount = 0;
        boolean neededOtherSites = needsOtherSites;
        needsOtherSites = links.findMajorityValue(this::getOwnSiteNumber) < previousTickNumber;
        if (needsOtherSites && !neededOtherSites) {
            requestedNumber = environment.nextReportNumber().get();
        }
        previousTickNumber = sentNumber;
        sendRequestedReport();
    }

    private long getOwnSiteNumber(int index) {
        return links.isAtOwnSite(index) ? links.getRecoveredTag(index) : LeaseGrantorLinks.NONE;
    }

    /** Returns whether a majority held the past of {@code candidateSequence} when the report {@code number} was sent. */
    private boolean isCandidateValidAt(long number) {
        return links.findMajorityValue(
                        index -> minNumbers[index] <= number ? links.getAnsweredTag(index) : LeaseGrantorLinks.NONE)
                >= number;
    }

    /** Once a tick has had its share of reports, the next waits for the answers to the last. */
    private void sendRequestedReport() {
        if (requestedNumber > sentNumber
                && (tickReportCount < leaseGrantors.getBroadcastsPerTick()
                        || links.getMajorityTag(Access.READ) >= sentNumber)) {
            tickReportCount++;
            sendNumberedReport(needsOtherSites || isCandidateConfirmedElsewhere());
        }
    }

    /** Returns whether the candidate's majority includes another site, as it does beside a slow disk. */
    private boolean isCandidateConfirmedElsewhere() {
        return candidateSequence > validSequence
                && links.findMajorityValue(index -> links.isAtOwnSite(index) ? links.getConfirmedSequence(index) : 0)
                        < candidateSequence;
    }

    private void sendNumberedReport(boolean includesOtherSites) {
        sentNumber = environment.nextReportNumber().getAndIncrement();
        var report =
                new SiteSessionMessage.NumberedReport(links.getHolderId(), sentNumber, reportedSequence, reportedPast);
        for (int index = 0; index < links.getCount(); index++) {
            if (includesOtherSites || links.isAtOwnSite(index)) {
                links.sendMessage(index, report);
            }
        }
    }
}
