package io.causalkv.server;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.node.OldCopyCheck;
import io.causalkv.server.admin.NodeSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Answers an {@link OldCopyCheck} by asking the present members, to which the node's own map may give it no link. */
record OldCopyVerifier(NodeContext node) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Returns the shards of {@code check} of which no member has proved intact within {@link #TIMEOUT}. Blocks. */
    Set<Integer> findUnreplacedShards(OldCopyCheck check) {
        var shardIds = new TreeSet<>(check.acceptedThroughByShardId().keySet());
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        removeReplacedShards(check, shardIds);
        while (!shardIds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            removeReplacedShards(check, shardIds);
        }
        return shardIds;
    }

    private void removeReplacedShards(OldCopyCheck check, Set<Integer> shardIds) {
        var connectionsByNodeId = new HashMap<Integer, NodeConnection>();
        try {
            var answersByShardId = new HashMap<Integer, List<CompletableFuture<Boolean>>>();
            for (int shardId : shardIds) {
                answersByShardId.put(
                        shardId,
                        check.map().getShards().get(shardId).members().stream()
                                .filter(Member::isServing)
                                .map(member -> queryMember(check, shardId, member.nodeId(), connectionsByNodeId))
                                .toList());
            }
            answersByShardId.forEach((shardId, answers) -> {
                if (answers.stream().anyMatch(CompletableFuture::join)) {
                    shardIds.remove(shardId);
                }
            });
        } finally {
            connectionsByNodeId.values().forEach(NodeConnection::close);
        }
    }

    private CompletableFuture<Boolean> queryMember(
            OldCopyCheck check, int shardId, int nodeId, Map<Integer, NodeConnection> connectionsByNodeId) {
        NodeConnection connection = connectionsByNodeId.computeIfAbsent(
                nodeId, _ -> node.connectToNode(check.map().getNode(nodeId), REQUEST_TIMEOUT));
        return new NodeSource("node " + nodeId, connection)
                .sendRequest(new MergeRequest(List.of(shardId), 0, new MergeRequest.Describe()))
                .handle((reply, _) ->
                        reply instanceof MergeReply.State state && check.isReplacedBy(shardId, state.state()));
    }
}
