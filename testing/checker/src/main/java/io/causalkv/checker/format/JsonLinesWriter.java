package io.causalkv.checker.format;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes a history as JSON Lines, in session order. */
public final class JsonLinesWriter {
    static final int FORMAT_VERSION = 1;

    private static final JsonFactory FACTORY =
            JsonFactory.builder().rootValueSeparator("").build();

    private final History history;
    private final Rows rows;
    private final JsonGenerator json;

    private JsonLinesWriter(History history, JsonGenerator json) {
        this.history = history;
        this.json = json;
        rows = history.getRows();
    }

    /** Creates or replaces {@code file}. */
    public static void writeHistory(History history, Path file) throws IOException {
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), Files.newOutputStream(file))) {
            var writer = new JsonLinesWriter(history, json);
            writer.beginLine("header");
            json.writeNumberProperty("format_version", FORMAT_VERSION);
            json.writeNumberProperty("clock_error_us", history.getClockErrorMicros());
            writer.endLine();
            writer.rows.forEachRowInTimeOrder(writer::writeRow);
        }
    }

    /** Writes one line, or none if {@code row} is in a snapshot or batch that a later row ends. */
    private void writeRow(int row) {
        if (rows.isContinued(row)) {
            return;
        }
        switch (rows.getType(row)) {
            case TIME_TO_LIVE -> {
                return; // It is a field of the next line.
            }
            case PRELOAD -> {
                beginLine("preload");
                writeItem(row);
            }
            case PUT, DELETE -> {
                if (rows.isContinuation(row)) {
                    writeBatch(rows.findOperationStart(row), row);
                } else {
                    beginOperation(getWriteType(row), row);
                    writeItem(row);
                }
                IntStream.rangeClosed(rows.findOperationStart(row), row)
                        .mapToLong(rows::getTimeToLiveMicros)
                        .filter(micros -> micros > 0)
                        .findFirst()
                        .ifPresent(micros -> json.writeNumberProperty("ttl_us", micros));
                json.writeStringProperty("outcome", rows.getOutcome(row).name().toLowerCase(Locale.ROOT));
            }
            case READ_VALUE, READ_TOMBSTONE, READ_ABSENT, READ_REFUSED -> writeReads(rows.findOperationStart(row), row);
            case EXPORT, IMPORT -> {
                beginOperation(rows.getType(row) == RowType.EXPORT ? "export" : "import", row);
                json.writeNumberProperty("token", rows.getTokenId(row));
            }
            case REPLICA_VALUE, REPLICA_TOMBSTONE -> {
                beginLine("replica");
                json.writeNumberProperty("node", rows.getNode(row));
                json.writeNumberProperty("replica_count", rows.getReplicaCount(row));
                writeResult(row);
            }
        }
        endLine();
    }

    private String getWriteType(int row) {
        return rows.getType(row) == RowType.PUT ? "put" : "delete";
    }

    private void writeBatch(int firstRow, int lastRow) {
        beginOperation("batch", firstRow);
        writeVersion(firstRow);
        json.writeArrayPropertyStart("writes");
        for (int row = firstRow; row <= lastRow; row++) {
            json.writeStartObject();
            json.writeStringProperty("type", getWriteType(row));
            json.writeStringProperty("key", history.getKeyName(rows.getKey(row)));
            writeValueHash(row);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void writeReads(int firstRow, int lastRow) {
        if (firstRow == lastRow) {
            beginOperation("get", firstRow);
            writeResult(firstRow);
            return;
        }
        beginOperation("snapshot", firstRow);
        json.writeArrayPropertyStart("reads");
        for (int row = firstRow; row <= lastRow; row++) {
            json.writeStartObject();
            writeResult(row);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void writeResult(int row) {
        writeItem(row);
        json.writeStringProperty(
                "result",
                switch (rows.getType(row)) {
                    case READ_TOMBSTONE, REPLICA_TOMBSTONE -> "tombstone";
                    case READ_ABSENT -> "absent";
                    case READ_REFUSED -> "refused";
                    default -> "value";
                });
    }

    private void writeItem(int row) {
        RowType type = rows.getType(row);
        json.writeStringProperty("key", history.getKeyName(rows.getKey(row)));
        if (type != RowType.READ_ABSENT && type != RowType.READ_REFUSED) {
            writeVersion(row);
        }
        writeValueHash(row);
    }

    private void writeVersion(int row) {
        json.writeNumberProperty("timestamp", rows.getTimestamp(row));
        json.writeNumberProperty("version_id", rows.getVersionId(row));
    }

    private void writeValueHash(int row) {
        if (rows.getType(row).hasValue()) {
            json.writeNumberProperty("value_hash", rows.getValueHash(row));
        }
    }

    private void beginOperation(String type, int row) {
        beginLine(type);
        json.writeStringProperty("session", history.getSessionName(rows.getSession(row)));
        json.writeNumberProperty("site", rows.getSite(row));
        json.writeNumberProperty("start_us", rows.getStartMicros(row));
        json.writeNumberProperty("end_us", rows.getEndMicros(row));
    }

    private void beginLine(String type) {
        json.writeStartObject();
        json.writeStringProperty("type", type);
    }

    private void endLine() {
        json.writeEndObject();
        json.writeRaw('\n');
    }
}
