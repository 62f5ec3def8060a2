package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.Stamp;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.GapTable;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the sessions that depend on a {@link GapTable.OriginGaps#skippedRanges skipped range}. Only their tokens show that one holder of a
 * write was an old image while the other lost its disk. Each reply returns that evidence to the session as a shard dot.
 */
final class LostWriteCheck {
    private LostWriteCheck() {}

    /** Returns a shard dot for each skipped range on which {@code context} depends. */
    static List<Dot> listLostDots(Context context, GapTable gaps, ClusterMap map) {
        List<GapTable.OriginRange> skipped = gaps.getSkippedRanges();
        if (skipped.isEmpty()) {
            return List.of();
        }
        boolean mayDependOnRange = context.getProvenance().stamp().gapEnd()
                        < skipped.getLast().range().end()
                || !context.getProvenance().operands().isEmpty()
                || (context.getDotCount() > 0
                        && context.getDot(0).position()
                                < skipped.getLast().range().end())
                || gaps.getUnverifiedLimits().mayContainLimit(context);
        return mayDependOnRange
                ? skipped.stream()
                        .flatMap(entry -> Stream.ofNullable(findLostDot(context, entry.origin(), entry.range(), map)))
                        .toList()
                : List.of();
    }

    /** Returns {@code reply}, or a refusal if a write for which one of {@code lostDots} stands may have replaced its result. */
    static Reply checkReply(Request request, Reply reply, List<Dot> lostDots, ClusterMap map) {
        if (lostDots.isEmpty() || reply instanceof Reply.Failure) {
            return reply;
        }
        Key key = findReadKey(request);
        Version version = reply instanceof Reply.Value value ? value.version() : null;
        for (Dot dot : lostDots) {
            if (key != null
                    && isInShard(key.getLocator(), dot.getShardId(), 0, map)
                    && (version == null || version.timestamp() <= dot.position())) {
                return Refusal.of(
                                ErrorCode.DATA_LOST,
                                "the session depends on writes of shard " + dot.getShardId()
                                        + " that two replicas have lost, one to an old image. Write the key again, or start a new session")
                        .toReply(request);
            }
        }
        return reply;
    }

    private static @Nullable Key findReadKey(Request request) {
        return switch (request) {
            case Request.Get get -> get.key();
            case Request.Scan scan -> scan.range().start();
            default -> null;
        };
    }

    /** A limit and its dot stop being evidence if a fence turns out to explain such limits. */
    private static @Nullable Dot findLostDot(Context context, int origin, GapTable.Range range, ClusterMap map) {
        for (int index = 0; index < context.getDotCount(); index++) {
            Dot dot = context.getDot(index);
            if (dot.origin() == origin
                    && range.start() < dot.position()
                    && dot.position() < range.end()
                    && (dot.isShardDot()
                            ? dot.position() <= range.toListedWriteDot(origin).position()
                                    && dot.getShardId() == range.shardId()
                            : isInShard(dot.locator(), range.shardId(), range.rangeEpoch(), map))) {
                return range.toListedWriteDot(origin);
            }
        }
        if (isAboveReusedTime(context, origin, range, map)) {
            return range.toListedWriteDot(origin);
        }
        boolean hasLimit = range.isUnverified(context.getLimit(origin))
                || (context.getDotCount() > 0
                        && range.maxLimit() == range.start()
                        && context.listsDot(range.toLimitDot(origin)))
                || context.getProvenance().operands().stream()
                        .anyMatch(operand -> range.isUnverified(operand.limits().getLimit(origin)));
        if (!hasLimit) {
            return null;
        }
        return range.maxLimit() == range.start() ? range.toLimitDot(origin) : range.toListedWriteDot(origin);
    }

    /** If time has restarted inside the range, lost writes can lie above it. Any node that issues such positions again knows the range. */
    private static boolean isAboveReusedTime(Context context, int origin, GapTable.Range range, ClusterMap map) {
        return range.timeOriginMicros() > range.start()
                && context.listOperands().stream()
                        .filter(operand -> operand.stamp().gapEnd() < range.end()
                                && operand.stamp().timeOriginMicros() > Stamp.OLDEST.timeOriginMicros()
                                && operand.stamp().timeOriginMicros() != range.timeOriginMicros())
                        .anyMatch(operand -> (range.maxLimit() < range.end()
                                        && operand.limits().getLimit(origin) >= range.end())
                                || context.getDots().stream()
                                        .anyMatch(dot -> dot.origin() == origin
                                                && !dot.isShardDot()
                                                && range.end() <= dot.position()
                                                && dot.position() <= operand.maxPosition()
                                                && isInShard(dot.locator(), range.shardId(), range.rangeEpoch(), map)));
    }

    /** Includes the descendants of the shard whose keys have changed after {@code rangeEpoch}. */
    private static boolean isInShard(long locator, int shardId, int rangeEpoch, ClusterMap map) {
        Shard shard = map.findShard(locator);
        return shard != null
                && (shard.id() == shardId
                        || (shard.rangeEpoch() > rangeEpoch && map.isDescendant(shard.id(), shardId)));
    }
}
