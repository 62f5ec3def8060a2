package io.causalkv.protocol.backup;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.backup.ShardCoverage.LimitBound;
import io.causalkv.protocol.backup.ShardCoverage.StreamCoverage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.StreamGap;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The unsettled writes that one replica adds to a cut, and the coverage that they have together with its store. */
record CutSnapshot(List<Row> rows, ShardCoverage coverage) {
    /**
     * {@code cut} has the cut's position as its timestamp, and caps for the streams that have stopped. The snapshot includes the
     * undecided writes inside gaps, each of which is acknowledged or indeterminate.
     */
    static CutSnapshot takeSnapshot(DurableState state, Replica replica, Context cut, DependencyCollector collector) {
        var rows = new ArrayList<Row>();
        var streams = new ArrayList<StreamCoverage>();
        var exportedDots = new ArrayList<Dot>();
        Map<Integer, Long> boundsByOrigin = new TreeMap<>();
        for (OriginStream stream : replica.getStreams()) {
            int origin = stream.getOrigin();
            long readablePosition = Math.min(replica.getReadablePosition(stream), cut.getTimestamp());
            List<GapTable.Range> ranges = state.getGaps().getOpenRanges(origin).stream()
                    .filter(range -> mayAffectShard(
                            state.getMap(), range, replica.getShard().id()))
                    .toList();
            long gaplessPosition = ranges.stream()
                    .mapToLong(GapTable.Range::start)
                    .reduce(StreamGap.lowerToGapStart(readablePosition, stream.getGaps()), Math::min);
            int joinEpoch = Objects.requireNonNull(replica.getShard().findMember(origin))
                    .joinEpoch();
            long maxGapEnd = LongStream.concat(
                            ranges.stream().mapToLong(GapTable.Range::end),
                            stream.getGaps().stream().mapToLong(StreamGap::end))
                    .reduce(0, Math::max);
            streams.add(new StreamCoverage(origin, joinEpoch, gaplessPosition, maxGapEnd));
            // A settled row from an image's lost period has no dot for its dependencies, only limits.
            long maxLimit = ranges.stream()
                    .filter(GapTable.Range::rolledBack)
                    .mapToLong(GapTable.Range::maxLimit)
                    .reduce(readablePosition, Math::min);
            boundsByOrigin.merge(origin, maxLimit, Math::min);
            for (UnsettledWrite write : listWrites(stream, cut.getTimestamp())) {
                Entry.Write entry = write.getEntry();
                Cap exceededCap = cut.getCaps().stream()
                        .filter(entry.dependencies()::exceedsCap)
                        .findFirst()
                        .orElse(null);
                if (exceededCap != null) {
                    // The write is hidden. Whatever depends on it exceeds that cap too.
                    exceededCap.origins().stream().forEach(cappedOrigin -> {
                        long limit = entry.dependencies().getLimit(cappedOrigin);
                        if (limit > exceededCap.position()) {
                            boundsByOrigin.merge(cappedOrigin, limit - 1, Math::min);
                        }
                    });
                    continue;
                }
                collector.addContext(state.addGapDots(entry.dependencies()));
                entry.items().forEach(item -> rows.add(Row.of(item.key(), item, entry.position(), List.of())));
                if (entry.position() > gaplessPosition) {
                    exportedDots.add(write.toDot());
                }
            }
        }
        for (HeldEntry requirement : replica.getUnmetRequirements()) {
            boundsByOrigin.merge(requirement.origin(), requirement.entry().position() - 1, Math::min);
        }
        List<LimitBound> bounds = boundsByOrigin.entrySet().stream()
                .filter(bound -> bound.getValue() < cut.getTimestamp())
                .map(bound -> new LimitBound(bound.getKey(), bound.getValue()))
                .toList();
        return new CutSnapshot(rows, new ShardCoverage(state.getMap().getEpoch(), streams, bounds, exportedDots));
    }

    /** A shard that {@code map} lacks may have been split from {@code shardId}. */
    private static boolean mayAffectShard(ClusterMap map, GapTable.Range range, int shardId) {
        return range.shardId() >= map.getShards().size() || map.isDescendant(shardId, range.shardId());
    }

    private static List<UnsettledWrite> listWrites(OriginStream stream, long maxPosition) {
        var writes = new ArrayList<UnsettledWrite>();
        stream.visitWrites(0, writes::add);
        Set<UnsettledWrite> gapWrites = Set.copyOf(stream.getUndecidedGapWrites());
        writes.removeIf(
                write -> !(write.isCommitted() || gapWrites.contains(write)) || write.getPosition() > maxPosition);
        return writes;
    }
}
