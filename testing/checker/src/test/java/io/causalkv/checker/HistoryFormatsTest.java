package io.causalkv.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.checker.format.JsonLinesReader;
import io.causalkv.checker.format.JsonLinesWriter;
import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Recorder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryFormatsTest {
    private static final String HEADER = "{\"type\":\"header\",\"format_version\":1}\n";

    @TempDir
    private Path directory;

    @Test
    void preservesHistoryThroughBinaryAndJsonLines() throws IOException {
        try (History original = createHistory();
                var streamed = new History();
                var parsed = new History()) {
            var bytes = new ByteArrayOutputStream();
            original.writeBinary(bytes);
            bytes.write(42);
            var input = new ByteArrayInputStream(bytes.toByteArray());
            streamed.appendBinary(input);
            assertThat(input.read()).isEqualTo(42);

            Path first = directory.resolve("first.jsonl");
            Path second = directory.resolve("second.jsonl");
            JsonLinesWriter.writeHistory(streamed, first);
            JsonLinesReader.readHistory(first, parsed);
            JsonLinesWriter.writeHistory(parsed, second);

            assertThat(Files.mismatch(first, second)).isEqualTo(-1);
            assertThat(HistoryChecker.checkHistory(parsed))
                    .usingRecursiveComparison()
                    .ignoringFields("examples")
                    .isEqualTo(HistoryChecker.checkHistory(original));
        }
    }

    @ParameterizedTest
    @CsvSource({"ok, a, b", "ok, b, a", "indeterminate, a, b", "indeterminate, b, a"})
    void findsAPartialBatchAfterARoundTrip(String outcome, String seenKey, String missedKey) throws IOException {
        Path first = Files.writeString(
                directory.resolve("first.jsonl"), HEADER + """
                {"type":"batch","session":"w","start_us":0,"end_us":9,"timestamp":5,"version_id":1,"outcome":"%s",\
                "writes":[{"type":"put","key":"a"},{"type":"put","key":"b"},{"type":"delete","key":"c"}]}
                {"type":"get","session":"r","start_us":3,"end_us":4,"key":"%s","result":"value","timestamp":5,"version_id":1}
                {"type":"get","session":"r","start_us":5,"end_us":6,"key":"%s","result":"absent"}
                """.formatted(outcome, seenKey, missedKey));
        Path second = directory.resolve("second.jsonl");
        try (var original = new History();
                var parsed = new History()) {
            JsonLinesReader.readHistory(first, original);
            JsonLinesWriter.writeHistory(original, second);
            JsonLinesReader.readHistory(second, parsed);

            CheckResult result = HistoryChecker.checkHistory(parsed);

            assertThat(result.operationCount()).isEqualTo(3);
            assertThat(result.violationCounts()).isEqualTo(Map.of(ViolationType.STALE_READ, 1L));
        }
    }

    @Test
    void rejectsTruncatedBinaryHistory() throws IOException {
        try (History original = createHistory();
                var streamed = new History()) {
            var bytes = new ByteArrayOutputStream();
            original.writeBinary(bytes);
            assertThatIOException()
                    .isThrownBy(() ->
                            streamed.appendBinary(new ByteArrayInputStream(bytes.toByteArray(), 0, bytes.size() - 1)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"type":"get"                                                             | invalid JSON
            {"type":"get"} {}                                                         | invalid JSON
            [1]                                                                       | expected a JSON object
            {"type":"header","format_version":1}                                      | the first line
            {"type":"append"}                                                         | field 'type' is "append"
            {"type":"preload","key":"k","timestamp":1}                                | field 'version_id' is missing
            {"type":"preload","key":"k","timestamp":1.5,"version_id":1}               | field 'timestamp' must be
            {"type":"preload","key":"k","timestamp":1,"version_id":1,"value":2}       | unexpected fields [value]
            {"type":"export","session":1,"start_us":5,"end_us":4,"token":1}           | end time 4 is outside
            """)
    void namesLineAndCauseOfError(String line, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("bad.jsonl"), HEADER + line);
        try (var history = new History()) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> JsonLinesReader.readHistory(file, history))
                    .withMessageContaining("bad.jsonl:2: " + expectedMessage);
        }
    }

    @Test
    void rejectsEmptyFile() throws IOException {
        Path file = Files.writeString(directory.resolve("empty.jsonl"), "");
        try (var history = new History()) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> JsonLinesReader.readHistory(file, history))
                    .withMessageContaining("empty");
        }
    }

    /** Has every row type, and several chunks per recorder. */
    private static History createHistory() {
        History history = Operation.recordHistory(RandomHistory.generateOperations(1, 60_000, 100, 50));
        Recorder recorder = history.createRecorder();
        recorder.recordReplicaValue(1, 3, 0, 0, 0, 0);
        recorder.recordReplicaTombstone(2, 3, 0, 5, -5);
        return history;
    }
}
