package io.causalkv.client.engine;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Reply;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the engine has learned from nodes: the cluster's time and the set of live nodes. */
final class ClusterView {
    /** How long a node that has returned may still refuse requests that it will soon serve. */
    static final long RETURN_MICROS = 3_000_000;

    /** How long after a node's return its catch-up and its cold code can overload it and its peers. */
    private static final long WARM_UP_MICROS = 10_000_000;

    /** How long the live set must be unconfirmed before that of a node outside the bound site replaces it. */
    private static final long REPLACEABLE_MICROS = 500_000;

    /** How long the live set must be unconfirmed before it is ignored. */
    private static final long EXPIRY_MICROS = 1_750_000;

    /** Cluster time gains at most a microsecond on a client's monotonic clock in this many: its slew, and their drift. */
    private static final long MICROS_PER_DRIFT_MICROSECOND = 1000;

    /** How far an estimate of cluster time may precede a call. It is half of the clock error that an import allows for. */
    private static final long MAX_BACKDATING_MICROS = 500_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final Map<Integer, Long> changeMicrosByNode = new HashMap<>();
    private boolean timeKnown;
    private long timeOffsetMicros;

    /** An upper bound on the offset of cluster time at the monotonic time {@code timeSampleMicros}. */
    private long maxTimeOffsetMicros;

    private long timeSampleMicros;

    /** The upper bound that the latest sample from the bound site proves by itself, and when that sample was requested. */
    private long provenOffsetMicros;

    private long provenAtMicros = LONG_AGO;
    private @Nullable NodeSet liveNodes;
    private boolean expired;
    private long reportMicros = LONG_AGO;
    private long staleUntilMicros = LONG_AGO;
    private long lastReturnMicros = LONG_AGO;

    /** The map epoch in the latest report of an available node, and when that report was requested. */
    private int reportedEpoch;

    private long reportRequestMicros = LONG_AGO;

    /** When the live set was last reported, or was not asked for because the bound site was available or the client idle. */
    private long confirmedMicros;

    ClusterView(long nowMicros) {
        confirmedMicros = nowMicros;
    }

    /** Returns the estimate of cluster time at the monotonic time {@code nowMicros}, or 0 if there is none. */
    long getClusterTime(long nowMicros) {
        return timeKnown ? nowMicros + timeOffsetMicros : 0;
    }

    /** Returns an upper bound on cluster time. A time to live that counts from it does not end early. */
    long getMaxClusterTime(long nowMicros) {
        return timeKnown
                ? nowMicros + maxTimeOffsetMicros + (nowMicros - timeSampleMicros) / MICROS_PER_DRIFT_MICROSECOND
                : 0;
    }

    /**
     * Returns whether the estimate is proven to be at most {@link #MAX_BACKDATING_MICROS} below the cluster time of {@code ageMicros}
     * ago. After a delayed first sample, that takes a better sample, or an age of about the delay.
     */
    boolean isTimeAccurate(long ageMicros) {
        return maxTimeOffsetMicros - timeOffsetMicros <= MAX_BACKDATING_MICROS + ageMicros;
    }

    boolean isLive(int nodeId) {
        return liveNodes == null || expired || liveNodes.contains(nodeId);
    }

    /** Returns whether there is a live set. Without one, every node counts as live. */
    boolean hasLiveNodes() {
        return liveNodes != null && !expired;
    }

    long getAgeMicros(long nowMicros) {
        return nowMicros - reportMicros;
    }

    /** Returns whether, at {@code timeMicros} and ever since, no site had been available for too long. */
    boolean wasExpiredAt(long timeMicros) {
        return timeMicros - confirmedMicros > EXPIRY_MICROS;
    }

    /** Returns for how long the node has been outside the live set, or 0 if it is in it. */
    long getDownMicros(int nodeId, long nowMicros) {
        return isLive(nodeId) ? 0 : nowMicros - changeMicrosByNode.getOrDefault(nodeId, LONG_AGO);
    }

    /** Returns whether the live set is too old to show a failure. */
    boolean isStale(long nowMicros) {
        return getAgeMicros(nowMicros) > EXPIRY_MICROS;
    }

    /** Returns whether the node has left or joined the live set after {@code timeMicros}, or may have while the set was stale. */
    boolean mayHaveRestartedSince(int nodeId, long timeMicros) {
        return Math.max(staleUntilMicros, changeMicrosByNode.getOrDefault(nodeId, LONG_AGO)) > timeMicros;
    }

    /** Records that a node which was down or outside the live set answers again. */
    void recordReturn(long nowMicros) {
        lastReturnMicros = nowMicros;
    }

    /** Returns whether some node has returned so recently that the cluster's capacity is still rising. */
    boolean isWarmingUp(long nowMicros) {
        return nowMicros - lastReturnMicros < WARM_UP_MICROS;
    }

    boolean hasJustReturned(int nodeId, long nowMicros) {
        return hasLiveNodes()
                && isLive(nodeId)
                && nowMicros - changeMicrosByNode.getOrDefault(nodeId, LONG_AGO) < RETURN_MICROS;
    }

    /**
     * Moves the estimate into the interval that a reply proves: the node read its clock between {@code sentMicros} and
     * {@code nowMicros}. A delayed reply proves little, and so cannot spoil a good estimate.
     */
    void recordTime(Reply.NodeState state, long sentMicros, long nowMicros) {
        if (state.timeMicros() == 0 || (timeKnown && !state.available())) {
            return;
        }
        long minOffset = state.timeMicros() - nowMicros;
        long maxOffset = state.timeMicros() - sentMicros;
        timeOffsetMicros = timeKnown ? Math.max(minOffset, Math.min(timeOffsetMicros, maxOffset)) : minOffset;
        long previousBound = getMaxClusterTime(nowMicros) - nowMicros;
        maxTimeOffsetMicros = timeKnown && previousBound >= minOffset ? Math.min(previousBound, maxOffset) : maxOffset;
        timeSampleMicros = nowMicros;
        timeKnown = true;
    }

    /** Records a sample of the bound site for {@link #provesMaxOffset}. */
    void recordTimeProof(Reply.NodeState state, long sentMicros) {
        if (state.timeMicros() != 0 && state.available()) {
            provenOffsetMicros = state.timeMicros() - sentMicros;
            provenAtMicros = sentMicros;
        }
    }

    /** Returns whether the offset of cluster time was at most {@code offsetMicros} at {@code timeMicros}. A suspension only raises it. */
    boolean provesMaxOffset(long offsetMicros, long timeMicros) {
        return provenAtMicros > timeMicros && provenOffsetMicros <= offsetMicros;
    }

    void recordEpoch(Reply.NodeState state, long sentMicros) {
        if (state.available() && sentMicros >= reportRequestMicros) {
            reportedEpoch = state.epoch();
            reportRequestMicros = sentMicros;
        }
    }

    /** Returns whether an available node was asked at {@code timeMicros} or later, and had no map above {@code epoch}. */
    boolean isConfirmedSince(long timeMicros, int epoch) {
        return reportRequestMicros >= timeMicros && reportedEpoch <= epoch;
    }

    /** Prefers the bound site's opinion, since the two sides of a partition disagree. */
    void recordLiveNodes(Reply.NodeState state, boolean fromBoundSite, long nowMicros) {
        if (!state.available()
                || (!fromBoundSite && hasLiveNodes() && nowMicros - confirmedMicros <= REPLACEABLE_MICROS)) {
            return;
        }
        NodeSet reported = state.liveNodes();
        if (liveNodes != null && !liveNodes.equals(reported)) {
            reported.subtract(liveNodes).stream().forEach(nodeId -> changeMicrosByNode.put(nodeId, nowMicros));
            if (!liveNodes.containsAll(reported)) {
                recordReturn(nowMicros);
            }
            // A node may have left just after the previous report, which for an idle client is long ago.
            liveNodes.subtract(reported).stream().forEach(nodeId -> changeMicrosByNode.put(nodeId, reportMicros));
        }
        liveNodes = reported;
        expired = false;
        staleUntilMicros = isStale(nowMicros) ? nowMicros : staleUntilMicros;
        reportMicros = nowMicros;
        confirmedMicros = nowMicros;
    }

    void handleTick(long nowMicros, boolean isConfirmed) {
        confirmedMicros = isConfirmed ? nowMicros : confirmedMicros;
        expired |= wasExpiredAt(nowMicros);
    }
}
