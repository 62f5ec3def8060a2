package io.causalkv.client.engine;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.ShardDots;
import io.causalkv.core.context.Stamp;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ContextCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fits a context into a token of under 1,024 characters by making it cover more writes. That never permits a stale
 * read, but a replica that lacks one of the added writes refuses the session, so each method adds as few as it can.
 *
 * <p>A dot is never replaced by a limit. Only a node knows whether the dot is inside a gap of a rolled-back disk, where a
 * limit would not make a replica refuse the session.
 */
public final class TokenBudget {
    /** 1,023 characters are 767 bytes, of which the header, the version floor, the start time and the signature take at most 34. */
    private static final int MAX_CONTEXT_BYTES = 733;

    /** Each parallel response leaves a cookie. With this many dots it has about 250 bytes, so 30 fit a header of 8 KiB. */
    private static final int MAX_COOKIE_DOT_COUNT = 10;

    private TokenBudget() {}

    /** Returns whether the token of {@code context} needs no {@link ClientEngine#compactForCookie compaction for a cookie}. */
    public static boolean fitsCookie(Context context) {
        return context.getDotCount() <= MAX_COOKIE_DOT_COUNT && fitsToken(context);
    }

    /** Returns whether a token can hold {@code context} unchanged. */
    public static boolean fitsToken(Context context) {
        if (context.getByteCount() < MAX_CONTEXT_BYTES / 2) {
            return true;
        }
        ByteBuf encoded = Unpooled.buffer(MAX_CONTEXT_BYTES);
        ContextCodec.writeContext(encoded, context);
        return encoded.writerIndex() <= MAX_CONTEXT_BYTES;
    }

    /** Returns a copy of {@code session}, which no concurrent operation enlarges, or null if it does not fit a token. */
    public static @Nullable SessionState findFittingSnapshot(SessionState session) {
        var snapshot = session.copyState();
        return fitsToken(snapshot.getContext()) ? snapshot : null;
    }

    /** Returns a context that covers {@code context}, and that fits a token unless too many dots cannot be merged. */
    static Context shrinkContext(Context context, ClusterMap map) {
        if (fitsToken(context)) {
            return context;
        }
        Context merged = mergeDots(
                context.removeDots()
                        .addDots(context.getDots().stream()
                                .map(Dot::removeDigest)
                                .toArray(Dot[]::new)),
                map);
        if (!context.getProvenance().operands().isEmpty() && !fitsToken(merged)) {
            return shrinkContext(context.withProvenance(Provenance.of(Stamp.OLDEST)), map);
        }
        // Without a cap, a session is refused that origin's shards until the heal. So caps never make room for dots.
        if (fitsToken(merged.removeDots())) {
            return merged;
        }
        List<Cap> caps = merged.getCaps();
        Dot[] dots = merged.getDots().toArray(Dot[]::new);
        return findFirstFitting(
                caps.size(),
                removedCount -> Context.of(
                                merged.getEpoch(), merged.getTimestamp(), caps.subList(0, caps.size() - removedCount))
                        .withProvenance(merged.getProvenance())
                        .addDots(dots));
    }

    /** Merges dots at or below the timestamp into shard dots until {@code context} fits, or none is left. */
    private static Context mergeDots(Context context, ClusterMap map) {
        List<Dot> dots = context.getDots();
        int passedCount = (int) dots.stream()
                .filter(dot -> dot.position() <= context.getTimestamp())
                .count();
        if (passedCount == 0 || fitsToken(context)) {
            return context;
        }
        // A node with an older map would not know a shard id, and would ignore its dot.
        Context rest = context.removeDots()
                .withEpoch(Math.max(context.getEpoch(), map.getEpoch()))
                .addDots(dots.subList(passedCount, dots.size()).toArray(Dot[]::new));
        return findFirstFitting(
                passedCount,
                removedCount ->
                        rest.addDots(ShardDots.mergeDots(dots.subList(0, passedCount), map, passedCount - removedCount)
                                .toArray(Dot[]::new)));
    }

    /** Searches contexts that shrink as the index grows, and returns that of {@code maxIndex} if no earlier one fits. */
    private static Context findFirstFitting(int maxIndex, IntFunction<Context> candidates) {
        int lowIndex = 0;
        int highIndex = maxIndex;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (fitsToken(candidates.apply(middleIndex))) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return candidates.apply(highIndex);
    }
}
