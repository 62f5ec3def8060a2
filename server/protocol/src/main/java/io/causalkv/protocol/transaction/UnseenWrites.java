package io.causalkv.protocol.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.protocol.message.VoteRequest;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.model.SettledBound;
import io.causalkv.protocol.model.StreamGap;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.WriteConflicts;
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

    /**
     * Returns what {@code replica} has that the leader's watermarks do not cover: the writes of the keys that it has read, and those that
     * conflict with its guard. It reads no row.
     */
    static WriteReport createReport(TransactionEnvironment environment, Replica replica, VoteRequest request) {
        ReadScope scope = request.reads().scope();
        Guard guard = request.guard();
        if (guard == null && scope.keys().isEmpty()) {
            return WriteReport.EMPTY;
        }
        LocalNode node = environment.node();
        var report = new UnseenWrites();
        for (Watermarks leader : request.reads().watermarks()) {
            OriginStream stream =
                    Objects.requireNonNull(replica.findStream(leader.origin()), "the shards are not equal");
            long partition = guard != null
                    ? guard.getPartition()
                    : Locator.toPartition(scope.keys().getFirst().getLocator());
            List<Entry.Write> uncovered = listUncoveredWrites(stream, leader, partition);
            if (guard != null && leader.origin() == node.id()) {
                // They were admitted without the guard.
                uncovered.addAll(environment.writes().listUnloggedWrites(replica));
            }
            long bound = mayLackSettledWrites(leader, stream) ? stream.getSettledBound() : 0;
            for (Entry.Write write : uncovered) {
                boolean isConflicting = guard != null
                        && WriteConflicts.isClientWrite(node, write.items())
                        && guard.conflictsWith(write.items())
                        && !isFencedOff(replica, stream, write.position());
                for (WriteItem item : write.items()) {
                    if (!isConflicting && !scope.containsKey(item.key())) {
                        continue;
                    }
                    if (report.writes.size() < MAX_REPORTED_WRITES) {
                        report.writes.add(
                                new WriteReport.Write(item.key(), item.version(), leader.origin(), write.position()));
                    } else {
                        bound = Math.max(bound, write.position());
                    }
                }
            }
            if (bound > 0) {
                report.bounds.add(new SettledBound(leader.origin(), bound));
            }
        }
        return report.isEmpty() ? WriteReport.EMPTY : new WriteReport(report.writes, report.bounds);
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

    private static List<Entry.Write> listUncoveredWrites(OriginStream stream, Watermarks leader, long partition) {
        var uncovered = new ArrayList<Entry.Write>();
        stream.visitWrites(leader.getGaplessComplete(), write -> {
            if (Locator.toPartition(write.getLocator()) == partition
                    && (write.getPosition() > leader.decidedThrough() || leader.isInsideGap(write.getPosition()))) {
                uncovered.add(write.getEntry());
            }
        });
        return uncovered;
    }

    /** A fence passes an undecided write only if nobody has acknowledged it, or if the store has versions that are no older. */
    private static boolean isFencedOff(Replica replica, OriginStream stream, long position) {
        UnsettledWrite write = stream.findWrite(position);
        return write != null
                && !write.isCommitted()
                && position > stream.getDecidedThrough()
                && position <= replica.getReadablePosition(stream);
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
