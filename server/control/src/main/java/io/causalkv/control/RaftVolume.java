package io.causalkv.control;

import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.protocol.RaftPeerId;

/** Protects a voter's directory from a full volume, on which Ratis fails its log and empties its metadata file. */
final class RaftVolume {
    /** An election needs a new log segment and a new metadata file. */
    private static final int MIN_FREE_BYTES = 2 << 20;

    /** A voter's last term. Its vote in that term is unknown, so it is stored as a vote for {@code selfId}. */
    record Term(Path metadataFile, long number, RaftPeerId selfId) {}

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

    static boolean isEmptyFile(Path file) {
        return Files.exists(file) && file.toFile().length() == 0;
    }

    /** Writes {@code term} if its metadata file is empty. Call it while no Raft server uses the file. */
    static void restoreMetadata(Term term) throws IOException {
        if (isEmptyFile(term.metadataFile())) {
            String text = "term=" + term.number() + "\nvotedFor=" + term.selfId() + "\n";
            Disk.replaceFile(term.metadataFile(), text.getBytes(StandardCharsets.UTF_8));
        }
    }
}
