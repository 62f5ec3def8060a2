package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.Stamp;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.GapTable.OriginRange;
import io.causalkv.protocol.model.UnverifiedLimits;
import io.causalkv.protocol.state.DurableState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a shard to a context that has a position inside one of its {@link GapTable.OriginGaps#skippedRanges skipped ranges}. No
 * replica has had such a position, so the context is from a period that an image has lost, and is the only evidence of it. Each reply
 * returns that evidence to the session as a shard dot.
 */
final class LostWriteCheck {
    /**
     * The context depends on {@code range}.
     *
     * @param dot null if its clock epoch is one that this node may still log. The session then keeps that origin instead
     */
    private record Evidence(GapTable.Range range, @Nullable Dot dot) {}

    private final DurableState state;
    private final Context context;
    private final List<Evidence> skippedEvidence;

    /** For the open gaps in which time has restarted. They can become skipped ranges after a reply has replaced the stamp. */
    private final List<Evidence> openEvidence;

    /** {@code current} is the provenance that the node issues. */
    LostWriteCheck(DurableState state, Context context, Provenance current) {
        this.state = state;
        this.context = context;
        GapTable gaps = state.getGaps();
        boolean isCurrent = context.getProvenance().equals(current);
        skippedEvidence = collectEvidence(selectCandidates(gaps, isCurrent), this::findEvidence);
        openEvidence = isCurrent || !gaps.getUnverifiedLimits().hasTimeRestart()
                ? List.of()
                : collectEvidence(gaps.getUnverifiedLimits().getOpenRanges(), this::findReusedTimeEvidence);
    }

    /** Returns the dots that the reply's context must keep. */
    List<Dot> listEvidenceDots() {
        return skippedEvidence.isEmpty() && openEvidence.isEmpty()
                ? List.of()
                : Stream.concat(skippedEvidence.stream(), openEvidence.stream())
                        .flatMap(evidence -> Stream.ofNullable(evidence.dot))
                        .toList();
    }

    /** Returns the refusal of a transaction, or null. It must precede the evaluation, whose writes cannot be undone. */
    Reply.@Nullable Failure checkTransaction(Request.Transact request) {
        return checkReply(request, new Reply.Done(request.id(), context)) instanceof Reply.Failure failure
                ? failure
                : null;
    }

    /** Returns {@code reply}, or a refusal if a lost write may have replaced its result. */
    Reply checkReply(Request request, Reply reply) {
        Key key = skippedEvidence.isEmpty() || reply instanceof Reply.Failure || reply instanceof Reply.Transacted
                ? null
                : findReadKey(request);
        if (key == null) {
            return reply;
        }
        Version version = reply instanceof Reply.Value value ? value.version() : null;
        return skippedEvidence.stream()
                .filter(evidence -> isInShard(key.getLocator(), evidence.range)
                        && (version == null || version.timestamp() < evidence.range.end()))
                .max(Comparator.comparing(evidence -> evidence.dot != null))
                .<Reply>map(evidence -> createRefusal(evidence).toReply(request))
                .orElse(reply);
    }

    /** Returns the latest lost writes of the shard of {@code key} on which the context depends, or null. */
    @Nullable
    LostWrites findLostWrites(Key key) {
        return skippedEvidence.stream()
                .filter(evidence -> isInShard(key.getLocator(), evidence.range))
                .max(Comparator.<Evidence>comparingLong(evidence -> evidence.range.end())
                        .thenComparing(evidence -> evidence.dot != null))
                .map(evidence -> new LostWrites(evidence.range.end() - 1, createRefusal(evidence)))
                .orElse(null);
    }

    private static Refusal createRefusal(Evidence evidence) {
        String cause = " writes of shard " + evidence.range.shardId()
                + " that two replicas have lost, at least one to an old image. Write the key again, or start a new session";
        return evidence.dot != null
                ? Refusal.of(ErrorCode.DATA_LOST, "the session depends on" + cause)
                : Refusal.of(
                        ErrorCode.REPLICA_BEHIND, "the session has an unknown clock epoch, and may depend on" + cause);
    }

    private static @Nullable Key findReadKey(Request request) {
        return switch (request) {
            case Request.Get get -> get.key();
            case Request.Transact transact -> transact.key();
            case Request.ShardRead read -> read.key();
            case Request.Scan scan -> scan.range().start();
            default -> null;
        };
    }

    /** Returns the skipped ranges on which the context may depend. A large cluster has thousands, and nearly all are ruled out here. */
    private List<OriginRange> selectCandidates(GapTable gaps, boolean isCurrent) {
        List<OriginRange> skipped = gaps.getSkippedRanges();
        if (skipped.isEmpty()) {
            return skipped;
        }
        UnverifiedLimits unverified = gaps.getUnverifiedLimits();
        if (unverified.mayContainLimit(context) || (!isCurrent && mayHaveSkippedOperand(unverified))) {
            return skipped;
        }
        for (int index = 0; index < context.getDotCount(); index++) {
            if (gaps.mayDependOnSkippedRange(context.getDot(index))) {
                return listRangesOfDots(gaps, skipped.getLast().range().end());
            }
        }
        return List.of();
    }

    private List<OriginRange> listRangesOfDots(GapTable gaps, long maxEnd) {
        return context.getDots().stream()
                .filter(dot -> dot.position() < maxEnd)
                .map(Dot::origin)
                .distinct()
                .flatMap(origin -> gaps.listSkippedRanges(origin).stream())
                .toList();
    }

    /** If a stamp may be from the lost period of a range, that also holds for the later ranges of the same restart. */
    private boolean mayHaveSkippedOperand(UnverifiedLimits unverified) {
        if (context.getProvenance().operands().isEmpty() && !unverified.hasSkippedRestart()) {
            return false; // The caller has tested the context's own limits.
        }
        return context.listOperands().stream()
                .anyMatch(operand -> unverified.mayContainLimit(operand.limits())
                        || unverified
                                .listLastRestartRanges(Math.max(
                                        operand.maxPosition(), operand.limits().getTimestamp()))
                                .stream()
                                .anyMatch(range -> mayBeFromLostPeriod(operand.stamp(), range)));
    }

    private static List<Evidence> collectEvidence(
            List<OriginRange> ranges, Function<OriginRange, @Nullable Evidence> finder) {
        return ranges.isEmpty()
                ? List.of()
                : ranges.stream().map(finder).filter(Objects::nonNull).toList();
    }

    /** The dot keeps the position, so it stops being evidence if a member turns out to have received or fenced that. */
    private @Nullable Evidence findEvidence(OriginRange entry) {
        int origin = entry.origin();
        GapTable.Range range = entry.range();
        long position = 0;
        for (int index = 0; index < context.getDotCount(); index++) {
            Dot dot = context.getDot(index);
            if (range.start() < dot.position() && dot.position() < range.end() - 1 && isInStream(dot, entry)) {
                if (dot.equals(range.toLostPeriodDot(origin))
                        || (!dot.isShardDot() && dot.position() <= range.maxLimit())) {
                    return new Evidence(range, range.toLostPeriodDot(origin));
                }
                position = dot.position();
            }
        }
        position = Math.max(position, findUnverifiedLimit(context, entry));
        for (Provenance.Operand operand : context.getProvenance().operands()) {
            position = Math.max(position, findUnverifiedLimit(operand.limits(), entry));
        }
        return position > range.maxLimit()
                ? new Evidence(range, createEvidenceDot(entry, position))
                : findReusedTimeEvidence(entry);
    }

    private static Dot createEvidenceDot(OriginRange entry, long position) {
        Dot dot = entry.range().toPositionDot(entry.origin(), position);
        return dot.position() > entry.range().maxLimit() ? dot : entry.range().toLostPeriodDot(entry.origin());
    }

    private static long findUnverifiedLimit(Context limits, OriginRange entry) {
        long limit = limits.getLimit(entry.origin());
        return entry.range().isUnverified(limit) ? limit : 0;
    }

    /** If time has restarted inside the range, the lost period can extend above it. Only a stamp tells its positions from later ones. */
    private @Nullable Evidence findReusedTimeEvidence(OriginRange entry) {
        GapTable.Range range = entry.range();
        if (!range.hasTimeRestart() || context.getMaxPosition() < range.end()) {
            return null;
        }
        // The operands ascend by their clock epochs, so one that gives a dot comes first.
        for (Provenance.Operand operand : context.listOperands()) {
            if (mayBeFromLostPeriod(operand.stamp(), range) && exceedsRange(operand, entry)) {
                boolean mayStillBeLogged = operand.stamp().clockEpochMicros() > state.getClockEpochMicros();
                return new Evidence(range, mayStillBeLogged ? null : createEvidenceDot(entry, range.end()));
            }
        }
        return null;
    }

    /** A node that issues positions above {@code range} again knows it. But the lost period can have had gaps with higher ends. */
    private boolean mayBeFromLostPeriod(Stamp stamp, GapTable.Range range) {
        long originMicros = stamp.clockEpochMicros();
        // Such a range is published only when the member returns, and later clock epochs have passed it by then.
        boolean mayBeUnknown =
                range.retention() == GapTable.Retention.ABOVE_FORK && originMicros > range.clockEpochMicros();
        return originMicros > Stamp.OLDEST.clockEpochMicros()
                && originMicros != range.clockEpochMicros()
                && ((stamp.gapEnd() < range.end() && !mayBeUnknown)
                        || !(state.getClockEpochs().isLoggedSince(originMicros, range.clockEpochMicros())
                                || state.getGaps().hasGapEnd(stamp.gapEnd())));
    }

    private boolean exceedsRange(Provenance.Operand operand, OriginRange entry) {
        GapTable.Range range = entry.range();
        return (range.hasUnverifiedLimits() && operand.limits().getLimit(entry.origin()) >= range.end())
                || context.getDots().stream()
                        .anyMatch(dot -> !dot.isShardDot()
                                && range.end() <= dot.position()
                                && dot.position() <= operand.maxPosition()
                                && isInStream(dot, entry));
    }

    private boolean isInStream(Dot dot, OriginRange entry) {
        return dot.origin() == entry.origin()
                && (dot.isShardDot()
                        ? dot.getShardId() == entry.range().shardId()
                        : isInShard(dot.locator(), entry.range()));
    }

    /** Includes the descendants of the shard whose keys have changed after the range's epoch. */
    private boolean isInShard(long locator, GapTable.Range range) {
        ClusterMap map = state.getMap();
        Shard shard = map.findShard(locator);
        return shard != null
                && (shard.id() == range.shardId()
                        || (shard.rangeEpoch() > range.rangeEpoch() && map.isDescendant(shard.id(), range.shardId())));
    }
}
