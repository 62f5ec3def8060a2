package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.protocol.message.SiteSessionMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a lease grantor may vote, after its node has started or a term has begun. It has forgotten its leases, and
 * may have no record of the past. So it waits until:
 *
 * <ul>
 *   <li>its own leases have expired, and no majority of an earlier term can still have granted one;
 *   <li>the frontier's timestamp has passed every position from before, and it has the newest map that it has heard of;
 *   <li>the {@link CopyRegistry} has its start;
 *   <li>it has the past of an intact member of every majority, or else the frontier covers every earlier write.
 * </ul>
 *
 * <p>While only the past is missing, the lease grantor grants leases for reads, under {@link #findLostPastBound}.
 */
final class LeaseGrantorRecovery {

    /** Every read under a bound carries its dots. */
    private static final int MAX_BOUND_DOTS = 1024;

    private final SiteEnvironment environment;
    private final LocalNode node;
    private final LeaseGrantors leaseGrantors;
    private final long startMicros;
    private final long requestId;
    /** The terms whose past is needed, with the current one last. */
    private List<LeaseGrantors> terms;
    /** The terms before this epoch have ended, and the lease grantor has their past. */
    private int recoveredTermEpoch;

    private NodeSet repliedIds;
    private NodeSet intactIds = NodeSet.EMPTY;
    /** No earlier term answers a command after this time, which is unknown while a majority of one is silent. */
    private long earlierTermsEndMicros = Long.MAX_VALUE;

    /** The members of {@code terms} that have left the map and stopped, or null before the first check. */
    private @Nullable NodeSet removedIds;

    private long removedLeasesEndMicros;
    private long nextRequestMicros;
    /** The origins whose streams have stood still ever since the frontier's timestamp passed the lost past; null before that. */
    private @Nullable NodeSet cappedOrigins;
    /** The frontier from which {@code cappedOrigins} began. */
    private Context firstFrontier = Context.EMPTY;
    /** By when the gaps of the last of those origins will normally have closed. */
    private long gapsDueMicros = Long.MIN_VALUE;

    /** Creates the recovery of a node that started, or adopted {@code leaseGrantors}, at {@code startMicros}. */
    LeaseGrantorRecovery(SiteEnvironment environment, LeaseGrantors leaseGrantors, long startMicros) {
        this.environment = environment;
        this.leaseGrantors = leaseGrantors;
        this.startMicros = startMicros;
        node = environment.node();
        requestId = node.host().random().nextLong();
        repliedIds = NodeSet.of(node.id());
        nextRequestMicros = startMicros + environment.getGrantedLeaseMicros();
        terms = LeaseGrantors.listTerms(node.getMap(), leaseGrantors.siteId());
        dropTermsBefore(environment.records().getTermEpoch(leaseGrantors.siteId()));
    }

    void handleReply(int senderId, SiteSessionMessage.PastReply reply) {
        if (reply.requestId() == requestId) {
            repliedIds = repliedIds.uniteWith(NodeSet.of(senderId));
            intactIds = reply.intact() ? intactIds.uniteWith(NodeSet.of(senderId)) : intactIds;
            dropTermsBefore(reply.termEpoch());
        }
    }

    /**
     * Asks the members of all needed terms for their pasts. The first request follows the expiry of this node's earlier
     * leases, after which no holder completes a majority with a confirmation that this node has forgotten.
     */
    void sendDueRequests(boolean hasHolders) {
        // An idle site must ask too if the frontier does not suffice, or restarts of one node at a time would leave no
        // intact record.
        boolean needsRecords = hasHolders || needsEarlierTerms() || cappedOrigins != null;
        if (node.getMonotonicMicros() >= nextRequestMicros && needsRecords) {
            nextRequestMicros = node.getMonotonicMicros() + environment.getResendIntervalMicros();
            listMemberIds()
                    .filter(id -> id != node.id())
                    .forEach(id ->
                            environment.sendMessage(id, leaseGrantors, new SiteSessionMessage.PastRequest(requestId)));
        }
    }

    /** Returns whether the recovery is complete. Call it in every tick. */
    boolean advanceRecovery() {
        return lacksOnlyPast() && (hasPastOfEveryMajority() || isPastCoveredByFrontier());
    }

    /** Returns whether the lease grantor should vote without the past, because the recovery may last as long as an outage. */
    boolean canGrantReadLeases() {
        return lacksOnlyPast() && cappedOrigins != null && !isWithinNormalDuration();
    }

    /**
     * Returns a context that covers every write that the unrecovered past can have had, or null if it is unknown or too
     * large. Only the replicas of shards whose streams have stopped, or have a gap, refuse it. A capped origin may have a gap that this node does not
     * know yet, which a limit would pass and a shard dot does not.
     */
    @Nullable
    Context findLostPastBound() {
        NodeSet capped = cappedOrigins;
        if (capped == null) {
            return null;
        }
        long maxLostPosition = getMaxLostPosition();
        long position = environment.frontier().getGaps().roundUpPastSkippedRanges(maxLostPosition);
        Stream<Dot> cappedDots = node.getMap().getShards().stream()
                .flatMap(shard -> shard.members().stream()
                        .filter(member -> member.hasStream() && capped.contains(member.nodeId()))
                        .map(member -> Dot.forShard(member.nodeId(), position, shard.id())));
        Dot[] dots = Stream.concat(cappedDots, streamGapDots(maxLostPosition)).toArray(Dot[]::new);
        return dots.length > MAX_BOUND_DOTS
                ? null
                : Context.of(node.getMap().getEpoch(), position).addDots(dots);
    }

    /** Returns whether the waits that a recovery has even in a healthy cluster are still running. */
    boolean isWithinNormalDuration() {
        boolean awaitsTime = node.clock().isEstablished()
                && !hasSilentRunningMajority()
                && node.clock().getTimeMicros() - environment.getLeaseMicros() < getMaxLostPosition();
        return awaitsTime || node.getMonotonicMicros() < gapsDueMicros;
    }

    private boolean lacksOnlyPast() {
        return haveEarlierTermsEnded()
                && node.getMonotonicMicros() - startMicros >= environment.getGrantedLeaseMicros()
                && environment.frontier().getLimits().getTimestamp() >= getMaxPositionAt(startMicros)
                && environment.maps().hasNewestKnownMap()
                && environment.copies().isRegistered();
    }

    private void dropTermsBefore(int termEpoch) {
        recoveredTermEpoch = Math.clamp(termEpoch, recoveredTermEpoch, leaseGrantors.termEpoch());
        terms = terms.stream()
                .filter(term -> term.termEpoch() >= recoveredTermEpoch)
                .toList();
    }

    private IntStream listMemberIds() {
        return terms.stream().flatMapToInt(term -> term.nodeIds().stream()).distinct();
    }

    private boolean needsEarlierTerms() {
        return recoveredTermEpoch < leaseGrantors.termEpoch();
    }

    /** A node that has replied has no valid lease left. One that has stopped grants no further one. */
    private boolean haveEarlierTermsEnded() {
        long nowMicros = node.getMonotonicMicros();
        NodeSet missingIds =
                NodeSet.of(listMemberIds().filter(id -> !mayBeRunning(id)).toArray());
        if (removedIds == null || !removedIds.containsAll(missingIds)) {
            removedIds = missingIds;
            removedLeasesEndMicros = nowMicros + environment.getGrantedLeaseMicros();
        }
        if (!hasSilentRunningMajority()) {
            boolean expired = hasAllTerms() && !hasEarlierMajority(id -> !repliedIds.contains(id));
            earlierTermsEndMicros =
                    Math.min(earlierTermsEndMicros, expired ? nowMicros : Math.max(nowMicros, removedLeasesEndMicros));
        }
        return nowMicros >= earlierTermsEndMicros;
    }

    private boolean hasSilentRunningMajority() {
        return hasEarlierMajority(id -> !repliedIds.contains(id) && mayBeRunning(id));
    }

    /** A node that was removed as dead may only be cut off, and would then go on reading for its own clients. */
    private boolean mayBeRunning(int nodeId) {
        return node.getMap().findNode(nodeId) != null
                || LeaseGrantorTerm.findUnconfirmedNodeIds(node.getMap(), leaseGrantors.siteId())
                        .contains(nodeId);
    }

    private boolean hasEarlierMajority(IntPredicate condition) {
        return terms.stream().limit(terms.size() - 1).anyMatch(term -> term.hasMajority(condition));
    }

    /** Returns false if the map has dropped a needed term, because a majority of it was removed. */
    private boolean hasAllTerms() {
        return terms.getFirst().termEpoch() == recoveredTermEpoch;
    }

    private boolean hasPastOfEveryMajority() {
        boolean selfIntact = environment.records().isIntact(leaseGrantors.siteId());
        return hasAllTerms()
                && terms.stream()
                        .noneMatch(term ->
                                term.hasMajority(id -> id == node.id() ? !selfIntact : !intactIds.contains(id)));
    }

    /**
     * A cap that stands still leaves its origin uncovered, whatever its position: nodes that all start without their disks
     * can take a time below the positions on those disks. The cap of a slow node rises past the lost past. A gap may hide a write that only a lost dot named.
     */
    private boolean isPastCoveredByFrontier() {
        Context frontier = environment.frontier().getLimits();
        long maxLostPosition = getMaxLostPosition();
        if (frontier.getTimestamp() < maxLostPosition) {
            cappedOrigins = null;
            return false;
        }
        if (cappedOrigins == null) {
            firstFrontier = frontier;
        }
        NodeSet capped = NodeSet.of(frontier.getCappedOrigins().stream()
                .filter(id -> frontier.getLimit(id) <= Math.max(firstFrontier.getLimit(id), maxLostPosition))
                .toArray());
        if (cappedOrigins != null && !cappedOrigins.isEmpty() && !cappedOrigins.intersects(capped)) {
            gapsDueMicros = node.getMonotonicMicros() + environment.getLeaseMicros();
        }
        cappedOrigins = cappedOrigins == null ? capped : cappedOrigins.intersectWith(capped);
        return cappedOrigins.isEmpty()
                && frontier.containsLimits(Context.of(0, maxLostPosition))
                && streamGapDots(maxLostPosition).findAny().isEmpty();
    }

    /** Returns a shard dot for each open gap that starts below {@code position}. */
    private Stream<Dot> streamGapDots(long position) {
        return environment.frontier().getGaps().listOriginGaps().stream()
                .flatMap(gaps -> gaps.openRanges().stream()
                        .filter(range -> range.start() < position)
                        .map(range -> range.toShardDot(gaps.origin())));
    }

    /** Returns a bound on the positions in the past that this lease grantor must recover. */
    private long getMaxLostPosition() {
        return getMaxPositionAt(
                needsEarlierTerms() ? Math.min(earlierTermsEndMicros, node.getMonotonicMicros()) : startMicros);
    }

    /** Returns a bound on the positions that existed at the given monotonic time, or none if there is no cluster time. */
    private long getMaxPositionAt(long monotonicMicros) {
        long elapsedMicros = node.getMonotonicMicros() - monotonicMicros;
        // After a restart of all nodes, cluster time resumes at the highest position only when it is established.
        return node.clock().isEstablished()
                ? Math.max(
                                node.clock().getTimeMicros() - elapsedMicros,
                                node.clock().getEstablishedTimeMicros())
                        + node.config().maxClockAheadMicros()
                : Long.MAX_VALUE;
    }
}
