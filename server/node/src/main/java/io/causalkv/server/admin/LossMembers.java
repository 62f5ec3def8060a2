package io.causalkv.server.admin;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.LossExtent;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.server.admin.LossCommand.Declaration;
import io.causalkv.topology.placement.PlacementReport;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The members of some lost shards, during one operator's decision about them. It keeps one connection to each, and so notices
 * the events after which the shards may have lost more than the operator saw.
 */
final class LossMembers implements Closeable {
    interface NodeCall<T> {
        List<T> callNode(Node node) throws IOException;
    }

    private static final int MAX_CONCURRENT_NODES = 64;

    private final ClusterMap map;
    private final Function<Node, NodeConnection> connector;
    private final List<Integer> shardIds;
    private final List<Node> nodes;
    private final Map<Integer, AdminClient> clientsByNodeId = new ConcurrentHashMap<>();
    /** The result of the first check; empty before it. */
    private Map<Integer, LossExtent> initialExtents = Map.of();

    LossMembers(ClusterMap map, Function<Node, NodeConnection> connector, List<Integer> shardIds) {
        this.map = map;
        this.connector = connector;
        this.shardIds = shardIds;
        nodes = shardIds.stream()
                .flatMap(shardId -> map.getShards().get(shardId).members().stream())
                .filter(Member::isParticipant)
                .map(member -> map.getNode(member.nodeId()))
                .distinct()
                .toList();
    }

    /** Returns the results of the nodes that answer, and throws if none of them does. */
    static <T> List<T> callNodes(List<Node> nodes, NodeCall<T> call) throws IOException {
        var failures = new ConcurrentLinkedQueue<IOException>();
        List<T> results = nodes.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_NODES, node -> {
                    try {
                        return call.callNode(node);
                    } catch (IOException e) {
                        failures.add(e);
                        return List.<T>of();
                    }
                }))
                .flatMap(List::stream)
                .toList();
        if (!nodes.isEmpty() && failures.size() == nodes.size()) {
            throw failures.remove();
        }
        return results;
    }

    /** Throws if, since the first call, a member has started or been marked as dead, or further ranges are lost. */
    void checkLossUnchanged() throws IOException {
        var changes = new ConcurrentLinkedQueue<String>();
        Map<Integer, LossExtent> extents = callNodes(nodes, node -> {
                    if (!clientsByNodeId.containsKey(node.id())) {
                        clientsByNodeId.put(node.id(), AdminClient.connect(connector.apply(node)));
                        if (!initialExtents.isEmpty()) {
                            changes.add(PlacementReport.formatNode(map, node.id()) + " has started or reconnected");
                        }
                    }
                    return callClient(node, client -> {
                        if (client.fetchState().epoch() > map.getEpoch()) {
                            changes.addAll(listDeadMembers(client.fetchMap()));
                        }
                        return client.fetchLossExtents();
                    });
                })
                .stream()
                .filter(extent -> shardIds.contains(extent.shardId()))
                .collect(Collectors.toMap(LossExtent::shardId, extent -> extent, LossExtent::uniteWith));
        // A loss of writes concerns every key already, and each declaration raises its end.
        initialExtents.forEach((shardId, initial) -> {
            if (initial.endPosition() == 0 && !initial.includesLoss(extents.getOrDefault(shardId, initial))) {
                changes.add("shard " + shardId + " has lost more");
            }
        });
        if (!changes.isEmpty()) {
            throw new IOException(
                    changes.peek() + " during this command, so shards " + shardIds
                            + " may have lost further writes. Those are not given up; check 'causalkv status', and run the command again");
        }
        initialExtents = initialExtents.isEmpty() ? extents : initialExtents;
    }

    /** Returns the conditions at the members that passed the last check, and throws if none of them answers. */
    List<ShardCondition> sendDeclaration(Declaration declaration) throws IOException {
        return callNodes(nodes, node -> callClient(node, client -> client.declareLoss(declaration)));
    }

    @Override
    public void close() throws IOException {
        for (AdminClient client : clientsByNodeId.values()) {
            client.close();
        }
    }

    private interface ClientCall<T> {
        List<T> callClient(AdminClient client) throws IOException;
    }

    private <T> List<T> callClient(Node node, ClientCall<T> call) throws IOException {
        AdminClient client = clientsByNodeId.get(node.id());
        if (client == null) {
            throw new IOException(PlacementReport.formatNode(map, node.id()) + " does not answer");
        }
        try {
            return call.callClient(client);
        } catch (IOException e) {
            clientsByNodeId.remove(node.id());
            client.close();
            throw e;
        }
    }

    private List<String> listDeadMembers(ClusterMap newerMap) {
        return shardIds.stream()
                .flatMap(shardId -> newerMap.getShards().get(shardId).members().stream()
                        .filter(member -> !member.isParticipant() && isParticipant(shardId, member.nodeId())))
                .map(member -> PlacementReport.formatNode(map, member.nodeId()) + " has been removed")
                .toList();
    }

    private boolean isParticipant(int shardId, int nodeId) {
        Member member = map.getShards().get(shardId).findMember(nodeId);
        return member != null && member.isParticipant();
    }
}
