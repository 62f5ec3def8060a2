package io.causalkv.protocol.node;

import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.state.GuardIndex;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.List;

/**
 * C12: no member supports both a decision and a plain write that conflicts with its {@link Guard}. It neither appends nor acknowledges such
 * a write. A quorum includes one of each write's two copies, so at most one of the two succeeds.
 */
public final class WriteConflicts {
    private WriteConflicts() {}

    /** Returns the timestamp up to which no origin reports a write as committed any more, so that no guard is needed. */
    public static long computeHorizon(LocalNode node) {
        return node.clock().getTimeMicros()
                - getMaxCommitAgeMicros(node)
                - node.config().maxClockAheadMicros();
    }

    /** Returns the age by which an origin that runs has committed or aborted a client's write. */
    public static long getMaxCommitAgeMicros(LocalNode node) {
        return node.config().maxVersionAgeMicros() + (PeerRouter.SLOW_LINK_TIMEOUT_COUNT + 1) * node.getTimeoutMicros();
    }

    /** Returns whether {@code items} are a plain write that {@code replica} must not support. An imported item may lose unseen. */
    public static boolean isConflicting(LocalNode node, Replica replica, List<WriteItem> items) {
        GuardIndex guards = replica.getRegisterState().getGuards();
        Version version = items.getFirst().version();
        return guards.mayHaveConflicts(version.timestamp() - 1)
                && isClientWrite(node, items)
                // C13: a resubmission can have any age.
                && (version.timestamp() > computeHorizon(node)
                        ? guards.conflictsWith(items)
                        : guards.conflictsWithOpenDecision(items));
    }

    /** Returns whether guards apply to the write of {@code items}. */
    public static boolean isGuardable(LocalNode node, List<WriteItem> items) {
        return items.getFirst().version().timestamp() > computeHorizon(node) && isClientWrite(node, items);
    }

    /** Returns false for the results of transactions and for imported items. */
    public static boolean isClientWrite(LocalNode node, List<WriteItem> items) {
        WriteItem first = items.getFirst();
        return !first.version().isResult() && (items.size() > 1 || !isImported(node, first));
    }

    /** A client's write can have a timestamp in the range of a hold too. A restore gives all of its items one timestamp. */
    private static boolean isImported(LocalNode node, WriteItem item) {
        byte[] value = item.value();
        for (PurgeHold hold : node.state().getHolds().getActiveHolds()) {
            if (hold.admitsVersion(item.version())
                    && (hold.minTimestamp() == hold.maxTimestamp()
                            || (value != null
                                    && ImportedVersions.isImportedVersion(
                                            item.version(), item.key(), value, item.expiry())))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the position of the first undecided write of {@code stream} that conflicts, or 0. Acknowledgments stay below it. */
    public static long findConflictPosition(LocalNode node, Replica replica, OriginStream stream) {
        UnsettledWrite write = stream.findNextWrite(stream.getDecidedThrough());
        if (write == null || !replica.getRegisterState().getGuards().mayHaveConflicts(computeHorizon(node))) {
            return 0;
        }
        while (write != null
                && (write.isCommitted()
                        || !isConflicting(node, replica, write.getEntry().items()))) {
            write = stream.findNextWrite(write.getPosition());
        }
        return write == null ? 0 : write.getPosition();
    }

    /**
     * C13: returns the lowest position of an undecided write inside a gap that conflicts with an open decision, or 0. Its commit would show
     * it before a result that has not seen it.
     */
    public static long findGapConflictPosition(Replica replica) {
        GuardIndex guards = replica.getRegisterState().getGuards();
        return !replica.hasGap()
                ? 0
                : replica.getStreams().stream()
                        .flatMap(stream -> stream.getUndecidedGapWrites().stream())
                        .filter(write -> !write.getEntry().isResult()
                                && guards.conflictsWithOpenDecision(
                                        write.getEntry().items()))
                        .mapToLong(UnsettledWrite::getPosition)
                        .min()
                        .orElse(0);
    }

    /** Returns {@code position}, lowered below {@code conflictPosition} unless that is 0. */
    public static long limitAcknowledgment(long position, long conflictPosition) {
        return conflictPosition == 0 ? position : Math.min(position, conflictPosition - 1);
    }
}
