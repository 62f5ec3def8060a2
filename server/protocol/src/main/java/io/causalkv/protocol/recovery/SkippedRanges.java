package io.causalkv.protocol.recovery;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.StreamGap;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.RebootFlag;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Finds the {@link GapTable.OriginGaps#skippedRanges skipped ranges} of a shard. A member whose gap has unverified limits may be an old
 * image. If another member has lost its copy, or has rebooted and may be an image too, the writes that only those two held can be
 * gone, and no merge of the gap shows it.
 */
final class SkippedRanges {
    /** Leaves room for the dots that record a dependency on the range. */
    private static final long MIN_RANGE_LENGTH = 4;

    private SkippedRanges() {}

    /** Returns the positions that such writes have in the streams of a member with a gap and of one that has lost its copy. */
    static List<GapTable.OriginGaps> listLostCopyRanges(LocalNode node, LostCopies copies) {
        Replica replica = copies.replica();

        var ranges = new ArrayList<GapTable.OriginGaps>();
        for (Member member : listLostMembers(copies)) {
            long received = findMaxReceived(copies, member.nodeId());
            for (OriginStream stream : replica.getStreams()) {
                for (StreamGap gap : stream.getGaps()) {
                    if (stream.getOrigin() == member.nodeId()
                            || (gap.maxLimit() >= gap.end() && !gap.followsReboot())) {
                        continue;
                    }
                    ranges.add(createGapRange(node, copies, stream, gap));
                    if (!reportsLoss(copies, gap) && received < gap.end()) {
                        // A frontier can have passed heartbeats that only the lost disk had, so no limit is evidence.
                        // Nor is a shard dot up to the frontier's limit, which an earlier gap can have added.
                        long limit = node.state().getFrontier().getLimit(member.nodeId());
                        long maxLimit = limit < gap.end() ? Math.max(received, limit) : received;
                        ranges.add(createRange(copies, member.nodeId(), received, maxLimit, gap, true));
                    }
                }
            }
        }
        return ranges;
    }

    /** Returns the ranges of members that have rebooted together. All members must have merged the gaps. */
    static List<GapTable.OriginGaps> listRebootRanges(LocalNode node, LostCopies copies) {
        return copies.replica().getStreams().stream()
                .filter(stream -> hasOtherRebootedMember(copies, node.gaps().getTable(), stream))
                .flatMap(stream -> stream.getGaps().stream()
                        .filter(gap -> gap.followsReboot() && !hasOfferedWrites(copies, gap))
                        .map(gap -> createGapRange(node, copies, stream, gap)))
                .toList();
    }

    /**
     * Returns whether a member other than the origin of {@code stream} has rebooted, and no member had verified its disk by the
     * stream's last gapless position. Such a member is first suspended, then has a gap, and then a skipped range.
     */
    static boolean hasOtherRebootedMember(LostCopies copies, GapTable table, OriginStream stream) {
        int origin = stream.getOrigin();
        int shardId = copies.replica().getShard().id();
        return copies.statuses().entrySet().stream()
                        .anyMatch(entry -> entry.getKey() != origin && RebootFlag.isSetIn(entry.getValue()))
                || copies.statuses().values().stream()
                        .flatMap(status -> status.streams().stream())
                        .anyMatch(other -> other.origin() != origin
                                && other.gaps().stream().anyMatch(StreamGap::followsReboot))
                || GapTable.selectEndingAbove(table.getSkippedRanges(), stream.getGaplessComplete()).stream()
                        .anyMatch(entry -> entry.origin() != origin
                                && copies.map()
                                        .isDescendant(shardId, entry.range().shardId()));
    }

    /** Returns the skipped ranges of {@code origin} without the entries of {@code gap}, which a volume that counted as lost has brought back. */
    static List<GapTable.OriginGaps> listShortenedRanges(GapTable table, int origin, int shardId, StreamGap gap) {
        return table.listSkippedRanges(origin).stream()
                .map(GapTable.OriginRange::range)
                .filter(range -> range.shardId() == shardId
                        && !range.hasUnverifiedLimits()
                        && range.start() < gap.held()
                        && gap.held() < range.end())
                .map(range -> new GapTable.Range(
                        shardId,
                        gap.held(),
                        gap.held(),
                        range.end(),
                        false,
                        range.clockEpochMicros(),
                        range.rangeEpoch(),
                        range.ignoresLimits(),
                        range.retention()))
                .map(range -> new GapTable.OriginGaps(origin, 0, List.of(), List.of(range)))
                .toList();
    }

    /**
     * Returns the positions above the entries of {@code replica}, which is about to discard its watermarks after a {@link ForkDetector fork}.
     * Its offer returns the lost period only that far. The members with a gap in {@code theirs} may all be images that had gone on.
     */
    static List<GapTable.OriginGaps> listRangesAboveFork(Replica replica, ReplicaStatus theirs) {
        var ranges = new ArrayList<GapTable.OriginGaps>();
        for (OriginStream stream : replica.getStreams()) {
            Watermarks watermarks = theirs.findStream(stream.getOrigin());
            for (StreamGap gap : watermarks == null ? List.<StreamGap>of() : watermarks.gaps()) {
                if (!gap.followsReboot()
                        || !gap.unansweredIds().contains(replica.getSelf().nodeId())
                        || stream.getReceived() == Watermarks.SEALED) {
                    continue;
                }
                long start = Math.max(stream.getReceived(), gap.maxReceived());
                long fenced =
                        Math.max(stream.getFence().promised(), stream.getFence().end());
                long maxLimit = Math.max(Math.max(start, fenced), gap.maxLimit());
                var range = new GapTable.Range(
                        replica.getShard().id(),
                        start,
                        maxLimit,
                        Math.max(gap.end(), maxLimit + MIN_RANGE_LENGTH),
                        false,
                        gap.clockEpochMicros(),
                        replica.getShard().rangeEpoch(),
                        false,
                        GapTable.Retention.ABOVE_FORK);
                ranges.add(new GapTable.OriginGaps(stream.getOrigin(), 0, List.of(), List.of(range)));
            }
        }
        return ranges;
    }

    /** Returns whether a member has lost its copy, and the shard reports no loss. */
    static boolean mayHideLoss(LostCopies copies) {
        return !listLostMembers(copies).isEmpty() && !reportsLoss(copies);
    }

    private static boolean reportsLoss(LostCopies copies) {
        return copies.replica().getLoss().isOpen() || copies.mayIncludeLastCopy();
    }

    private static boolean reportsLoss(LostCopies copies, StreamGap gap) {
        return reportsLoss(copies) || copies.replica().getLoss().recordedThrough() > gap.start();
    }

    /** A member that had passed {@code gap} is no source of it, and returns the lost period's writes as rows; see {@link ForkDetector}. */
    private static boolean hasOfferedWrites(LostCopies copies, StreamGap gap) {
        return copies.statuses().values().stream()
                .anyMatch(status -> status.loss().remount().isAheadOfPeers()
                        || status.loss().offeredAtMicros() > gap.start());
    }

    private static List<Member> listLostMembers(LostCopies copies) {
        Replica replica = copies.replica();
        return !FeatureLevels.hasLevel5(copies.map())
                ? List.of()
                : replica.getShard().members().stream()
                        .filter(member -> hasLostWrites(copies, member))
                        .toList();
    }

    /** A replica that copies the shard again after a remount or a fork keeps its writes, and offers them. */
    private static boolean hasLostWrites(LostCopies copies, Member member) {
        ReplicaStatus status = copies.statuses().get(member.nodeId());
        return member.hasStream()
                && copies.hasLostCopy(member)
                && (status == null || !status.loss().remount().isAheadOfPeers());
    }

    /** Returns how far any member has received the stream of {@code origin}, or {@link Watermarks#SEALED} if one has not said. */
    private static long findMaxReceived(LostCopies copies, int origin) {
        return copies.replica().getShard().members().stream()
                .filter(Member::isParticipant)
                .mapToLong(member -> {
                    ReplicaStatus status = copies.statuses().get(member.nodeId());
                    Watermarks watermarks = status == null ? null : status.findStream(origin);
                    return watermarks == null ? Watermarks.SEALED : watermarks.received();
                })
                .max()
                .orElse(Watermarks.SEALED);
    }

    /** Leaves out the positions that a member has received, and the limits that a fence explains. */
    private static GapTable.OriginGaps createGapRange(
            LocalNode node, LostCopies copies, OriginStream stream, StreamGap gap) {
        int origin = stream.getOrigin();
        long start = gap.followsReboot() ? gap.maxReceived() : gap.maxLimit();
        long fenceLimit = Math.max(
                gap.maxLimit(), computeFenceLimit(node, copies.statuses().values(), origin));
        // A member that continues a fence publishes a gap that ends just above its promise. Intact sessions can have
        // that gap's dots.
        long maxLimit = node.gaps().getTable().getOpenRanges(origin).stream()
                .mapToLong(GapTable.Range::end)
                .filter(end -> end <= fenceLimit + node.config().maxClockAheadMicros())
                .reduce(Math.max(start, fenceLimit), Math::max);
        return createRange(
                copies,
                origin,
                start,
                reportsLoss(copies, gap) ? gap.end() : Math.min(maxLimit, gap.end()),
                gap,
                false);
    }

    /**
     * Returns how far a fence can have let a frontier pass the stream of {@code origin}. A lost copy may have known a later renewal
     * than {@code statuses} do, which ends at or below their promises. A promise alone is no fence.
     */
    static long computeFenceLimit(LocalNode node, Collection<ReplicaStatus> statuses, int origin) {
        long maxEnd = 0;
        long maxPromised = 0;
        for (ReplicaStatus status : statuses) {
            maxEnd = Math.max(maxEnd, status.getFence(origin).end());
            maxPromised = Math.max(maxPromised, status.getFence(origin).promised());
        }
        return Math.clamp(maxPromised, maxEnd, maxEnd + 2 * node.getTimeoutMicros());
    }

    private static GapTable.OriginGaps createRange(
            LostCopies copies, int origin, long start, long maxLimit, StreamGap gap, boolean ignoresLimits) {
        Shard shard = copies.replica().getShard();
        var range = new GapTable.Range(
                shard.id(),
                start,
                maxLimit,
                gap.end(),
                false,
                gap.clockEpochMicros(),
                shard.rangeEpoch(),
                ignoresLimits,
                FeatureLevels.hasLevel6(copies.map()) ? GapTable.Retention.EXACT : GapTable.Retention.EVICTABLE);
        return new GapTable.OriginGaps(origin, 0, List.of(), List.of(range));
    }
}
