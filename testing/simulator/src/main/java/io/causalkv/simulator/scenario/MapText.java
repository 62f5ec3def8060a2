package io.causalkv.simulator.scenario;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Describes cluster maps in a trace. */
final class MapText {
    private MapText() {}

    /** Returns one line for each site, and one for each shard with those of {@code keys} that it holds. */
    static List<String> describeMap(ClusterMap map, List<Key> keys) {
        List<String> lines = new ArrayList<>();
        map.getSites()
                .forEach(site -> lines.add("%s has nodes %s"
                        .formatted(
                                site,
                                map.getNodes().stream()
                                        .filter(node -> node.siteId() == site.id())
                                        .map(Node::id)
                                        .toList())));
        map.getShards()
                .forEach(shard -> lines.add("shard %s and keys %s"
                        .formatted(
                                describeShard(shard),
                                keys.stream()
                                        .filter(key -> shard.equals(map.findShard(key.getLocator())))
                                        .toList())));
        return lines;
    }

    static String describeShards(ClusterMap map) {
        return map.getShards().stream().map(MapText::describeShard).collect(Collectors.joining(" "));
    }

    private static String describeShard(Shard shard) {
        return shard.id() + "="
                + shard.members().stream()
                        .map(member -> "n" + member.nodeId()
                                + (member.role() == Member.Role.ACTIVE ? "" : ":" + member.role()))
                        .toList();
    }
}
