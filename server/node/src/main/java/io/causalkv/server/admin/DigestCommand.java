package io.causalkv.server.admin;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.host.VersionStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Computes a {@link ShardDigest} for each shard of a node, from the entries that a dump would list. */
public final class DigestCommand implements AdminCommand {
    private final int nodeId;
    private final ProtocolNode protocol;
    private final VersionStore store;
    private final Executor loop;
    private final Executor blockingExecutor;

    public DigestCommand(
            int nodeId, ProtocolNode protocol, VersionStore store, Executor loop, Executor blockingExecutor) {
        this.nodeId = nodeId;
        this.protocol = protocol;
        this.store = store;
        this.loop = loop;
        this.blockingExecutor = blockingExecutor;
    }

    @Override
    public CompletableFuture<byte[]> execute(byte[] payload) {
        ClusterMap map = protocol.getMap();
        var scan = new ReplicaScan(
                protocol.listUnsettled(),
                protocol.getDiagnostics().frontier().getTimestamp(),
                locators -> store.openCursor(locators, -1),
                LocatorSet.ALL,
                blockingExecutor);
        return CompletableFuture.supplyAsync(() -> Json.encode(computeDigests(map, scan)), blockingExecutor)
                .whenCompleteAsync((_, _) -> scan.close(), loop);
    }

    private List<ShardDigest> computeDigests(ClusterMap map, ReplicaScan scan) {
        Map<Integer, ShardDigest> digests = new TreeMap<>();
        map.getShards().stream()
                .filter(shard -> shard.findMember(nodeId) != null)
                .forEach(shard -> digests.put(shard.id(), new ShardDigest(shard.id(), 0, 0)));
        scan.readValues(loop, entry -> {
            Shard shard = map.findShard(entry.key().getLocator());
            if (shard != null) {
                digests.computeIfPresent(
                        shard.id(),
                        (id, digest) ->
                                new ShardDigest(id, digest.keyCount() + 1, digest.hash() + entry.computeDigest()));
            }
        });
        return List.copyOf(digests.values());
    }
}
