package io.causalkv.protocol.frontier;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.Holdings;
import io.causalkv.protocol.message.NodeStates;
import io.causalkv.protocol.message.ReplicaLag;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Creates this node's report: the limits that its replicas hold, and the streams that they lack.
 *
 * <p>A stream of a live origin bounds the frontier's timestamp. Any other stream bounds only its origin's limit, which
 * becomes a cap. A replica bounds nothing once the frontier has passed it, and does not bound a live origin's stream that
 * has stalled. It reports a {@link ReplicaLag} instead, and {@link ShardBounds} decides whether the frontier may go on.
 */
final class Reporter {
    private final LocalNode node;
    private boolean live;
    /** The cluster time of the first report since the node started or last withdrew its report. */
    private long reportingSinceMicros;
    /** The lags of the previous report by shard id, or null if the node did not report. */
    private @Nullable Map<Integer, ReplicaLag> lagsByShardId;

    /** The monotonic time until which a former laggard holds the timestamp, so that its cap can reach it. */
    private long rejoiningUntilMicros = Long.MIN_VALUE;

    private long lastReportMicros;
    private long lateUntilMicros;

    Reporter(LocalNode node) {
        this.node = node;
    }

    /** Returns whether the node is live and all of its replicas bound the frontier. */
    boolean isCurrent() {
        return live && lagsByShardId != null && lagsByShardId.isEmpty();
    }

    /** Records that the node cannot report, because it is isolated, unverified or shutting down. */
    void withdrawReport() {
        lagsByShardId = null;
        setLive(false, "cause=not_reporting");
    }

    /** Returns whether the node has not withdrawn its report for {@code durationMicros}. */
    boolean hasReportedFor(long durationMicros) {
        return lagsByShardId != null && node.clock().getTimeMicros() - reportingSinceMicros >= durationMicros;
    }

    /** Returns a laggard's report. Below feature level 5 every report bounds the timestamp, so it sends none. */
    @Nullable
    Holdings createLaggardReport() {
        live = false;
        rejoiningUntilMicros = node.getMonotonicMicros() + getMaxHoldMicros();
        recordLags(Map.of());
        return FeatureLevels.hasLevel5(node.getMap()) ? Holdings.createForLaggard(node.id()) : null;
    }

    /** Returns a report that bounds only the timestamp. {@link ShardBounds} then caps the origins that no replica reports. */
    Holdings createTimeReport() {
        return new Holdings(NodeStates.NONE, Context.of(0, node.clock().getTimeMicros()), List.of());
    }

    Holdings createReport(NodeSet liveNodes, Context frontier, Context requestedLimits, boolean busy) {
        var draft = new Draft(liveNodes, frontier, requestedLimits);
        boolean hasReplica = false;
        boolean hasBoundingReplica = false;
        long ownComplete = draft.nowMicros;
        for (Replica replica : node.state().getReplicas()) {
            OriginStream own = replica.findStream(node.id());
            if (own != null && replica.getSelf().isServing()) {
                hasReplica = true;
                hasBoundingReplica |= draft.addReplica(replica, own);
                ownComplete = Math.min(ownComplete, own.getDecidedThrough());
            }
        }

        recordLags(draft.lags);
        // A frontier from before reportingSinceMicros lacks any cap that this node got while it did not report.
        if (frontier.getTimestamp() >= reportingSinceMicros) {
            updateLiveness(draft.nowMicros - ownComplete, frontier.hasCap(node.id()));
        }
        if (!live
                && node.getMonotonicMicros() < rejoiningUntilMicros
                && draft.nowMicros - ownComplete < node.getTimeoutMicros()) {
            // The holds of many former laggards overlap, so only a bound on the lag keeps the timestamp moving.
            long heldTimestamp = Math.max(frontier.getTimestamp(), draft.nowMicros - getMaxHoldMicros());
            draft.timestamp = Math.min(draft.timestamp, heldTimestamp);
        }
        // A node without a replica has no peers to compare with. Its time is needed only if no other node bounds the
        // timestamp.
        boolean boundsNothing = !hasReplica
                && trackLateReports(draft.nowMicros)
                && FeatureLevels.hasLevel5(node.getMap())
                && hasLiveReplica(liveNodes);
        NodeSet self = NodeSet.of(node.id());
        // A node whose replicas the frontier has passed still needs routes to its peers, and can hold hidden writes.
        boolean isPassed = hasReplica && !hasBoundingReplica;
        Context hiddenLimits = node.state().getHiddenWrites().limits();
        return new Holdings(
                new NodeStates(
                        isPassed ? NodeSet.EMPTY : self,
                        live && !isPassed ? NodeSet.EMPTY : self,
                        busy && !isPassed,
                        frontier.containsLimits(hiddenLimits) ? Context.EMPTY : hiddenLimits),
                boundsNothing ? Context.EMPTY : Context.of(0, draft.timestamp, draft.caps),
                List.copyOf(draft.lags.values()));
    }

    private long getMaxHoldMicros() {
        return node.getTimeoutMicros() * 3 / 2;
    }

    /** Returns whether two recent reports were much more than a round apart. */
    private boolean trackLateReports(long nowMicros) {
        if (lastReportMicros >= reportingSinceMicros
                && nowMicros - lastReportMicros
                        > 2
                                * RoundSchedule.STATUS_INTERVAL_TICKS
                                * node.config().tickMicros()) {
            lateUntilMicros = nowMicros + LaggardDetector.MAX_BACKOFF_TIMEOUTS * node.getTimeoutMicros();
        }
        lastReportMicros = nowMicros;
        return nowMicros < lateUntilMicros;
    }

    private boolean hasLiveReplica(NodeSet liveNodes) {
        return node.getMap().getShards().stream()
                .flatMap(shard -> shard.members().stream())
                .anyMatch(member -> member.isServing() && liveNodes.contains(member.nodeId()));
    }

    private void recordLags(Map<Integer, ReplicaLag> lags) {
        if (lagsByShardId == null) {
            reportingSinceMicros = node.clock().getTimeMicros();
        }
        lagsByShardId = lags;
    }

    private void updateLiveness(long ownLagMicros, boolean isCapped) {
        boolean isFlowing = ownLagMicros < (live ? node.getTimeoutMicros() * 3 / 2 : node.getTimeoutMicros());
        if (live != (isFlowing && !isCapped)) {
            setLive(!live, "own_lag_ms=" + ownLagMicros / 1000 + " capped=" + isCapped);
        }
    }

    private void setLive(boolean isLive, String detail) {
        if (live != isLive) {
            live = isLive;
            node.reportEvent(live ? NodeEvent.Type.JOINED_FRONTIER : NodeEvent.Type.LEFT_FRONTIER, detail);
        }
    }

    /** One report in progress. */
    private final class Draft {
        private final NodeSet liveNodes;
        private final Context frontier;
        private final Context requestedLimits;
        private final long nowMicros = node.clock().getTimeMicros();
        private final List<Cap> caps = new ArrayList<>();
        private final Map<Integer, ReplicaLag> lags = new TreeMap<>();
        private long timestamp = nowMicros;

        Draft(NodeSet liveNodes, Context frontier, Context requestedLimits) {
            this.liveNodes = liveNodes;
            this.frontier = frontier;
            this.requestedLimits = frontier.uniteWith(requestedLimits);
        }

        /** Adds the replica's bounds and its lag, and returns false if the frontier has passed it. */
        boolean addReplica(Replica replica, OriginStream own) {
            int shardId = replica.getShard().id();
            long maxStallMicros = computeMaxStallMicros(shardId);
            if (isPassed(replica, maxStallMicros)) {
                boolean isOwnStalled = replica.isSuspended()
                        || replica.isCollecting()
                        || nowMicros - own.getDecidedThrough() > node.getTimeoutMicros();
                lags.put(
                        shardId,
                        new ReplicaLag(node.id(), shardId, true, isOwnStalled ? NodeSet.of(node.id()) : NodeSet.EMPTY));
                boundOwnStream(replica, own);
                return false;
            }
            NodeSet stalledOrigins = NodeSet.EMPTY;
            for (OriginStream stream : replica.getStreams()) {
                int origin = stream.getOrigin();
                long position = getPosition(replica, stream);
                if (!isAwaited(replica, origin)) {
                    caps.add(new Cap(position, NodeSet.of(origin)));
                    continue;
                }
                long stallMicros = origin == node.id() ? 0 : nowMicros - position;

                // The lag is reported before the bound is dropped. Otherwise the frontier would pass the replicas of a
                // divided shard one after the other, before the aggregators could choose among them.
                if (stallMicros > maxStallMicros * 3 / 4) {
                    stalledOrigins = stalledOrigins.uniteWith(NodeSet.of(origin));
                }
                if (stallMicros <= maxStallMicros) {
                    timestamp = Math.min(timestamp, position);
                }
            }
            if (!stalledOrigins.isEmpty()) {
                lags.put(shardId, new ReplicaLag(node.id(), shardId, false, stalledOrigins));
            }
            return true;
        }

        /** A witness's list raises a cap only as far as hidden writes need, because each listed write that it passes is refused. */
        private long getPosition(Replica replica, OriginStream stream) {
            return Math.clamp(
                    requestedLimits.getLimit(stream.getOrigin()),
                    replica.getReadablePosition(stream),
                    replica.getListedPosition(stream));
        }

        /** After a restart, a frontier above the node's own stream would be evidence of an old disk. */
        private void boundOwnStream(Replica replica, OriginStream own) {
            if (replica.isCollecting() || replica.isSuspended()) {
                return;
            }
            if (isAwaited(replica, node.id())) {
                timestamp = Math.min(timestamp, own.getDecidedThrough());
            } else {
                caps.add(new Cap(own.getDecidedThrough(), NodeSet.of(node.id())));
            }
        }

        private boolean isAwaited(Replica replica, int origin) {
            return (origin == node.id() ? live : liveNodes.contains(origin))
                    && !frontier.hasCap(origin)
                    && Objects.requireNonNull(replica.getShard().findMember(origin))
                            .isParticipant();
        }

        /** A frontier that nearby nodes or faster clocks set can be a little ahead of a replica that follows it. */
        private boolean isPassed(Replica replica, long maxStallMicros) {

            for (OriginStream stream : replica.getStreams()) {
                long position = getPosition(replica, stream);
                long toleranceMicros = nowMicros - position > maxStallMicros ? 0 : maxStallMicros / 2;
                if (position < Math.min(nowMicros, estimateLimit(replica, stream.getOrigin())) - toleranceMicros) {
                    return true;
                }
            }
            return !replica.isInitialized();
        }

        /**
         * Returns the frontier's limit of {@code origin}. A node that has just returned knows only an old frontier, but the current one
         * follows each live origin. Two replicas that did not count as passed would make the origin's uplink look slow.
         */
        private long estimateLimit(Replica replica, int origin) {
            long limit = frontier.getLimit(origin);
            boolean isFrontierOld = lagsByShardId == null || frontier.getTimestamp() < reportingSinceMicros;
            return isFrontierOld && origin != node.id() && isAwaited(replica, origin)
                    ? Math.max(limit, nowMicros - node.getTimeoutMicros())
                    : limit;
        }

        /** The limit doubles for a replica that already bounds the frontier, as a hysteresis. */
        private long computeMaxStallMicros(int shardId) {
            ReplicaLag lag = lagsByShardId == null || lagsByShardId.isEmpty() ? null : lagsByShardId.get(shardId);
            boolean wasBounding = lagsByShardId != null && (lag == null || !lag.isPassed());
            return (wasBounding ? 2 : 1) * node.getTimeoutMicros();
        }
    }
}
