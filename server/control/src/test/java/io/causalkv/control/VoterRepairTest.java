package io.causalkv.control;

import static io.causalkv.control.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.core.map.Keyspace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Tag("process")
@Execution(ExecutionMode.CONCURRENT)
class VoterRepairTest {
    private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

    @Test
    void continuesAfterAPowerLossHasTornTheLogOfEveryVoter(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            cluster.createKeyspace("first");
            waitUntilAllVotersHaveALog(cluster);
            NODE_IDS.parallelStream().forEach(cluster::stopNode);

            for (int nodeId : NODE_IDS) {
                rewriteLog(cluster, nodeId, VoterRepairTest::appendTornEntry);
                cluster.startNode(nodeId);
            }

            ControlStatus status = cluster.createKeyspace("second");
            assertThat(status.target().version()).isEqualTo(2);
            assertThat(status.map().getKeyspaces()).extracting(Keyspace::name).containsExactly("", "first", "second");
        }
    }

    @Test
    void reportsAndRestoresAVoterWithADamagedLog(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            List<Integer> voterIds = cluster.createKeyspace("first").voterIds();
            waitUntilAllVotersHaveALog(cluster);
            int damagedId = voterIds.getLast();
            cluster.stopNode(damagedId);
            rewriteLog(cluster, damagedId, segment -> {
                segment[20] ^= 1;
                return segment;
            });
            await().atMost(TIMEOUT).until(() -> cluster.sumMetric("control_missing_voters") == 1);

            cluster.startNode(damagedId);

            await().atMost(TIMEOUT)
                    .until(() -> cluster.sumMetric("control_leader") == 1
                            && cluster.sumMetric("control_missing_voters") == 0);
            cluster.waitUntilComplete();
            cluster.stopNode(voterIds.get(1));
            assertThat(cluster.createKeyspace("second").target().version()).isEqualTo(2);
        }
    }

    @Test
    void survivesTheWipeOfEachVoterOnceThePreviousOneIsReady(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            List<Integer> voterIds = cluster.createKeyspace("first").voterIds();
            waitUntilAllVotersHaveALog(cluster);

            for (int nodeId : voterIds.subList(1, 3)) {
                cluster.replaceDisk(nodeId, nodeId == voterIds.get(2));
                assertThat(cluster.getControlDirectory(nodeId)).isNotEmptyDirectory();
            }

            assertThat(cluster.createKeyspace("second").target().version()).isEqualTo(2);
        }
    }

    @Test
    void keepsTheStartOfASilenceAcrossTheRestartOfAVoter(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            cluster.stopNode(2);
            long startMicros = await().atMost(TIMEOUT).until(() -> cluster.findSilenceStart(0, 2), Objects::nonNull);
            await().atMost(TIMEOUT).until(() -> cluster.findSilenceStart(1, 2), Objects::nonNull);
            long restartMicros = cluster.getTimeMicros(0);

            cluster.stopNode(1);
            cluster.startNode(1);

            assertThat(startMicros).isLessThan(restartMicros);
            assertThat(await().atMost(TIMEOUT).until(() -> cluster.findSilenceStart(1, 2), Objects::nonNull))
                    .isLessThan(restartMicros);
        }
    }

    @Test
    void keepsAVoterThatIsShuttingDown(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            int stoppingId = cluster.createKeyspace("first").voterIds().getLast();
            waitUntilAllVotersHaveALog(cluster);
            cluster.stopNode(stoppingId);

            // During a shutdown, a node closes its services before its ports.
            cluster.startNode(stoppingId, node -> {
                Closeable host = new ControlService().start(node);
                host.close();
                return host;
            });

            assertThat(cluster.createKeyspace("second").voterIds()).containsExactlyInAnyOrderElementsOf(NODE_IDS);
        }
    }

    @Test
    void replacesADeadVoter(@TempDir Path directory) throws IOException {
        var settings = new ControlSettings(ControlSettings.DEFAULT.maxFeatureLevel(), Duration.ofSeconds(8));
        try (var cluster = new InProcessCluster(directory, null, null, settings)) {
            cluster.control.submitTarget(cluster.createPlanner()
                    .addNode("c", cluster::allocateAddress)
                    .createTarget());
            int deadId = cluster.waitUntilComplete().voterIds().contains(2) ? 2 : 3;
            Set<Integer> expectedIds = Set.of(0, 1, deadId == 2 ? 3 : 2);

            cluster.stopNode(deadId);

            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .until(
                            cluster.control::fetchStatus,
                            status -> status.complete() && expectedIds.equals(Set.copyOf(status.voterIds())));
        }
    }

    private static void waitUntilAllVotersHaveALog(InProcessCluster cluster) {
        for (int nodeId : NODE_IDS) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> ControlPlaneTest.containsText(cluster.getControlDirectory(nodeId), "first"));
        }
    }

    /** Appends the first 20 bytes of the first entry, and the zeros of a preallocated file. */
    private static byte[] appendTornEntry(byte[] segment) {
        byte[] torn = Arrays.copyOf(segment, segment.length + 4096);
        System.arraycopy(segment, 8, torn, segment.length, 20);
        return torn;
    }

    private static void rewriteLog(InProcessCluster cluster, int nodeId, UnaryOperator<byte[]> edit)
            throws IOException {
        Path file = TornLogTail.listOpenSegments(cluster.getControlDirectory(nodeId))
                .getFirst();
        Files.write(file, edit.apply(Files.readAllBytes(file)));
    }
}
