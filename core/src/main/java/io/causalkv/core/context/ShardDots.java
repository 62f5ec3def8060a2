package io.causalkv.core.context;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the dots of a stream with one shard dot. A replica that lacks the newest of them then refuses the whole
 * shard to the session, so as few streams as possible are merged.
 */
public final class ShardDots {
    private ShardDots() {}

    /**
     * Returns dots that cover {@code ascendingDots}. The streams with the most dots are merged until {@code maxCount}
     * dots remain, or one for each stream. The caller's context must have a timestamp at or above all of the dots,
     * because a replica shows the writes of a shard dot only up to that timestamp.
     */
    public static List<Dot> mergeDots(List<Dot> ascendingDots, ClusterMap map, int maxCount) {
        var result = new ArrayList<Dot>();
        var dotsByStream = new LinkedHashMap<Dot, List<Dot>>();
        for (Dot dot : ascendingDots) {
            Shard shard = dot.isShardDot() ? null : map.findShard(dot.locator());
            if (shard == null && !dot.isShardDot()) {
                result.add(dot);
            } else {
                Dot stream = Dot.forShard(dot.origin(), 0, shard == null ? dot.getShardId() : shard.id());
                dotsByStream
                        .computeIfAbsent(stream, absent -> new ArrayList<>())
                        .add(dot);
            }
        }
        var streams = new ArrayList<>(dotsByStream.entrySet());
        streams.sort(Comparator.comparingInt(stream -> -stream.getValue().size()));
        int dotCount = ascendingDots.size();
        for (Map.Entry<Dot, List<Dot>> stream : streams) {
            List<Dot> dots = stream.getValue();
            if (dotCount <= maxCount) {
                result.addAll(dots);
            } else {
                Dot newest = dots.get(dots.size() - 1);
                result.add(Dot.forShard(
                        newest.origin(), newest.position(), stream.getKey().getShardId()));
                dotCount -= dots.size() - 1;
            }
        }
        return result;
    }
}
