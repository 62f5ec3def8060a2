package io.causalkv.backup;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.LossExtent;
import io.causalkv.protocol.message.IntactRanges;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DumpEntry;
import io.causalkv.server.admin.NodeStatus;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Queries all serving members of some shards, and fails if one does not answer. Thread-safe. */
public final class ShardMembers implements Closeable {
    record CopyingReplica(String nodeName, int shardId, long transferredRowCount) {}

    private final ClusterMap map;
    private final Function<Node, NodeConnection> connector;
    private final Map<Integer, AdminClient> clientsByNodeId = new HashMap<>();

    public ShardMembers(ClusterMap map, Function<Node, NodeConnection> connector) {
        this.map = map;
        this.connector = connector;
    }

    /** Returns, by shard id, the union of what the replicas report as lost. */
    Map<Integer, LossExtent> fetchExtents(List<Integer> shardIds) throws IOException {
        var extentsByShardId = new TreeMap<Integer, LossExtent>();
        for (AdminClient client : connectToMembers(shardIds)) {
            client.fetchLossExtents()
                    .forEach(extent -> extentsByShardId.merge(extent.shardId(), extent, LossExtent::uniteWith));
        }
        extentsByShardId.keySet().retainAll(shardIds);
        if (extentsByShardId.size() < shardIds.size()) {
            throw new IOException("the members of shards " + shardIds + " have changed; run the command again");
        }
        return extentsByShardId;
    }

    /** Returns the intact ranges of the shards' rolled-back replicas. */
    List<IntactRanges> fetchIntactRanges(List<Integer> shardIds) throws IOException {
        var intactRanges = new ArrayList<IntactRanges>();
        for (AdminClient client : connectToMembers(shardIds)) {
            intactRanges.addAll(client.fetchIntactRanges());
        }
        intactRanges.removeIf(intact -> !shardIds.contains(intact.shardId()));
        return intactRanges;
    }

    /** Returns the replicas of the shards that are still copying rows. */
    Set<CopyingReplica> fetchCopyingReplicas(List<Integer> shardIds) throws IOException {
        var replicas = new LinkedHashSet<CopyingReplica>();
        for (AdminClient client : connectToMembers(shardIds)) {
            NodeStatus status = client.fetchStatus();
            String nodeName = status.site() + "/" + status.index();
            status.findCopyingShardIds().stream()
                    .filter(shardIds::contains)
                    .map(shardId -> new CopyingReplica(nodeName, shardId, status.getTransferredRowCount(shardId)))
                    .forEach(replicas::add);
        }
        return replicas;
    }

    public List<DumpEntry> fetchEntries(int shardId, List<Key> keys) throws IOException {
        var entries = new ArrayList<DumpEntry>();
        for (AdminClient client : connectToMembers(List.of(shardId))) {
            entries.addAll(client.fetchEntries(keys));
        }
        return entries;
    }

    @Override
    public synchronized void close() throws IOException {
        for (AdminClient client : clientsByNodeId.values()) {
            client.close();
        }
    }

    private synchronized Set<AdminClient> connectToMembers(List<Integer> shardIds) throws IOException {
        var clients = new LinkedHashSet<AdminClient>();
        for (int shardId : shardIds) {
            for (Member member : map.getShards().get(shardId).members()) {
                if (member.isServing()) {
                    clients.add(connectToNode(member.nodeId()));
                }
            }
        }
        return clients;
    }

    private AdminClient connectToNode(int nodeId) throws IOException {
        AdminClient client = clientsByNodeId.get(nodeId);
        if (client == null) {
            client = AdminClient.connect(connector.apply(map.getNode(nodeId)));
            clientsByNodeId.put(nodeId, client);
        }
        return client;
    }
}
