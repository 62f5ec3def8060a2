package io.causalkv.protocol.read;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.StreamGap;
import io.causalkv.protocol.model.UnverifiedLimits;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.ListedDots;
import io.causalkv.protocol.state.MissedChanges;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnconfirmedAppends;
import io.causalkv.protocol.state.UndecidedGapWrites;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica holds everything that a session may have seen of the keys that it reads. */
final class ReadPrecondition {

    private ReadPrecondition() {}

    /** Refuses a context with a limit above the replica's {@code decidedThrough} watermark for that origin. */
    static @Nullable Refusal checkLimits(LocalNode node, Replica replica, Context context) {
        OriginStream behind = replica.findUnlistedStream(context);
        if (behind == null) {
            return null;
        }
        long readablePosition = replica.getReadablePosition(behind);
        long lagMicros = context.getLimit(behind.getOrigin()) - readablePosition;
        return new Refusal(
                ErrorCode.REPLICA_BEHIND,
                "node " + node.id() + " is " + lagMicros / 1000 + " ms behind the session in the stream of node "
                        + behind.getOrigin(),
                node.clock().getTimeMicros() - readablePosition < node.getTimeoutMicros());
    }

    /**
     * Adds to {@code context} the writes that the replica has received without their decision, and that a witness lists
     * as committed. The gate then shows them.
     */
    static Context addListedCommits(Replica replica, Context context, long locator, long locatorMask) {
        List<ListedDots.Series> listed = replica.getMissedChanges().getDots().getSeries(locator);
        if (listed.isEmpty()) {
            return context;
        }
        var added = new ArrayList<Dot>();
        for (ListedDots.Series series : listed) {
            Dot first = series.first();
            OriginStream stream = first.hasDigest() && matchesLocator(first, locator, locatorMask)
                    ? replica.findStream(first.origin())
                    : null;
            if (stream != null) {
                series.visitDots(
                        findHeldPosition(replica, stream),
                        stream.getReceived(),
                        dot -> replica.holdsDot(dot) && !holdsListedWrite(replica, stream, context, dot),
                        added::add);
            }
        }
        return added.isEmpty() ? context : context.addDots(added.toArray(Dot[]::new));
    }

    /**
     * Returns the writes that the replica lacks and whose locators equal {@code locator} in the bits of {@code locatorMask}, or null if there is none.
     * It knows them from the context, from requirements, from gaps and from witnesses.
     */
    static @Nullable MissingWrites findMissingWrites(
            LocalNode node, Replica replica, Context requested, long locator, long locatorMask, boolean lastResort) {
        DurableState state = node.state();
        Context checked = state.addGapDots(replica.hasGap() ? addOwnGapDots(node, replica, requested) : requested);
        // This also refuses a clock epoch that the node may still log. The session does not keep those dots.
        Context context =
                state.getGaps().getUnverifiedLimits().addOperandDots(checked, state.getClockEpochs(), Long.MAX_VALUE);
        context = replica.hasGap() ? addFencedLimits(node, replica, context) : context;
        MissingWrites missing = null;
        for (int index = 0; index < context.getDotCount(); index++) {
            Dot dot = context.getDot(index);
            boolean matches = dot.isShardDot()
                    ? state.getMap().isDescendant(replica.getShard().id(), dot.getShardId())
                    : matchesLocator(dot, locator, locatorMask);
            if (matches
                    && ((!replica.holdsDot(dot) && !isFenced(state, replica, dot))
                            || mayBeFromLostRun(replica, dot)
                            || mayAwaitOffer(state, replica, dot))) {
                missing = MissingWrites.addDot(missing, dot, true);
            }
        }
        for (int index = 0; index < replica.getStreams().size(); index++) {
            OriginStream stream = replica.getStreams().get(index);
            if (!stream.getGapWriteIndex().isEmpty()) {
                missing = addGapWrites(missing, stream, context, locator, locatorMask);
            }
        }
        if (lastResort && replica.hasGap() && replica.getRegisterState().mayLackResults()) {
            // C13: a transaction may have replaced such a write unseen, while this node was down.
            for (UnsettledWrite write : replica.listOwnGapWrites()) {
                Dot dot = write.toDot();
                if (write.isCommitted() && matchesLocator(dot, locator, locatorMask) && !context.listsWrite(dot)) {
                    missing = MissingWrites.addDot(missing, dot, true);
                }
            }
        }
        if (!replica.getMissedChanges().isEmpty()
                && (replica.findStreamBehind(state.getFrontier()) != null
                        || replica.findStreamBehind(context) != null)) {
            missing = addListedWrites(missing, replica, context, locator, locatorMask, lastResort);
        }
        if (replica.getUnmetRequirements().isEmpty()) {
            return missing;
        }
        for (HeldEntry held : replica.getUnmetRequirements()) {
            if (held.entry() instanceof Entry.DependencyMarker(long requirementPosition, Dot target)
                    && matchesLocator(target, locator, locatorMask)
                    && requirementPosition <= context.getLimit(held.origin())) {
                missing = MissingWrites.addDot(missing, target, true);
            }
        }
        return missing;
    }

    static Refusal refuseMissingRows(LocalNode node, Replica replica) {
        return Refusal.of(
                ErrorCode.RECOVERING,
                "the key's range of shard " + replica.getShard().id() + " is damaged or not copied yet at node "
                        + node.id());
    }

    /** The gate hides an undecided write inside a gap, although the limits of its own session may cover it. */
    private static @Nullable MissingWrites addGapWrites(
            @Nullable MissingWrites known, OriginStream stream, Context context, long locator, long locatorMask) {
        UndecidedGapWrites writes = stream.getGapWriteIndex();
        var dots = new ArrayList<Dot>();
        for (ListedDots.Series series : writes.getDots().getSeries(locator, locatorMask)) {
            if (matchesLocator(series.first(), locator, locatorMask)) {
                series.visitLatestDots(
                        Long.MIN_VALUE,
                        context.getLimit(stream.getOrigin()),
                        dot -> writes.isUndecided(dot) && !context.listsWrite(dot),
                        dots::add);
            }
        }
        return addDots(known, dots, true);
    }

    private static @Nullable MissingWrites addDots(@Nullable MissingWrites known, List<Dot> dots, boolean required) {
        MissingWrites missing = known;
        for (Dot dot : dots) {
            missing = MissingWrites.addDot(missing, dot, required);
        }
        return missing;
    }

    /** The replica's own gaps reach the gap table only after its watermarks have passed them. */
    private static Context addOwnGapDots(LocalNode node, Replica replica, Context context) {
        Context extended = context;
        for (OriginStream stream : replica.getStreams()) {
            for (StreamGap gap : stream.getGaps()) {
                GapTable.Range range = gap.toRange(replica.getShard().id());
                long limit = context.getLimit(stream.getOrigin());
                if (range.isUnverified(limit)) {
                    extended = extended.addDot(range.toShardDot(stream.getOrigin()));
                }
                if (!context.getProvenance().operands().isEmpty()) {
                    extended = UnverifiedLimits.ofRange(stream.getOrigin(), range)
                            .addOperandDots(extended, node.state().getClockEpochs(), Long.MAX_VALUE);
                }
            }
        }
        return extended;
    }

    /**
     * A fence explains a gap's limits up to {@link StreamGap#maxLimit}, but an image may have lost a requirement there. As for {@link
     * Replica#getReadablePosition}, a context that has reached such a position therefore needs the other streams up to there too.
     */
    private static Context addFencedLimits(LocalNode node, Replica replica, Context context) {
        Context extended = context;
        for (OriginStream stream : replica.getStreams()) {
            for (StreamGap gap : stream.getGaps()) {
                long position = Math.min(
                        context.getLimit(stream.getOrigin()), gap.computeFencedPosition(node.getTimeoutMicros()));
                if (position > gap.held()) {
                    Context limits = Context.of(0, position);
                    extended = replica.findUnlistedStream(limits) == null
                            ? extended.uniteWith(limits)
                            : extended.addDot(
                                    gap.toRange(replica.getShard().id()).toShardDot(stream.getOrigin()));
                }
            }
        }
        return extended;
    }

    /** Returns whether a fence proves that the replica has all writes for which {@code dot} stands, if that is a shard dot. */
    private static boolean isFenced(DurableState state, Replica replica, Dot dot) {
        OriginStream stream = replica.findStream(dot.origin());
        return dot.isShardDot()
                && stream != null
                && stream.getGaps().isEmpty()
                // An image that continues a fence publishes a range, for the writes that it may have acknowledged and
                // lost.
                && state.getGaps().getOpenRanges(dot.origin()).stream()
                        .noneMatch(range -> range.toShardDot(dot.origin()).equals(dot))
                && dot.position() <= replica.getReadablePosition(stream);
    }

    /** A write of this process commits only once a follower has confirmed it; see {@link UnconfirmedAppends}. */
    private static boolean mayBeFromLostRun(Replica replica, Dot dot) {
        return dot.position() > replica.getUnconfirmedAppends().getConfirmedThrough()
                && dot.origin() == replica.getSelf().nodeId()
                && !dot.isShardDot();
    }

    private static boolean mayAwaitOffer(DurableState state, Replica replica, Dot dot) {
        return !hasCopiedSoleOffer(replica, dot)
                && (dot.isShardDot()
                        ? state.getGaps().getUnverifiedLimits().mayAwaitOffer(dot, state.getClockEpochMicros())
                        : isAboveRolledBackGap(state, replica, dot));
    }

    /** The origin may have used such a position twice, so the watermarks do not show that the replica has the write. */
    private static boolean isAboveRolledBackGap(DurableState state, Replica replica, Dot dot) {
        return state.getGaps().hasOpenRange()
                && state.getGaps().getOpenRanges(dot.origin()).stream()
                        .anyMatch(range -> range.rolledBack()
                                && range.end() <= dot.position()
                                && range.mayEndBelowLostWrites(state.getClockEpochMicros())
                                && state.getMap()
                                        .isDescendant(replica.getShard().id(), range.shardId()));
    }

    /**
     * Such an offer has the writes of {@code dot}, even if another shard keeps the origin's gaps in the table. Several members
     * offer only after a recorded loss.
     */
    private static boolean hasCopiedSoleOffer(Replica replica, Dot dot) {
        return replica.getLoss().recordedThrough() == 0
                && replica.getLoss().offeredAtMicros() > dot.position()
                && replica.hasAllRows();
    }

    private static boolean matchesLocator(Dot dot, long locator, long locatorMask) {
        return ((dot.locator() ^ locator) & locatorMask) == 0 || dot.matchesLocator(locator);
    }

    /** Returns whether the gate can show the writes for which a witness has listed {@code dot}. */
    private static boolean holdsListedWrite(Replica replica, OriginStream stream, Context context, Dot dot) {
        if (dot.position() <= replica.getReadablePosition(stream)
                && !stream.getWatermarks().isInsideGap(dot.position())) {
            return true;
        }
        UnsettledWrite write = stream.findWrite(dot.position());
        return dot.hasDigest()
                && replica.holdsDot(dot)
                && (write == null || write.isCommitted() || context.listsWrite(dot));
    }

    /** Returns a position up to which {@link #holdsListedWrite} is true for every dot of {@code stream}. */
    private static long findHeldPosition(Replica replica, OriginStream stream) {
        return StreamGap.lowerToGapStart(replica.getReadablePosition(stream), stream.getGaps());
    }

    /** Adds the writes that witnesses have listed. They matter only while the replica is behind. */
    private static @Nullable MissingWrites addListedWrites(
            @Nullable MissingWrites known,
            Replica replica,
            Context context,
            long locator,
            long locatorMask,
            boolean lastResort) {
        boolean required = !lastResort || replica.findStreamBehind(context) != null;
        MissedChanges missed = replica.getMissedChanges();
        var dots = new ArrayList<Dot>();
        for (ListedDots.Series series : missed.getDots().getSeries(locator)) {
            if (matchesLocator(series.first(), locator, locatorMask)) {
                collectLackedDots(replica, context, series, Long.MAX_VALUE, dots);
            }
        }
        for (ListedDots.Series series : missed.getUndecidedDots().getSeries(locator, locatorMask)) {
            Dot first = series.first();
            if (matchesLocator(first, locator, locatorMask)) {
                collectLackedDots(replica, context, series, context.getLimit(first.origin()), dots);
            }
        }
        return addDots(known, dots, required);
    }

    /** Of the writes of one key, the latest decides the read: a version that supersedes it supersedes them all. */
    private static void collectLackedDots(
            Replica replica, Context context, ListedDots.Series series, long lastPosition, List<Dot> output) {
        OriginStream stream = replica.findStream(series.first().origin());
        if (stream != null) {
            series.visitLatestDots(
                    findHeldPosition(replica, stream),
                    lastPosition,
                    dot -> !holdsListedWrite(replica, stream, context, dot),
                    output::add);
        }
    }
}
