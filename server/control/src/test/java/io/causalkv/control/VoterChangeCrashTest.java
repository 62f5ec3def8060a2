package io.causalkv.control;

import static io.causalkv.control.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.topology.change.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Crashes all nodes while the log of a voter ends with a joint configuration. */
@Tag("process")
@Execution(ExecutionMode.CONCURRENT)
class VoterChangeCrashTest {
    private static final int NEW_NODE_ID = 3;

    @Test
    void electsALeaderIfAFounderNeverReceivedTheLog(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            cluster.stopNode(2);
            try (var _ = refuseFinalConfiguration(cluster.control.fetchNewestMap(), NEW_NODE_ID)) {
                cluster.control.submitTarget(cluster.createPlanner()
                        .replaceNode(0, cluster::allocateAddress)
                        .createTarget());
                followChangeUntil(cluster, status -> status.map().findNode(NEW_NODE_ID) != null);
                completeRound(cluster);
                IntStream.of(0, 1, NEW_NODE_ID).parallel().forEach(cluster::stopNode);
            }

            startNodes(cluster, 0, 1, 2, NEW_NODE_ID);

            assertThat(cluster.waitUntilComplete().voterIds()).containsExactlyInAnyOrder(1, 2, NEW_NODE_ID);
        }
    }

    @Test
    void electsALeaderIfTheReplacedVoterIsDead(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            cluster.stopNode(2);
            try (var filter = refuseFinalConfiguration(cluster.control.fetchNewestMap(), NEW_NODE_ID)) {
                cluster.control.submitTarget(cluster.createPlanner()
                        .replaceNode(2, cluster::allocateAddress)
                        .markDead(2)
                        .createTarget());
                followChangeUntil(cluster, _ -> filter.hasRefusedEntry());
                IntStream.of(0, 1, NEW_NODE_ID).parallel().forEach(cluster::stopNode);
            }

            startNodes(cluster, 0, 1, NEW_NODE_ID);

            assertThat(cluster.waitUntilComplete().voterIds()).containsExactlyInAnyOrder(0, 1, NEW_NODE_ID);
        }
    }

    @Test
    void electsALeaderIfThereWasOnlyOneVoter(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            ClusterMap map = cluster.control.fetchNewestMap();
            Node founder = map.getNode(0);
            try (var filter = refuseFinalConfiguration(map, 1);
                    AdminClient admin = AdminClient.connect(founder.host(), founder.port(), TIMEOUT)) {
                var start = new ControlCommands.Start(Resets.selectGeneration(0, 0), List.of(0));
                admin.executeCommand(ControlCommands.START, ControlCodec.START.encode(start));
                await().atMost(TIMEOUT).until(filter::hasRefusedEntry);
                IntStream.of(0, 1, 2).parallel().forEach(cluster::stopNode);
            }

            startNodes(cluster, 0, 1, 2);

            assertThat(cluster.waitUntilComplete().voterIds()).containsExactlyInAnyOrder(0, 1, 2);
        }
    }

    @Test
    void addsAVoterAgainWhoseRemovalWasInterrupted(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            ControlStatus status = cluster.createKeyspace("first");
            int wipedId = status.voterIds().get(1);
            try (var filter =
                    new AppendFilter(status.map().getClusterId(), _ -> true, entry -> entry.getOldPeersCount() > 0)) {
                cluster.stopNode(wipedId);
                Files.move(cluster.getControlDirectory(wipedId), directory.resolve("lost"));
                cluster.startNode(wipedId);
                await().atMost(TIMEOUT).until(filter::hasRefusedEntry);
                IntStream.of(0, 1, 2).parallel().forEach(cluster::stopNode);
            }

            startNodes(cluster, 0, 1, 2);

            assertThat(cluster.createKeyspace("second").voterIds()).containsExactlyInAnyOrder(0, 1, 2);
        }
    }

    private static AppendFilter refuseFinalConfiguration(ClusterMap map, int nodeId) {
        return new AppendFilter(
                map.getClusterId(),
                receiverId -> receiverId == nodeId,
                entry -> entry.getOldPeersCount() == 0
                        && entry.getPeersList().stream()
                                .anyMatch(peer -> peer.getId().toStringUtf8().equals(Integer.toString(nodeId))));
    }

    private static void followChangeUntil(InProcessCluster cluster, Predicate<ControlStatus> condition) {
        await().atMost(TIMEOUT).pollInSameThread().until(cluster::followChange, condition);
    }

    /** Returns after the leader has run a whole round, in which it could change the voters. */
    private static void completeRound(InProcessCluster cluster) throws IOException {
        var keyspace = new Keyspace("marker", 3, List.of());
        Target target = cluster.createPlanner().setKeyspace(keyspace).createTarget();
        cluster.control.submitTarget(target);
        followChangeUntil(cluster, status -> status.map().getKeyspaces().contains(keyspace));
        // A repeated submission changes nothing, and waits for the round in progress.
        cluster.control.submitTarget(target);
    }

    private static void startNodes(InProcessCluster cluster, int... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            cluster.startNode(nodeId);
        }
    }
}
