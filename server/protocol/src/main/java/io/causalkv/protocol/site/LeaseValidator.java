package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.message.SiteSessionMessage;

/**
 * The validator of feature level 4, whose lease grantors answer at most eight reports a second. A tag is the holder's monotonic time, and
 * a grant is a lease from that time. It is unsafe if that clock stops, or if its rate differs by over 12% from a lease grantor's.
 */
record LeaseValidator(SiteEnvironment environment, LeaseGrantorLinks links) implements GrantValidator {
    @Override
    public void sendReports(long sequence, Context past) {
        for (int index = 0; index < links.getCount(); index++) {
            sendReport(index, sequence, past);
        }
    }

    @Override
    public long computeMinTag(long minReportNumber) {
        return environment.node().getMonotonicMicros() - environment.getLeaseMicros() + 1;
    }

    @Override
    public void handleRound(int index, boolean continues, long sequence, Context past) {
        sendReport(index, sequence, past);
    }

    /** A restarted lease grantor recovers only after its leases have expired. */
    @Override
    public long validateConfirmations() {
        environment.node().host().clock().refreshMonotonicClock();
        long minTag = computeMinTag(0);
        return links.findMajorityValue(
                index -> links.getAnsweredTag(index) >= minTag ? links.getConfirmedSequence(index) : 0);
    }

    private void sendReport(int index, long sequence, Context past) {
        long round = links.getNewestGrant(index).round();
        long nowMicros = environment.node().getMonotonicMicros();
        links.sendMessage(index, new SiteSessionMessage.Report(links.getHolderId(), nowMicros, sequence, round, past));
    }
}
