package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.message.SiteSessionMessage.Grant;
import io.causalkv.protocol.site.SiteSession.Access;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** What one holder has received from the current incarnation of each lease grantor, by the lease grantor's index. */
final class LeaseGrantorLinks {
    /** Below every {@link Grant#reportTag} and every monotonic time. */
    static final long NONE = Long.MIN_VALUE / 2;

    private final SiteEnvironment environment;
    private final LeaseGrantors leaseGrantors;
    private final long holderId;
    private final int[] leaseGrantorIds;
    private final Grant[] newestGrants;
    private final long[] answeredTags;
    private final long[] confirmedSequences;

    // By the ordinal of an Access.
    private final long[] majorityTags = {NONE, NONE};
    private final long[] majorityAnswersMicros = {NONE, NONE};

    LeaseGrantorLinks(SiteEnvironment environment, LeaseGrantors leaseGrantors) {
        this.environment = environment;
        this.leaseGrantors = leaseGrantors;
        holderId = environment.node().host().random().nextLong();
        leaseGrantorIds = leaseGrantors.nodeIds().stream().toArray();
        newestGrants = new Grant[leaseGrantorIds.length];
        Arrays.fill(newestGrants, new Grant(holderId, NONE, 0, 0, 0, Context.EMPTY, null));
        answeredTags = new long[leaseGrantorIds.length];
        Arrays.fill(answeredTags, NONE);
        confirmedSequences = new long[leaseGrantorIds.length];
    }

    long getHolderId() {
        return holderId;
    }

    int getCount() {
        return leaseGrantorIds.length;
    }

    /** Returns a negative number if {@code nodeId} is no lease grantor. */
    int findIndex(int nodeId) {
        return Arrays.binarySearch(leaseGrantorIds, nodeId);
    }

    boolean isAtOwnSite(int index) {
        Node leaseGrantor = environment.node().getMap().findNode(leaseGrantorIds[index]);
        return leaseGrantor != null && leaseGrantor.siteId() == leaseGrantors.siteId();
    }

    Grant getNewestGrant(int index) {
        return newestGrants[index];
    }

    long getAnsweredTag(int index) {
        return answeredTags[index];
    }

    /** As {@link #getAnsweredTag}, but {@link #NONE} for a lease grantor that has not recovered the past. */
    long getRecoveredTag(int index) {
        return newestGrants[index].lostPastBound() == null ? answeredTags[index] : NONE;
    }

    long getConfirmedSequence(int index) {
        return confirmedSequences[index];
    }

    /** Returns the tag of the newest report that a majority has answered with grants for {@code access}. */
    long getMajorityTag(Access access) {
        return majorityTags[access.ordinal()];
    }

    /** Returns when {@link #getMajorityTag} last rose. */
    long getMajorityAnswerMicros(Access access) {
        return majorityAnswersMicros[access.ordinal()];
    }

    void recordGrant(int index, Grant grant) {
        boolean continues = grant.incarnation() == newestGrants[index].incarnation();
        // Within a round, the bound shrinks as nodes return.
        if (!continues || grant.round() >= newestGrants[index].round()) {
            newestGrants[index] = grant;
        }
        // Another incarnation may have lost what this one has confirmed.
        answeredTags[index] = Math.max(continues ? answeredTags[index] : NONE, grant.reportTag());
        confirmedSequences[index] = Math.max(continues ? confirmedSequences[index] : 0, grant.confirmedSequence());
        setMajorityTag(Access.READ, findMajorityValue(this::getAnsweredTag));
        setMajorityTag(Access.WRITE, findMajorityValue(this::getRecoveredTag));
    }

    /** Returns the highest value that a majority of the lease grantors has reached. A site that is being removed has none. */
    long findMajorityValue(IntToLongFunction valueByIndex) {
        long[] sorted = new long[leaseGrantorIds.length];
        Arrays.setAll(sorted, valueByIndex);
        Arrays.sort(sorted);
        return sorted.length == 0 ? NONE : sorted[(sorted.length - 1) / 2];
    }

    void sendMessage(int index, SiteSessionMessage message) {
        environment.sendMessage(leaseGrantorIds[index], leaseGrantors, message);
    }

    private void setMajorityTag(Access access, long tag) {
        if (tag > getMajorityTag(access)) {
            majorityAnswersMicros[access.ordinal()] = environment.node().getMonotonicMicros();
        }
        majorityTags[access.ordinal()] = tag;
    }
}
