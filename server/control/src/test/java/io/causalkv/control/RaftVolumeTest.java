package io.causalkv.control;

import static io.causalkv.control.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imitates the two effects of a full volume on a voter. */
@Tag("process")
class RaftVolumeTest {
    private static final int MAX_LOG_INDEX = 100;

    @Test
    void electsALeaderOnceNewLogSegmentsCanBeCreatedAgain(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            int leaderId = cluster.createKeyspace("first").voterIds().getFirst();
            List<Path> metadataFiles = listFiles(directory, "raft-meta");
            List<Path> openSegments = listFiles(directory, "log_inprogress_[0-9]+");
            List<Path> obstructedSegments = new ArrayList<>();
            for (Path metadataFile : metadataFiles) {
                for (int index = 0; index < MAX_LOG_INDEX; index++) {
                    Path segment = metadataFile.resolveSibling("log_inprogress_" + index);
                    if (!Files.exists(segment)) {
                        obstructedSegments.add(Files.createSymbolicLink(segment, directory.resolve("missing/segment")));
                    }
                }
            }
            cluster.stopNode(leaderId);
            // The winner of the election closes its segment, and then fails to create the next.
            await().atMost(TIMEOUT)
                    .during(Duration.ofSeconds(1))
                    .until(() -> !openSegments.stream().allMatch(Files::exists));
            for (Path segment : obstructedSegments) {
                Files.deleteIfExists(segment);
            }

            assertThat(cluster.control.fetchStatus().voterIds().getFirst()).isNotEqualTo(leaderId);
        }
    }

    @Test
    void restoresTheEmptyMetadataFilesOfAllVotersAfterARestart(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, null)) {
            cluster.createKeyspace("first");
            List<Path> metadataFiles = listFiles(directory, "raft-meta");
            assertThat(metadataFiles).hasSize(3);
            for (Path file : metadataFiles) {
                Files.write(file, new byte[0]);
            }

            for (int nodeId = 0; nodeId < metadataFiles.size(); nodeId++) {
                cluster.stopNode(nodeId);
                cluster.startNode(nodeId);
            }

            assertThat(cluster.createKeyspace("second").complete()).isTrue();
        }
    }

    /** The running nodes rename temporary files meanwhile, which {@link Files#walk} would report as an error. */
    private static List<Path> listFiles(Path directory, String namePattern) {
        var files = new ArrayList<Path>();
        for (File entry : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            if (entry.getName().matches(namePattern)) {
                files.add(entry.toPath());
            }
            files.addAll(listFiles(entry.toPath(), namePattern));
        }
        return files;
    }
}
