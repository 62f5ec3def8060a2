package io.causalkv.checker.format;

import io.causalkv.checker.history.Access;
import io.causalkv.checker.history.DataOperation;
import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Recorder;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.RowVersions;
import io.causalkv.checker.history.TransactionLog;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads a history from JSON Lines. The order of the lines is the order of each session. */
public final class JsonLinesReader {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final List<String> TYPES = List.of(
            "header",
            "preload",
            "put",
            "delete",
            "batch",
            "transaction",
            "get",
            "snapshot",
            "export",
            "import",
            "replica");
    private static final int TRANSACTION_FORMAT_VERSION = 2;
    private static final List<String> WRITE_TYPES = List.of("put", "delete");
    private static final List<String> OUTCOMES = List.of("ok", "rejected", "indeterminate");
    private static final List<String> READ_RESULTS = List.of("value", "tombstone", "absent", "refused");
    private static final List<String> REPLICA_RESULTS = List.of("value", "tombstone");

    private final History history;
    private final Recorder recorder;
    private final NameTable keys = new NameTable();
    private final NameTable sessions = new NameTable();
    private int formatVersion;

    // A history with transactions is recorded at its end, when the order of each key's versions is known.
    private final List<DataOperation> operations = new ArrayList<>();
    private final List<Access> items = new ArrayList<>();
    private final List<Consumer<RowVersions>> deferredRecords = new ArrayList<>();

    private record Version(long timestamp, long id, long revision) {
        static final Version UNKNOWN = new Version(0, 0, 0);
    }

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
            reader.recordDeferredLines();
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
        if (reader.formatVersion == 0) {
            throw new IllegalArgumentException(file + ": the history is empty");
        }
    }

    private void readLine(LineFields line) {
        String type = line.takeChoice("type", TYPES);
        if (type.equals("header") == (formatVersion != 0)) {
            throw new IllegalArgumentException("the first line, and no other, must have the type 'header'");
        }
        switch (type) {
            case "header" -> readHeader(line);
            case "preload" -> readPreload(line);
            case "replica" -> readReplicaItem(line);
            case "export", "import" -> readTokenUse(line, type.equals("export"));
            default -> {
                DataOperation operation = readOperation(line, type);
                if (formatVersion == TRANSACTION_FORMAT_VERSION) {
                    operations.add(operation);
                }
                submitRecord(versions -> operation.recordRows(recorder, versions));
            }
        }
        line.checkAllTaken();
    }

    private void readHeader(LineFields line) {
        int version = line.takeInt("format_version");
        if (version != JsonLinesWriter.FORMAT_VERSION && version != TRANSACTION_FORMAT_VERSION) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "format_version is %d; expected %d or %d",
                    version,
                    JsonLinesWriter.FORMAT_VERSION,
                    TRANSACTION_FORMAT_VERSION));
        }
        history.setClockErrorMicros(line.takeLong("clock_error_us", 0));
        formatVersion = version;
    }

    /** {@code action} records a line. */
    private void submitRecord(Consumer<RowVersions> action) {
        if (formatVersion == TRANSACTION_FORMAT_VERSION) {
            deferredRecords.add(action);
        } else {
            action.accept(RowVersions.EMPTY);
        }
    }

    private void recordDeferredLines() {
        var log = new TransactionLog(operations, items);
        history.setTransactionLog(log);
        deferredRecords.forEach(action -> action.accept(log.getRowVersions()));
        for (Access write : log.getInferredWrites()) {
            int session = sessions.assignNumber("(indeterminate transaction " + sessions.names.size() + ")");
            new DataOperation(false, session, 0, 0, 0, Outcome.INDETERMINATE, null, List.of(), List.of(write))
                    .recordRows(recorder, log.getRowVersions());
        }
    }

    private DataOperation readOperation(LineFields line, String type) {
        boolean isTransaction = type.equals("transaction");
        if (isTransaction && formatVersion != TRANSACTION_FORMAT_VERSION) {
            throw new IllegalArgumentException("a transaction needs format_version " + TRANSACTION_FORMAT_VERSION);
        }
        boolean mayPut = isTransaction || type.equals("put") || type.equals("batch");
        Long timeToLiveMicros = mayPut && line.hasField("ttl_us") ? line.takeLong("ttl_us") : null;
        int session = sessions.assignNumber(line.takeName("session"));
        int site = line.takeInt("site", 0);
        long startMicros = line.takeLong("start_us");
        long endMicros = line.takeLong("end_us");
        recorder.beginOperation(session, site, startMicros, endMicros); // Reports an invalid field at its own line.
        Outcome outcome = mayPut || type.equals("delete") ? takeOutcome(line) : Outcome.OK;
        List<Access> reads = switch (type) {
            case "get" -> List.of(takeRead(line));
            case "snapshot", "transaction" -> takeAccesses(line, "reads", this::takeRead);
            default -> List.of();
        };
        List<Access> writes = switch (type) {
            case "put" -> List.of(takeAccess(RowType.PUT, line, takeVersion(line)));
            case "delete" -> List.of(takeAccess(RowType.DELETE, line, takeVersion(line)));
            case "batch" -> {
                Version version = takeVersion(line);
                yield takeAccesses(line, "writes", write -> takeWrite(write, version));
            }
            case "transaction" ->
                takeAccesses(
                        line,
                        "writes",
                        write -> takeWrite(write, outcome == Outcome.OK ? takeVersion(write) : Version.UNKNOWN));
            default -> List.of();
        };
        return new DataOperation(
                isTransaction, session, site, startMicros, endMicros, outcome, timeToLiveMicros, reads, writes);
    }

    private void readTokenUse(LineFields line, boolean isExport) {
        DataOperation use = readOperation(line, "");
        long token = line.takeLong("token");
        submitRecord(_ -> {
            recorder.beginOperation(use.session(), use.site(), use.startMicros(), use.endMicros());
            if (isExport) {
                recorder.recordExport(token);
            } else {
                recorder.recordImport(token);
            }
        });
    }

    private void readPreload(LineFields line) {
        Access item = takeAccess(RowType.PRELOAD, line, takeVersion(line));
        submitItem(item, row -> recorder.recordPreload(row.key(), row.timestamp(), row.versionId(), row.valueHash()));
    }

    private void readReplicaItem(LineFields line) {
        int node = line.takeInt("node");
        int replicaCount = line.takeInt("replica_count");
        boolean hasValue = line.takeChoice("result", REPLICA_RESULTS).equals("value");
        Access item = takeAccess(hasValue ? RowType.REPLICA_VALUE : RowType.REPLICA_TOMBSTONE, line, takeVersion(line));
        submitItem(
                item,
                hasValue
                        ? row -> recorder.recordReplicaValue(
                                node, replicaCount, row.key(), row.timestamp(), row.versionId(), row.valueHash())
                        : row -> recorder.recordReplicaTombstone(
                                node, replicaCount, row.key(), row.timestamp(), row.versionId()));
    }

    private void submitItem(Access item, Consumer<Access> action) {
        if (formatVersion == TRANSACTION_FORMAT_VERSION) {
            items.add(item);
        }
        submitRecord(versions -> action.accept(versions.toRowAccess(item)));
    }

    private static List<Access> takeAccesses(LineFields line, String field, Function<LineFields, Access> parser) {
        var accesses = new ArrayList<Access>();
        for (LineFields element : line.takeObjects(field)) {
            accesses.add(parser.apply(element));
            element.checkAllTaken();
        }
        return accesses;
    }

    private Access takeRead(LineFields read) {
        return switch (read.takeChoice("result", READ_RESULTS)) {
            case "value" -> takeAccess(RowType.READ_VALUE, read, takeVersion(read));
            case "tombstone" -> takeAccess(RowType.READ_TOMBSTONE, read, takeVersion(read));
            case "absent" -> takeAccess(RowType.READ_ABSENT, read, Version.UNKNOWN);
            default -> takeAccess(RowType.READ_REFUSED, read, Version.UNKNOWN);
        };
    }

    private Access takeWrite(LineFields write, Version version) {
        return takeAccess(
                write.takeChoice("type", WRITE_TYPES).equals("put") ? RowType.PUT : RowType.DELETE, write, version);
    }

    private Access takeAccess(RowType type, LineFields fields, Version version) {
        return new Access(
                type,
                takeKey(fields),
                version.timestamp,
                version.id,
                version.revision,
                type.hasValue() ? takeValueHash(fields) : 0);
    }

    private Version takeVersion(LineFields fields) {
        return new Version(
                fields.takeLong("timestamp"),
                fields.takeLong("version_id"),
                formatVersion == TRANSACTION_FORMAT_VERSION ? fields.takeLong("revision", 0) : 0);
    }

    private int takeKey(LineFields fields) {
        return keys.assignNumber(fields.takeName("key"));
    }

    private static int takeValueHash(LineFields fields) {
        return fields.takeInt("value_hash", 0);
    }

    private static Outcome takeOutcome(LineFields fields) {
        return Outcome.valueOf(fields.takeChoice("outcome", OUTCOMES).toUpperCase(Locale.ROOT));
    }
}
