package io.causalkv.backup;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Relates the shards of two unrelated maps. */
final class ShardOverlaps {
    private ShardOverlaps() {}

    /** Returns, by the id of a shard of {@code source}, the shards of {@code target} that may have one of its keys. */
    static Map<Integer, Set<Integer>> findOverlaps(ClusterMap source, ClusterMap target) {
        List<Ring> rings = Stream.concat(source.getRings().stream(), target.getRings().stream())
                .toList();
        var targetIdsBySourceId = new HashMap<Integer, Set<Integer>>();
        // Each run of keys that is in one shard of both maps begins with a slice of either.
        for (int keyspaceTag : rings.stream().map(Ring::keyspaceTag).distinct().toList()) {
            for (Ring ring : rings) {
                if (ring.keyspaceTag() != keyspaceTag && ring.keyspaceTag() != Keyspace.DEFAULT_TAG) {
                    continue;
                }
                for (Ring.Slice slice : ring.slices()) {
                    long locator = Locator.of(keyspaceTag, ring.homeTag(), slice.startHash());
                    Shard sourceShard = source.findShard(locator);
                    Shard targetShard = target.findShard(locator);
                    if (sourceShard != null && targetShard != null) {
                        targetIdsBySourceId
                                .computeIfAbsent(sourceShard.id(), _ -> new TreeSet<>())
                                .add(targetShard.id());
                    }
                }
            }
        }
        return targetIdsBySourceId;
    }
}
