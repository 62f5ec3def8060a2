package io.causalkv.backup.repository;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.backup.BackupChain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * All segments of one backup, or of an unfinished one, including those that it shares with earlier backups. For each key,
 * the backup is the newest version among them.
 *
 * @param map has the shards of {@code chain}
 * @param segments oldest first
 * @param regionalUrls the stores other than the main one
 */
public record BackupContents(
        ClusterMap map, BackupChain chain, List<Segment> segments, Routes routes, Map<String, String> regionalUrls) {
    /**
     * A segment, and the shards for which the backup includes its rows. Those are the one that it was read from, and those
     * that were split from that since, unless they have been scanned again.
     *
     * @param partial whether it may have rows of other shards
     */
    public record UsedSegment(Segment segment, List<Integer> shardIds, boolean partial) {
        /** {@code map} is that of the backup. */
        public boolean includesKey(Key key, ClusterMap map) {
            Shard shard = map.findShard(key.getLocator());
            return shard != null && shardIds.contains(shard.id());
        }
    }

    /** Omits the segments that no shard uses. */
    public List<UsedSegment> listUsedSegments() {
        Map<Integer, List<Integer>> descendantsById = new HashMap<>();
        for (Shard shard : map.getShards()) {
            for (int id = shard.id();
                    id != Shard.NO_PARENT;
                    id = map.getShards().get(id).parentId()) {
                descendantsById.computeIfAbsent(id, _ -> new ArrayList<>()).add(shard.id());
            }
        }
        var used = new ArrayList<UsedSegment>();
        for (Segment segment : segments) {
            List<Integer> descendantIds = descendantsById.getOrDefault(segment.shardId(), List.of()).stream()
                    .filter(id -> id == segment.shardId() || id >= segment.shardCount())
                    .toList();
            List<Integer> shardIds = descendantIds.stream()
                    .filter(id -> chain.includesExport(segment.generation(), id))
                    .toList();
            if (!shardIds.isEmpty()) {
                used.add(new UsedSegment(segment, shardIds, shardIds.size() < descendantIds.size()));
            }
        }
        return used;
    }

    /** Returns these contents with {@code newChain}, and without the segments that it does not use. */
    public BackupContents advanceTo(ClusterMap newMap, BackupChain newChain, List<Segment> addedSegments) {
        var all = new ArrayList<>(segments);
        all.addAll(addedSegments);
        List<Segment> used = new BackupContents(newMap, newChain, all, routes, regionalUrls)
                .listUsedSegments().stream().map(UsedSegment::segment).toList();
        return new BackupContents(newMap, newChain, used, routes, regionalUrls);
    }

    public Map<String, Set<String>> collectHomesByKeyspace() {
        var homesByKeyspace = new TreeMap<String, Set<String>>();
        for (Segment segment : segments) {
            segment.homesByKeyspace()
                    .forEach((keyspace, homes) -> homesByKeyspace
                            .computeIfAbsent(keyspace, _ -> new TreeSet<>())
                            .addAll(homes));
        }
        return homesByKeyspace;
    }
}
