package io.causalkv.control;

import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeerId;

/** Protects a voter's directory from a full volume, on which Ratis fails its log and empties its metadata file. */
final class RaftVolume {
    /** An election needs a new log segment and a new metadata file. */
    private static final int MIN_FREE_BYTES = 2 << 20;

    private static final String METADATA_FILE_NAME = "raft-meta";
    private static final String TERM_MARKER_PREFIX = "last-term-";

    private RaftVolume() {}

    /** Throws unless {@code directory} has space for an election. It writes a file, since root may use reserved blocks. */
    static void checkFreeSpace(Path directory) throws IOException {
        Path probeFile = Files.createDirectories(directory).resolve("space-probe");
        try {
            Files.write(probeFile, new byte[MIN_FREE_BYTES]);
        } finally {
            Files.deleteIfExists(probeFile);
        }
    }

    static boolean hasFreeSpace(Path directory) {
        try {
            checkFreeSpace(directory);
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    /** {@code currentDirectory} is the one that has the log. */
    static boolean hasEmptyMetadata(Path currentDirectory) {
        Path file = currentDirectory.resolve(METADATA_FILE_NAME);
        return Files.exists(file) && file.toFile().length() == 0;
    }

    /** Keeps {@code term} in the name of an empty file, which needs no block. Call it after the Raft server has stopped. */
    static void saveTerm(Path currentDirectory, long term) throws IOException {
        if (hasEmptyMetadata(currentDirectory)) {
            Files.write(currentDirectory.resolve(TERM_MARKER_PREFIX + term), new byte[0]);
            Disk.syncDirectory(currentDirectory);
        }
    }

    /** Writes a saved term to the metadata file. The vote in it is unknown, and is stored as one for {@code selfId}. */
    static void restoreMetadata(Path directory, RaftPeerId selfId) throws IOException {
        List<Path> markers;
        try (Stream<Path> files = Files.walk(directory)) {
            markers = files.filter(file -> file.getFileName().toString().matches(TERM_MARKER_PREFIX + "[0-9]+"))
                    .toList();
        }
        for (Path marker : markers) {
            Path currentDirectory = Objects.requireNonNull(marker.getParent());
            String term = marker.getFileName().toString().substring(TERM_MARKER_PREFIX.length());
            Disk.replaceFile(
                    currentDirectory.resolve(METADATA_FILE_NAME),
                    ("term=" + term + "\nvotedFor=" + selfId + "\n").getBytes(StandardCharsets.UTF_8));
            // The marker must not outlast a start, after which the term rises.
            Files.delete(marker);
            Disk.syncDirectory(currentDirectory);
        }
    }
}
