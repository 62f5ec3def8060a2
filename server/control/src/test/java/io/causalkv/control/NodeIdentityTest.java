package io.causalkv.control;

import static io.causalkv.control.InProcessCluster.HOST;
import static io.causalkv.control.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.transport.Endpoint;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.topology.change.Step;
import io.causalkv.topology.change.Target;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The control plane knows which node it talks to, which nodes are dead, and which ids have been used. */
@Tag("process")
@Execution(ExecutionMode.CONCURRENT)
class NodeIdentityTest {
    @Test
    void ignoresANodeOfAnotherClusterAtTheAddressOfADeadNode(@TempDir Path directory, @TempDir Path otherDirectory)
            throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            // The leader dies, because the client sends its next command there without a poll.
            ControlStatus status = cluster.createKeyspace("own");
            int deadId = status.voterIds().getFirst();
            List<Integer> survivorIds =
                    IntStream.range(0, 3).filter(id -> id != deadId).boxed().toList();
            Node deadNode = status.map().getNode(deadId);
            cluster.stopNode(deadId);
            try (var other = new InProcessCluster(otherDirectory, null, deadNode)) {
                other.createKeyspace("foreign1");
                other.createKeyspace("foreign2");

                assertThat(cluster.control.fetchNewestMap().getKeyspaces())
                        .extracting(Keyspace::name)
                        .containsExactly("", "own");
                assertThat(cluster.control.findDeadNodes(List.of(survivorIds.getFirst(), deadId)))
                        .containsExactly(deadId);
                cluster.control.submitTarget(cluster.createPlanner()
                        .replaceNode(deadId, cluster::allocateAddress)
                        .markDead(deadId)
                        .createTarget());

                assertThat(cluster.waitUntilComplete().map().getNodes())
                        .extracting(Node::id)
                        .containsExactly(survivorIds.getFirst(), survivorIds.getLast(), 3);
                assertThat(other.waitUntilComplete().map().getNodes())
                        .extracting(Node::id)
                        .containsExactly(0, 1, 2);
            }
        }
    }

    @Test
    void theRaftPortRefusesRequestsForAnotherNodeAndBoundsItsConnections(@TempDir Path directory) throws IOException {
        List<Socket> idleSockets = new ArrayList<>();
        try (var cluster = new InProcessCluster(directory, null)) {
            Node voter = cluster.createKeyspace("first").map().getNode(0);
            var otherIdAtSameAddress = new Node(1, 1, 0, HOST, voter.port(), 0, 0, voter.controlPort());

            assertThatThrownBy(() -> ControlPlaneTest.listRaftGroups(otherIdAtSameAddress, null))
                    .hasStackTraceContaining("not for node 0");

            while (idleSockets.size() <= RaftPort.MAX_CONNECTION_COUNT) {
                idleSockets.add(new Socket(InetAddress.ofLiteral(HOST), voter.controlPort()));
            }
            // The read times out unless the node closes the oldest socket.
            idleSockets.getFirst().setSoTimeout(30_000);
            idleSockets.getFirst().getInputStream().transferTo(OutputStream.nullOutputStream());
            assertThat(ControlPlaneTest.listRaftGroups(voter, null)).hasSize(1);
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    @Test
    void aNodeThatItsPeersHearIsNotDead(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null);
                var refusedClient = connectWithWrongIdOfNode0(cluster.control.fetchNewestMap())) {
            assertThat(refusedClient.fetchProgress()).containsOnlyKeys(1, 2);
            assertThat(refusedClient.findDeadNodes(List.of(0))).isEmpty();

            cluster.control.submitTarget(cluster.createPlanner()
                    .replaceNode(0, cluster::allocateAddress)
                    .markDead(0)
                    .createTarget());

            var waitForSuccessor = new Step.Reason(0, 3, Step.Condition.REPORT);
            ControlStatus status = await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .until(
                            cluster.control::fetchStatus,
                            each -> each.waitReasons().contains(waitForSuccessor));
            assertThat(status.map().getShards().getFirst().members()).hasSize(3).allMatch(Member::isActive);
        }
    }

    @Test
    void aResetReusesNoNodeIdNameOrEpoch(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null);
                ControlClient shortTimeoutClient = cluster.connectControl(Duration.ofSeconds(1))) {
            cluster.control.submitTarget(cluster.createPlanner()
                    .addNode("b", cluster::allocateAddress)
                    .createTarget());
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .until(() -> cluster.control.fetchStatus().map().findNode(3) != null);
            cluster.control.submitTarget(
                    cluster.createPlanner().removeNode(3).markDead(3).createTarget());
            await().atMost(TIMEOUT).pollInSameThread().until(cluster.control::fetchStatus, ControlStatus::complete);
            int baseEpoch = cluster.control.fetchStatus().map().getEpoch();
            cluster.waitUntilEpoch(baseEpoch);
            List.of(0, 1, 2).forEach(cluster::stopNode);
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                Files.move(cluster.getControlDirectory(nodeId), directory.resolve("lost-" + nodeId));
                cluster.startNode(nodeId);
            }

            try {
                shortTimeoutClient.resetControlPlane();
            } catch (ControlClient.NoLeaderException expected) {
                // The election takes longer than this client's timeout; createPlanner waits for it.
            }
            Target target = cluster.createPlanner()
                    .addNode("b", cluster::allocateAddress)
                    .createTarget();

            assertThat(target.placement().getNodes().getLast())
                    .extracting(Node::id, Node::index)
                    .containsExactly(4100, 1002);
            assertThat(cluster.control.fetchStatus().map().getProperties().isAbandoned(baseEpoch + 1000))
                    .isTrue();
        }
    }

    private static ControlClient connectWithWrongIdOfNode0(ClusterMap map) {
        return new ControlClient(
                map,
                endpoint -> ClientCredentials.NONE.openConnection(
                        endpoint.nodeId() == 0 ? new Endpoint(endpoint.address(), endpoint.clusterId(), 9) : endpoint,
                        TIMEOUT),
                TIMEOUT);
    }
}
