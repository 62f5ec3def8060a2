package io.causalkv.storage;

import static io.causalkv.storage.LogRecoveryTest.createRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.protocol.message.LogRecord;
import io.causalkv.storage.io.Metrics;
import io.causalkv.storage.log.BlockReader;
import io.causalkv.storage.log.LogRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unreadable sectors, and damage to several files of the log. A segment holds a header block and 7 small frames. */
final class LogDamageTest {
    private static final int BLOCK_BYTES = 4096;
    private static final String SEGMENT_0 = "0000000000000000.log";
    private static final String SEGMENT_1 = "0000000000000001.log";
    private static final String EIO = "Input/output error";
    private static final List<LogRecord> LOSS = List.of(new LogRecord.RecordsLost());
    private static final List<LogRecord> SNAPSHOT = createRecords(100, 105);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({EIO, "No data available"})
    void replaysTheFramesAroundAnUnreadableSector(String message) throws IOException {
        writeLog(SNAPSHOT);
        assertThat(replayLog(createFailingReader(SEGMENT_0, 4, 4, message)))
                .isEqualTo(joinRecords(List.of(SNAPSHOT, createRecords(0, 3), LOSS, createRecords(4, 10))));
    }

    @ParameterizedTest
    @CsvSource({"checkpoint, 0", "checkpoint, 1", SEGMENT_0 + ", 0", SEGMENT_1 + ", 6"})
    void losesNothingToAnUnreadableSectorThatHasACopyOrNoRecord(String fileName, int blockIndex) throws IOException {
        writeLog(SNAPSHOT);
        assertThat(replayLog(createFailingReader(fileName, blockIndex, blockIndex, EIO)))
                .isEqualTo(joinRecords(List.of(SNAPSHOT, createRecords(0, 10))));
    }

    @Test
    void stopsAtAReadErrorThatIsNoDamage() throws IOException {
        writeLog(SNAPSHOT);
        assertThatThrownBy(() -> replayLog(createFailingReader(SEGMENT_0, 4, 4, "Cannot allocate memory")))
                .hasMessage("Cannot allocate memory");
    }

    @Test
    void reportsUnreadableLastFramesAsLost() throws IOException {
        writeLog(SNAPSHOT);
        assertThat(replayLog(createFailingReader(SEGMENT_1, 2, 3, EIO)))
                .isEqualTo(joinRecords(List.of(SNAPSHOT, createRecords(0, 8), LOSS)));
    }

    @Test
    void continuesAfterDamageThatSpansTwoSegmentsAndKeepsTheirFiles() throws IOException {
        writeLog(SNAPSHOT);
        damageBlock(SEGMENT_0, 7);
        damageBlock(SEGMENT_1, 1);
        try (var node = new TestNode(directory)) {
            assertThat(node.replayedRecords)
                    .isEqualTo(joinRecords(List.of(SNAPSHOT, createRecords(0, 6), LOSS, createRecords(8, 10))));
            createRecords(10, 20).forEach(record -> node.appendRecords(List.of(record)));
            node.commitCheckpoint(List.of());
            node.waitUntil(() -> !Files.exists(getFile(SEGMENT_1)));
        }
        assertThat(directory.resolve("damaged"))
                .isDirectoryContaining("glob:**" + SEGMENT_0)
                .isDirectoryContaining("glob:**" + SEGMENT_1);
    }

    @Test
    void combinesACheckpointAndItsCopyThatAreDamagedInDifferentFrames() throws IOException {
        writeLog(SNAPSHOT);
        damageBlock("checkpoint", 1);
        damageBlock("checkpoint.copy", 2);
        assertThat(replayLog(BlockReader.DEVICE)).isEqualTo(joinRecords(List.of(SNAPSHOT, createRecords(0, 10))));
        assertThat(directory.resolve("damaged")).isDirectoryContaining("glob:**checkpoint.copy");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, true", "0, 1, true", "1, 0, true", "1, 1, false", "2, 2, true"})
    void replaysEveryIntactFrameWhenBothCheckpointsAreDamaged(int blockIndex, int copyBlockIndex, boolean hasSnapshot)
            throws IOException {
        writeLog(SNAPSHOT);
        damageBlock("checkpoint", blockIndex);
        damageBlock("checkpoint.copy", copyBlockIndex);
        for (int startCount = 0; startCount < 2; startCount++) {
            assertReplaysWithLoss(joinRecords(List.of(hasSnapshot ? SNAPSHOT : List.of(), createRecords(0, 10))));
        }
    }

    @Test
    void replaysTheFramesOfASnapshotThatFollowALostOne() throws IOException {
        List<LogRecord> snapshot = createRecords(100, 200_000);
        writeLog(snapshot);
        damageBlock("checkpoint", 5);
        damageBlock("checkpoint.copy", 6);
        assertThat(replayLog(BlockReader.DEVICE))
                .startsWith(LOSS.getFirst())
                .contains(snapshot.get(100_000), snapshot.getLast())
                .containsAll(createRecords(0, 10));
    }

    @Test
    void reportsALossWhenTheCopyIsOfAnOlderCheckpoint() throws IOException {
        writeLog(SNAPSHOT);
        byte[] oldCopy = Files.readAllBytes(getFile("checkpoint.copy"));
        writeLog(createRecords(200, 205));
        Files.write(getFile("checkpoint.copy"), oldCopy);
        damageBlock("checkpoint", 1);
        damageBlock("checkpoint.copy", 2);
        assertReplaysWithLoss(joinRecords(List.of(SNAPSHOT, createRecords(0, 10))));
    }

    @Test
    void replaysTheSegmentsWhenBothCheckpointsAreMissing() throws IOException {
        writeLog(SNAPSHOT);
        Files.delete(getFile("checkpoint"));
        Files.delete(getFile("checkpoint.copy"));
        assertReplaysWithLoss(createRecords(0, 10));
    }

    /** Writes a checkpoint and ten frames. */
    private void writeLog(List<LogRecord> snapshot) throws IOException {
        try (var node = new TestNode(directory)) {
            node.commitCheckpoint(snapshot);
            createRecords(0, 10).forEach(record -> node.appendRecords(List.of(record)));
        }
    }

    private Path getFile(String fileName) {
        return directory.resolve("log").resolve(fileName);
    }

    private void damageBlock(String fileName, int blockIndex) throws IOException {
        FileDamage.flipBit(getFile(fileName), (long) blockIndex * BLOCK_BYTES);
    }

    /** The blocks, whose indexes are inclusive, belong to the inode: a file that replaces it is readable. */
    private BlockReader createFailingReader(String fileName, long firstIndex, long lastIndex, String message)
            throws IOException {
        Path inode = Files.createLink(directory.resolve("unreadable"), getFile(fileName));
        return (file, channel, target, offset) -> {
            if (Files.isSameFile(file, inode)
                    && offset <= lastIndex * BLOCK_BYTES
                    && offset + target.remaining() > firstIndex * BLOCK_BYTES) {
                throw new IOException(message);
            }
            return channel.read(target, offset);
        };
    }

    private List<LogRecord> replayLog(BlockReader reader) throws IOException {
        var recovery = new LogRecovery(directory.resolve("log"), TestNode.TINY_CONFIG, new Metrics(), reader);
        var records = new ArrayList<LogRecord>();
        recovery.prepareCheckpoint();
        recovery.replayLog(records::add);
        return records;
    }

    private void assertReplaysWithLoss(List<LogRecord> expected) throws IOException {
        assertThat(replayLog(BlockReader.DEVICE))
                .containsAll(LOSS)
                .filteredOn(record -> !LOSS.contains(record))
                .isEqualTo(expected);
    }

    private static List<LogRecord> joinRecords(List<List<LogRecord>> parts) {
        return parts.stream().flatMap(List::stream).toList();
    }
}
