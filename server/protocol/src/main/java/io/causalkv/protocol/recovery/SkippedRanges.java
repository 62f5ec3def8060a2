package io.causalkv.protocol.recovery;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.StreamGap;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the {@link GapTable.OriginGaps#skippedRanges skipped ranges} of a shard. A member whose gap has unverified limits may be an old
 * image. If another member has lost its copy too, the writes that only those two held are gone, and no merge of the gap shows it.
 */
final class SkippedRanges {
    private SkippedRanges() {}

    /** Returns the positions that such writes have in the streams of both members.  */
    static List<GapTable.OriginGaps> listRanges(LostCopies copies) {
        Replica replica = copies.replica();
        Shard shard = replica.getShard();

        var ranges = new ArrayList<GapTable.OriginGaps>();
        for (Member member : listLostMembers(copies)) {
            long received = findMaxReceived(copies, member.nodeId());
            for (OriginStream stream : replica.getStreams()) {
                for (StreamGap gap : stream.getGaps()) {
                    if (stream.getOrigin() == member.nodeId() || gap.maxLimit() >= gap.end()) {
                        continue;
                    }
                    boolean reportsLoss =
                            reportsLoss(copies) || replica.getLoss().recordedThrough() > gap.start();
                    // A fence that the origin did not know lets a frontier pass an intact disk.
                    long maxLimit = Math.clamp(
                            Math.max(
                                    stream.getFence().promised(),
                                    stream.getFence().end()),
                            gap.maxLimit(),
                            gap.end());
                    ranges.add(createRange(
                            stream.getOrigin(), shard, gap.maxLimit(), reportsLoss ? gap.end() : maxLimit, gap));
                    if (!reportsLoss && received < gap.end()) {
                        // A frontier can have passed heartbeats that only the lost disk had, so no limit is evidence.
                        ranges.add(createRange(member.nodeId(), shard, received, gap.end(), gap));
                    }
                }
            }
        }
        return ranges;
    }

    /** Returns the skipped ranges of {@code origin} without the entries of {@code gap}, which a volume that counted as lost has brought back. */
    static List<GapTable.OriginGaps> listShortenedRanges(GapTable table, int origin, int shardId, StreamGap gap) {
        return table.getSkippedRanges().stream()
                .filter(entry -> entry.origin() == origin)
                .map(GapTable.OriginRange::range)
                .filter(range -> range.shardId() == shardId
                        && range.maxLimit() == range.end()
                        && range.start() < gap.held()
                        && gap.held() < range.end())
                .map(range -> new GapTable.Range(
                        shardId,
                        gap.held(),
                        range.end(),
                        range.end(),
                        false,
                        range.timeOriginMicros(),
                        range.rangeEpoch()))
                .map(range -> new GapTable.OriginGaps(origin, 0, List.of(), List.of(range)))
                .toList();
    }

    /** Returns whether a member has lost its copy, and the shard reports no loss. */
    static boolean mayHideLoss(LostCopies copies) {
        return !listLostMembers(copies).isEmpty() && !reportsLoss(copies);
    }

    private static boolean reportsLoss(LostCopies copies) {
        return copies.replica().getLoss().isOpen() || copies.mayIncludeLastCopy();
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

    private static GapTable.OriginGaps createRange(int origin, Shard shard, long start, long maxLimit, StreamGap gap) {
        return new GapTable.OriginGaps(
                origin,
                0,
                List.of(),
                List.of(new GapTable.Range(
                        shard.id(), start, maxLimit, gap.end(), false, gap.timeOriginMicros(), shard.rangeEpoch())));
    }
}
