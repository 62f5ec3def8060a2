package io.causalkv.client.engine;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.ShardDots;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ContextCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Fits a context into a token of under 1,024 characters by making it cover more writes. That never permits a stale
 * read, but a replica that lacks one of the added writes refuses the session, so each method adds as few as it can.
 */
public final class TokenBudget {
    /** 1,023 characters are 767 bytes, of which the header, the version floor and the signature take at most 27. */
    private static final int MAX_CONTEXT_BYTES = 740;

    private TokenBudget() {}

    /** Returns whether a token can hold {@code context} unchanged. */
    public static boolean fitsToken(Context context) {
        if (context.getByteCount() < MAX_CONTEXT_BYTES / 2) {
            return true;
        }
        ByteBuf encoded = Unpooled.buffer(MAX_CONTEXT_BYTES);
        ContextCodec.writeContext(encoded, context);
        return encoded.writerIndex() <= MAX_CONTEXT_BYTES;
    }

    /** Returns {@code context} if it fits, and otherwise one with higher limits in place of dots and then of caps. */
    public static Context raiseLimits(Context context) {
        if (fitsToken(context)) {
            return context;
        }
        // The frontier soon passes a raised timestamp, but passes a raised cap only after the outage.
        List<Dot> dots = context.getDots().stream()
                .sorted(Comparator.comparing(dot -> context.hasCap(dot.origin())))
                .toList();
        Context folded = findFirstFitting(dots.size(), foldedCount -> foldDots(context, dots, foldedCount));
        if (fitsToken(folded)) {
            return folded;
        }
        List<Cap> caps = folded.getCaps();
        return findFirstFitting(
                caps.size(),
                removedCount -> Context.of(
                        folded.getEpoch(), folded.getTimestamp(), caps.subList(0, caps.size() - removedCount)));
    }

    /** Merges dots at or below the timestamp into shard dots until {@code context} fits, or none is left. */
    static Context mergeDots(Context context, ClusterMap map) {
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

    /** Replaces the first {@code foldedCount} of {@code dots} by raising the timestamp and their origins' caps. */
    private static Context foldDots(Context context, List<Dot> dots, int foldedCount) {
        long timestamp = context.getTimestamp();
        var caps = new ArrayList<>(context.getCaps());
        for (Dot dot : dots.subList(0, foldedCount)) {
            timestamp = Math.max(timestamp, dot.position());
            caps.replaceAll(
                    cap -> cap.position() < dot.position() && cap.origins().contains(dot.origin())
                            ? new Cap(dot.position(), cap.origins())
                            : cap);
        }
        return Context.of(context.getEpoch(), timestamp, caps)
                .addDots(dots.subList(foldedCount, dots.size()).toArray(Dot[]::new));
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
