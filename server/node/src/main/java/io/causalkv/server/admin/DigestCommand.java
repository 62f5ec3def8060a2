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
        var scan = new ReplicaScan(protocol.listUnsettled(), store, LocatorSet.ALL, -1, blockingExecutor);
        return CompletableFuture.supplyAsync(() -> Json.encode(computeDigests(map, scan)), blockingExecutor)
                .whenCompleteAsync((_, _) -> scan.close(), loop);
    }

    private List<ShardDigest> computeDigests(ClusterMap map, ReplicaScan scan) {
        Map<Integer, ShardDigest> digests = new TreeMap<>();
        map.getShards().stream()
                .filter(shard -> shard.findMember(nodeId) != null)
                .forEach(shard -> digests.put(shard.id(), new ShardDigest(shard.id(), 0, 0)));
        for (List<DumpEntry> page = awaitPage(scan); !page.isEmpty(); page = awaitPage(scan)) {
            for (DumpEntry entry : page) {
                Shard shard = map.findShard(entry.key().getLocator());
                if (shard != null && !entry.tombstone()) {
                    digests.computeIfPresent(
                            shard.id(),
                            (id, digest) ->
                                    new ShardDigest(id, digest.keyCount() + 1, digest.hash() + hashEntry(entry)));
                }
            }
        }
        return List.copyOf(digests.values());
    }

    private List<DumpEntry> awaitPage(ReplicaScan scan) {
        return CompletableFuture.completedFuture(scan)
                .thenComposeAsync(ReplicaScan::readPage, loop)
                .join();
    }

    private static long hashEntry(DumpEntry entry) {
        long hash = mixHash(entry.key().getLocator(), entry.key().hashCode());
        hash = mixHash(hash, entry.version().timestamp());
        hash = mixHash(hash, entry.version().id());
        return mixHash(hash, entry.valueChecksum());
    }

    private static long mixHash(long hash, long value) {
        long product = (hash ^ value) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }
}
