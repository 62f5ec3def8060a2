package io.causalkv.audit.history;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.json.JsonMapper;

/** A file of compressed JSON Lines. Appending is thread-safe. */
public final class HistoryFile<T> implements Closeable {
    private static final JsonMapper MAPPER = new JsonMapper();

    private final Writer writer;

    public HistoryFile(Path file) throws IOException {
        writer = new BufferedWriter(new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file), 1 << 16), StandardCharsets.UTF_8));
    }

    public static Path getCohortPath(Path directory, int cohort) {
        return directory.resolve(String.format(Locale.ROOT, "cohort-%d.jsonl.gz", cohort));
    }

    public static Path getWindowsPath(Path directory) {
        return directory.resolve("windows.jsonl.gz");
    }

    public static <T> List<T> readRecords(Path file, Class<T> type) throws IOException {
        try (var reader = new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
            return reader.lines().map(line -> MAPPER.readValue(line, type)).toList();
        }
    }

    public void appendRecord(T record) {
        try {
            writer.write(MAPPER.writeValueAsString(record) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
