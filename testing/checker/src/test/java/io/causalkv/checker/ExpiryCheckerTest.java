package io.causalkv.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.checker.format.JsonLinesReader;
import io.causalkv.checker.format.JsonLinesWriter;
import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Session 0 has put a permanent value of key 0, and at time 100 one that lives until 1100. */
class ExpiryCheckerTest {
    private final History history = new History();
    private final Recorder recorder = history.createRecorder();
    private long nowMicros = 2000;

    @TempDir
    private Path directory;

    @BeforeEach
    void recordPuts() {
        recorder.beginOperation(0, 0, 0, 1).recordPut(0, 1, 0, 0, Outcome.OK);
        recorder.beginOperation(0, 0, 100, 200).recordTimeToLive(1000).recordPut(0, 2, 0, 7, Outcome.OK);
    }

    @AfterEach
    void closeHistory() {
        history.close();
    }

    @Test
    void acceptsALateReadByAnUnrelatedSession() throws IOException {
        beginOperation(0).recordAbsentRead(0);
        beginOperation(1).recordTombstoneRead(0, 2, 0);
        beginOperation(2).recordValueRead(0, 2, 0, 7);

        assertThat(listViolations()).isEmpty();
    }

    @Test
    void rejectsAnEarlyExpiry() throws IOException {
        nowMicros = 1000;
        beginOperation(1).recordTombstoneRead(0, 2, 0);
        beginOperation(0).recordAbsentRead(0);

        assertThat(listViolations()).containsExactly(ViolationType.STALE_READ, ViolationType.EARLY_EXPIRY);
    }

    @Test
    void rejectsTheOlderValueAfterAnExpiry() throws IOException {
        beginOperation(1).recordTombstoneRead(0, 2, 0);
        beginOperation(1).recordValueRead(0, 1, 0, 0);

        assertThat(listViolations()).containsExactly(ViolationType.STALE_READ);
    }

    @Test
    void rejectsAValueThatAScanHasOmitted() throws IOException {
        beginOperation(0).recordAbsentRead(0);
        beginOperation(0).recordValueRead(0, 2, 0, 7);

        assertThat(listViolations()).containsExactly(ViolationType.EXPIRED_VALUE_READ);
    }

    @Test
    void rejectsASnapshotWithAValueAndAWriteThatFollowsItsExpiry() throws IOException {
        beginOperation(1).recordTombstoneRead(0, 2, 0);
        beginOperation(1).recordExport(9);
        beginOperation(2).recordImport(9);
        beginOperation(2).recordPut(1, 3, 0, 0, Outcome.OK);
        beginOperation(3).recordValueRead(0, 2, 0, 7);
        recorder.recordValueRead(1, 3, 0, 0);

        assertThat(listViolations()).containsExactly(ViolationType.EXPIRED_VALUE_READ);
    }

    private Recorder beginOperation(int session) {
        nowMicros += 2;
        return recorder.beginOperation(session, 0, nowMicros - 2, nowMicros - 1);
    }

    /** Passes the history through its file format. */
    private List<ViolationType> listViolations() throws IOException {
        Path file = directory.resolve("history.jsonl");
        JsonLinesWriter.writeHistory(history, file);
        try (var copy = new History()) {
            JsonLinesReader.readHistory(file, copy);
            return HistoryChecker.checkHistory(copy).examples().stream()
                    .map(Violation::type)
                    .toList();
        }
    }
}
