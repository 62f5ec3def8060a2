package io.causalkv.backup.source;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.LossExtent;
import io.causalkv.protocol.message.PurgeHold;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on a node that was removed as dead and has started again with its disk. It writes its rows, with their versions, to
 * each shard whose loss is not accepted yet, so every newer write or delete wins. A repetition changes nothing.
 */
final class LostWriteReturner {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostWriteReturner.class);
    private static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(30);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_CONCURRENT_NODES = 64;

    private final NodeContext node;
    private final int nodeId;
    /** By shard id, the end position of the last loss to which this process has returned its rows. */
    private final Map<Integer, Long> returnedThrough = new HashMap<>();

    private record Report(ClusterMap map, List<LossExtent> extents) {}

    private LostWriteReturner(NodeContext node) {
        this.node = node;
        nodeId = node.getConfig().nodeId();
    }

    /** Returns the thread, which ends when it is interrupted. */
    static Thread startThread(NodeContext node) {
        return Thread.ofPlatform().name("causalkv-lost-writes").daemon().start(new LostWriteReturner(node)::run);
    }

    private void run() {
        try {
            while (!node.getMap().getProperties().deadNodeIds().contains(nodeId)) {
                Thread.sleep(MIN_POLL_INTERVAL);
            }
            for (long pollCount = 1; ; pollCount++) {
                try {
                    returnWrites();
                } catch (IOException | RuntimeException exception) {
                    LOGGER.warn("event=lost_writes_not_returned cause=\"{}\"", exception.toString());
                }
                Thread.sleep(Math.min(pollCount * MIN_POLL_INTERVAL.toMillis(), MAX_POLL_INTERVAL.toMillis()));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void returnWrites() throws IOException, InterruptedException {
        ClusterMap map = node.getMap();
        List<LossExtent> extents = fetchOpenLosses(map);
        try (var holds = new ClusterHolds(map, this::connectToNode, "")) {
            Optional<PurgeHold> hold = updateHold(
                    holds,
                    extents.stream().mapToLong(LossExtent::endPosition).max().orElse(0));
            boolean isComplete = true;
            for (LossExtent extent : extents) {
                try {
                    long rowCount = new RetainedRowSender(node, map, extent, this::connectToNode).sendRows();
                    holds.waitUntilWritesAreVisible();
                    returnedThrough.put(extent.shardId(), extent.endPosition());
                    LOGGER.info("event=lost_writes_returned shard={} rows={}", extent.shardId(), rowCount);
                } catch (IOException exception) {
                    isComplete = false;
                    LOGGER.warn(
                            "event=lost_writes_not_returned shard={} cause=\"{}\"",
                            extent.shardId(),
                            exception.toString());
                }
            }
            if (isComplete && hold.isPresent()) {
                holds.publishHold(hold.get().withFinishedPart(0));
            }
        }
    }

    /** Returns a hold up to {@code maxTimestamp}, or none for 0. It reuses that of a failed attempt, and cancels any other. */
    private Optional<PurgeHold> updateHold(ClusterHolds holds, long maxTimestamp) throws IOException {
        String namePrefix = "lost-writes.node-" + nodeId + ".";
        Optional<PurgeHold> reused = Optional.empty();
        for (PurgeHold hold : holds.listHolds()) {
            if (hold.isActive() && hold.name().startsWith(namePrefix)) {
                if (reused.isEmpty() && maxTimestamp > 0 && hold.maxTimestamp() >= maxTimestamp) {
                    reused = Optional.of(holds.publishHold(hold));
                } else {
                    holds.cancelHold(hold);
                }
            }
        }
        return reused.isPresent() || maxTimestamp == 0
                ? reused
                : Optional.of(holds.createHold(
                        ClusterHolds.createUniqueName(namePrefix), PurgeHold.OLDEST_TIMESTAMP, maxTimestamp, 1));
    }

    /** Returns the losses that still need this node's rows. Also installs newer maps, which no peer sends to a removed node. */
    private List<LossExtent> fetchOpenLosses(ClusterMap map) {
        Map<Integer, LossExtent> extentsByShardId = new TreeMap<>();
        map.getNodes().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_NODES, this::fetchReport))
                .flatMap(report -> report)
                .forEach(report -> {
                    node.installMap(report.map());
                    if (report.map().getEpoch() == map.getEpoch()) {
                        report.extents()
                                .forEach(extent ->
                                        extentsByShardId.merge(extent.shardId(), extent, LossExtent::uniteWith));
                    }
                });
        return extentsByShardId.values().stream()
                .filter(extent -> extent.shardId() < map.getShards().size()
                        && extent.endPosition() > returnedThrough.getOrDefault(extent.shardId(), 0L)
                        && !isParticipant(map.getShards().get(extent.shardId())))
                .toList();
    }

    private Stream<Report> fetchReport(Node peer) {
        try (AdminClient admin = AdminClient.connect(connectToNode(peer))) {
            List<LossExtent> extents = admin.fetchLossExtents();
            return Stream.of(new Report(admin.fetchMap(), extents));
        } catch (IOException unreachable) {
            return Stream.empty();
        }
    }

    private boolean isParticipant(Shard shard) {
        return shard.members().stream().anyMatch(member -> member.nodeId() == nodeId && member.isParticipant());
    }

    private NodeConnection connectToNode(Node peer) {
        return node.connectToNode(peer, REQUEST_TIMEOUT);
    }
}
