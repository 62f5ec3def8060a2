package io.causalkv.server.admin;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.merge.MergeException;
import io.causalkv.protocol.merge.Round;
import io.causalkv.protocol.merge.ShardMerge;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.topology.placement.PlacementReport;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the merges of one command, over one connection to each member. */
final class MergeRunner implements AutoCloseable {
    private static final int MAX_MAP_COUNT = 64;
    private static final Duration POLL_INTERVAL = Duration.of(ShardMerge.POLL_INTERVAL_MICROS, ChronoUnit.MICROS);

    private final Function<Node, NodeConnection> connector;
    private final LostShards.Options options;
    private final Map<Integer, NodeSource> membersByNodeId = new HashMap<>();
    private ClusterMap map;
    private long filledKeyCount;

    MergeRunner(ClusterMap map, Function<Node, NodeConnection> connector, LostShards.Options options) {
        this.map = map;
        this.connector = connector;
        this.options = options;
    }

    LostShards.Result mergeShards(List<Integer> shardIds) throws IOException {
        // No shard is accepted unless all can be, and a restart during the merge of one stops that of the next.
        for (int shardId : shardIds) {
            runRound(shardId, createMerge(shardId).beginStep());
        }
        var lossyShardIds = new TreeSet<Integer>();
        NodeSet unreadNodeIds = NodeSet.EMPTY;
        for (int shardId : shardIds) {
            boolean isFinished = false;
            for (int mapCount = 1; !isFinished; mapCount++) {
                ShardMerge merge = createMerge(shardId);
                isFinished = runMerge(shardId, merge);
                if (merge.mayHaveLostWrites()) {
                    lossyShardIds.add(shardId);
                    unreadNodeIds = unreadNodeIds.uniteWith(merge.getUnreadNodeIds());
                }
                if (!isFinished) {
                    fetchNewerMap(mapCount);
                }
            }
        }
        return new LostShards.Result(
                shardIds,
                filledKeyCount,
                List.copyOf(lossyShardIds),
                unreadNodeIds.stream().boxed().toList());
    }

    /** Returns the shards that no member serves yet, or that one of them still reports as lost. */
    List<Integer> findUnreadableShards(List<Integer> shardIds) throws IOException {
        var conditions = new ArrayList<ShardCondition>();
        for (NodeSource member : membersByNodeId.values()) {
            conditions.addAll(AdminClient.connect(member.connection()).fetchShardConditions());
        }
        return shardIds.stream()
                .filter(shardId -> conditions.stream()
                                .anyMatch(replica -> replica.shardId() == shardId && replica.lost())
                        || conditions.stream().noneMatch(replica -> replica.shardId() == shardId && replica.readable()))
                .toList();
    }

    @Override
    public void close() {
        membersByNodeId.values().forEach(member -> member.connection().close());
    }

    private ShardMerge createMerge(int shardId) {
        int maxBatchRowCount = options.maxKeysPerSecond() == 0
                ? Integer.MAX_VALUE
                : Math.clamp(options.maxKeysPerSecond() / 4, 1, Integer.MAX_VALUE);
        return new ShardMerge(
                map,
                shardId,
                ThreadLocalRandom.current().nextLong(),
                listSources(shardId).stream().map(MergeSource::getName).toList(),
                options.allowsOutdatedSources(),
                maxBatchRowCount);
    }

    private List<MergeSource> listSources(int shardId) {
        return Stream.concat(
                        ShardMerge.listMemberIds(map, shardId).stream().map(this::connectToMember),
                        options.sources().stream())
                .toList();
    }

    private NodeSource connectToMember(int nodeId) {
        return membersByNodeId.computeIfAbsent(
                nodeId,
                _ -> new NodeSource(PlacementReport.formatNode(map, nodeId), connector.apply(map.getNode(nodeId))));
    }

    /** Returns false if the map has changed. */
    private boolean runMerge(int shardId, ShardMerge merge) throws IOException {
        try {
            while (true) {
                long startNanos = System.nanoTime();
                long previousCount = merge.getFilledKeyCount();
                ShardMerge.Step step = runRound(shardId, merge.beginStep());
                long keyCount = merge.getFilledKeyCount() - previousCount;
                filledKeyCount += keyCount;
                options.onProgress().accept(filledKeyCount);
                if (step == ShardMerge.Step.WAIT) {
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                } else if (step != ShardMerge.Step.CONTINUE) {
                    return step == ShardMerge.Step.FINISHED;
                } else if (options.maxKeysPerSecond() > 0) {
                    LockSupport.parkNanos(startNanos
                            + TimeUnit.SECONDS.toNanos(keyCount) / options.maxKeysPerSecond()
                            - System.nanoTime());
                }
            }
        } finally {
            sendRequests(shardId, merge.closeSources())
                    .values()
                    .forEach(reply ->
                            reply.exceptionally(_ -> MergeReply.Status.DONE).join());
        }
    }

    private void fetchNewerMap(int mapCount) throws IOException {
        NodeSet deadNodeIds = map.getProperties().deadNodeIds();
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        for (NodeSource member : membersByNodeId.values()) {
            if (AdminClient.awaitResult(member.connection().fetchState()).epoch() > map.getEpoch()) {
                map = AdminClient.awaitResult(member.connection().fetchMap());
            }
        }
        if (!deadNodeIds.containsAll(map.getProperties().deadNodeIds())) {
            throw createFailure(
                    "a node has been removed during this command, so the shards may have lost further writes", null);
        } else if (mapCount == MAX_MAP_COUNT) {
            throw createFailure("the cluster map keeps changing, or a source has a newer one than the members", null);
        }
    }

    private Map<Integer, CompletableFuture<MergeReply>> sendRequests(int shardId, Round<?> round) {
        List<MergeSource> sources = listSources(shardId);
        var replies = new TreeMap<Integer, CompletableFuture<MergeReply>>();
        round.requestsBySourceIndex()
                .forEach((index, request) ->
                        replies.put(index, sources.get(index).sendRequest(request)));
        return replies;
    }

    private ShardMerge.Step runRound(int shardId, Round<ShardMerge.Step> round) throws IOException {
        try {
            var replies = new TreeMap<Integer, MergeReply>();
            sendRequests(shardId, round).forEach((index, reply) -> replies.put(index, reply.join()));
            return round.replyHandler().apply(replies);
        } catch (MergeException e) {
            throw createFailure(String.valueOf(e.getMessage()), e);
        } catch (CompletionException e) {
            if (e.getCause() instanceof MergeException failure) {
                throw createFailure(String.valueOf(failure.getMessage()), failure);
            }
            throw e;
        }
    }

    private static IOException createFailure(String problem, @Nullable Throwable cause) {
        return new IOException(problem + ". Check 'causalkv status', and run the command again", cause);
    }
}
