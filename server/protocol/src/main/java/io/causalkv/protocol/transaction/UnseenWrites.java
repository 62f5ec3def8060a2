package io.causalkv.protocol.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.protocol.message.ReadSet;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.model.SettledBound;
import io.causalkv.protocol.model.StreamGap;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.read.LatestRead;
import io.causalkv.protocol.read.PartitionLoader;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * C5: the writes of the keys that a leader has read which its voters have, and which it had not seen. Every acknowledged write has
 * a copy at one voter, where it may still be undecided. The leader evaluates again once it knows the decision of each.
 */
final class UnseenWrites {
    /** A report states any further writes as a position that the leader must reach. */
    private static final int MAX_REPORTED_WRITES = 256;

    private final List<WriteReport.Write> writes = new ArrayList<>();
    private final List<SettledBound> bounds = new ArrayList<>();

    private UnseenWrites() {}

    /** Returns what {@code replica} has of the keys in {@code reads} that the leader's watermarks do not cover. It reads no row. */
    static WriteReport createReport(Replica replica, ReadSet reads) {
        var writes = new ArrayList<WriteReport.Write>();
        var bounds = new ArrayList<SettledBound>();
        for (Watermarks leader : reads.watermarks()) {
            OriginStream stream =
                    Objects.requireNonNull(replica.findStream(leader.origin()), "the shards are not equal");
            long bound = mayLackSettledWrites(leader, stream) ? stream.getSettledBound() : 0;
            for (UnsettledWrite write : listUncoveredWrites(stream, leader, reads.scope())) {
                for (WriteItem item : write.getEntry().items()) {
                    if (!reads.scope().containsKey(item.key())) {
                        continue;
                    }
                    if (writes.size() < MAX_REPORTED_WRITES) {
                        writes.add(new WriteReport.Write(
                                item.key(), item.version(), leader.origin(), write.getPosition()));
                    } else {
                        bound = Math.max(bound, write.getPosition());
                    }
                }
            }
            if (bound > 0) {
                bounds.add(new SettledBound(leader.origin(), bound));
            }
        }
        return writes.isEmpty() && bounds.isEmpty() ? WriteReport.EMPTY : new WriteReport(writes, bounds);
    }

    /** Returns the contents of {@code reports} that may be newer than {@code baseVersions}, which omits absent keys. */
    static UnseenWrites collectReports(List<WriteReport> reports, Map<Key, Version> baseVersions) {
        var unseen = new UnseenWrites();
        for (WriteReport report : reports) {
            unseen.bounds.addAll(report.bounds());
            for (WriteReport.Write write : report.writes()) {
                Version base = baseVersions.get(write.key());
                if (base == null || write.version().isNewerThan(base)) {
                    unseen.writes.add(write);
                }
            }
        }
        return unseen;
    }

    boolean isEmpty() {
        return writes.isEmpty() && bounds.isEmpty();
    }

    /** Removes the writes that {@code replica} now knows to be committed, aborted, resubmitted or overwritten. */
    void removeResolved(Replica replica, PartitionLoader loader) {
        writes.removeIf(write -> {
            OriginStream stream = Objects.requireNonNull(replica.findStream(write.origin()));
            return (replica.getReadablePosition(stream) >= write.position()
                            && !stream.getWatermarks().isInsideGap(write.position()))
                    || LatestRead.hasVersion(replica, loader, write.key(), write.version());
        });
        bounds.removeIf(bound -> {
            OriginStream stream = Objects.requireNonNull(replica.findStream(bound.origin()));
            return StreamGap.lowerToGapStart(replica.getReadablePosition(stream), stream.getGaps()) >= bound.position();
        });
    }

    private static List<UnsettledWrite> listUncoveredWrites(OriginStream stream, Watermarks leader, ReadScope scope) {
        long partition = Locator.toPartition(scope.keys().getFirst().getLocator());
        var uncovered = new ArrayList<UnsettledWrite>();
        stream.visitWrites(leader.getGaplessComplete(), write -> {
            if (Locator.toPartition(write.getLocator()) == partition
                    && (write.getPosition() > leader.decidedThrough() || leader.isInsideGap(write.getPosition()))) {
                uncovered.add(write);
            }
        });
        return uncovered;
    }

    /** Nothing settles inside an open gap, except at a witness before it knew of the gap. */
    private static boolean mayLackSettledWrites(Watermarks leader, OriginStream stream) {
        for (StreamGap gap : leader.gaps()) {
            StreamGap own = stream.getWatermarks().findGap(gap.end());
            if (stream.getSettledBound() > gap.start()
                    && (own == null || !gap.sourceIds().containsAll(own.witnessIds()))) {
                return true;
            }
        }
        return stream.getSettledBound() > leader.decidedThrough();
    }
}
