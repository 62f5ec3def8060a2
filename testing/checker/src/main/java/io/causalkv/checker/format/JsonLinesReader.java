package io.causalkv.checker.format;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Recorder;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads a history from JSON Lines. The order of the lines is the order of each session. */
public final class JsonLinesReader {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final List<String> TYPES =
            List.of("header", "preload", "put", "delete", "batch", "get", "snapshot", "export", "import", "replica");
    private static final List<String> WRITE_TYPES = List.of("put", "delete");
    private static final List<String> OUTCOMES = List.of("ok", "rejected", "indeterminate");
    private static final List<String> READ_RESULTS = List.of("value", "tombstone", "absent", "refused");
    private static final List<String> REPLICA_RESULTS = List.of("value", "tombstone");

    private final History history;
    private final Recorder recorder;
    private final NameTable keys = new NameTable();
    private final NameTable sessions = new NameTable();
    private boolean hasHeader;

    /** Numbers names densely, in the order of their first use. */
    private static final class NameTable {
        final List<String> names = new ArrayList<>();
        final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>();

        int assignNumber(String name) {
            int number = numbers.getOrDefault(name, names.size());
            if (number == names.size()) {
                numbers.put(name, number);
                names.add(name);
            }
            return number;
        }
    }

    private JsonLinesReader(History history) {
        this.history = history;
        recorder = history.createRecorder();
        history.setKeyNames(keys.names::get);
        history.setSessionNames(sessions.names::get);
    }

    /**
     * Reads {@code file} into {@code history}, which must be empty.
     *
     * @throws IllegalArgumentException if the file is malformed; the message names the line
     */
    public static void readHistory(Path file, History history) throws IOException {
        var reader = new JsonLinesReader(history);
        long lineNumber = 0;
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                lineNumber++;
                if (!line.isBlank()) {
                    reader.readLine(new LineFields(MAPPER.readTree(line)));
                }
            }
        } catch (CharacterCodingException exception) {
            throw new IllegalArgumentException(file + ": not UTF-8 text", exception);
        } catch (JacksonException exception) {
            throw new IllegalArgumentException(
                    String.format(
                            Locale.ROOT, "%s:%d: invalid JSON: %s", file, lineNumber, exception.getOriginalMessage()),
                    exception);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "%s:%d: %s", file, lineNumber, exception.getMessage()), exception);
        }
        if (!reader.hasHeader) {
            throw new IllegalArgumentException(file + ": the history is empty");
        }
    }

    private void readLine(LineFields line) {
        String type = line.takeChoice("type", TYPES);
        if (type.equals("header") == hasHeader) {
            throw new IllegalArgumentException("the first line, and no other, must have the type 'header'");
        }
        if ((type.equals("put") || type.equals("batch")) && line.hasField("ttl_us")) {
            recorder.recordTimeToLive(line.takeLong("ttl_us"));
        }
        switch (type) {
            case "header" -> readHeader(line);
            case "preload" ->
                recorder.recordPreload(takeKey(line), takeTimestamp(line), takeVersionId(line), takeValueHash(line));
            case "put" ->
                beginOperation(line)
                        .recordPut(
                                takeKey(line),
                                takeTimestamp(line),
                                takeVersionId(line),
                                takeValueHash(line),
                                takeOutcome(line));
            case "delete" ->
                beginOperation(line)
                        .recordDelete(takeKey(line), takeTimestamp(line), takeVersionId(line), takeOutcome(line));
            case "batch" -> readBatch(line);
            case "get" -> {
                beginOperation(line);
                readResult(line);
            }
            case "snapshot" -> {
                beginOperation(line);
                line.takeObjects("reads").forEach(this::readResult);
            }
            case "export" -> beginOperation(line).recordExport(line.takeLong("token"));
            case "import" -> beginOperation(line).recordImport(line.takeLong("token"));
            default -> readReplicaItem(line);
        }
        line.checkAllTaken();
    }

    private void readHeader(LineFields line) {
        int version = line.takeInt("format_version");
        if (version != JsonLinesWriter.FORMAT_VERSION) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "format_version is %d; expected %d", version, JsonLinesWriter.FORMAT_VERSION));
        }
        history.setClockErrorMicros(line.takeLong("clock_error_us", 0));
        hasHeader = true;
    }

    private Recorder beginOperation(LineFields line) {
        return recorder.beginOperation(
                sessions.assignNumber(line.takeName("session")),
                line.takeInt("site", 0),
                line.takeLong("start_us"),
                line.takeLong("end_us"));
    }

    private void readBatch(LineFields line) {
        beginOperation(line).beginBatch();
        long timestamp = takeTimestamp(line);
        long versionId = takeVersionId(line);
        Outcome outcome = takeOutcome(line);
        for (LineFields write : line.takeObjects("writes")) {
            if (write.takeChoice("type", WRITE_TYPES).equals("put")) {
                recorder.recordPut(takeKey(write), timestamp, versionId, takeValueHash(write), outcome);
            } else {
                recorder.recordDelete(takeKey(write), timestamp, versionId, outcome);
            }
            write.checkAllTaken();
        }
    }

    private void readResult(LineFields read) {
        int key = takeKey(read);
        switch (read.takeChoice("result", READ_RESULTS)) {
            case "value" ->
                recorder.recordValueRead(key, takeTimestamp(read), takeVersionId(read), takeValueHash(read));
            case "tombstone" -> recorder.recordTombstoneRead(key, takeTimestamp(read), takeVersionId(read));
            case "absent" -> recorder.recordAbsentRead(key);
            default -> recorder.recordRefusedRead(key);
        }
        read.checkAllTaken();
    }

    private void readReplicaItem(LineFields line) {
        int node = line.takeInt("node");
        int replicaCount = line.takeInt("replica_count");
        if (line.takeChoice("result", REPLICA_RESULTS).equals("value")) {
            recorder.recordReplicaValue(
                    node, replicaCount, takeKey(line), takeTimestamp(line), takeVersionId(line), takeValueHash(line));
        } else {
            recorder.recordReplicaTombstone(
                    node, replicaCount, takeKey(line), takeTimestamp(line), takeVersionId(line));
        }
    }

    private int takeKey(LineFields fields) {
        return keys.assignNumber(fields.takeName("key"));
    }

    private static long takeTimestamp(LineFields fields) {
        return fields.takeLong("timestamp");
    }

    private static long takeVersionId(LineFields fields) {
        return fields.takeLong("version_id");
    }

    private static int takeValueHash(LineFields fields) {
        return fields.takeInt("value_hash", 0);
    }

    private static Outcome takeOutcome(LineFields fields) {
        return Outcome.valueOf(fields.takeChoice("outcome", OUTCOMES).toUpperCase(Locale.ROOT));
    }
}
