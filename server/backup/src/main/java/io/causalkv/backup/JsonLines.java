package io.causalkv.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Manifest;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.model.KeyText;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.map.ClusterMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Bulk import and export. Each line is an object with {@code key}, and {@code value} or {@code value_base64}. */
public final class JsonLines {
    private static final String KEY = "key";
    private static final String VALUE = "value";
    private static final String VALUE_BASE64 = "value_base64";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Receives the items of a file. */
    interface LineConsumer {
        void acceptLine(Key key, byte[] value) throws IOException;
    }

    private JsonLines() {}

    /** Writes the items of a backup that pass {@code keyFilter}, closes {@code output}, and returns their number. */
    public static long exportItems(
            BackupDirectory backup, Predicate<Key> keyFilter, OutputStream output, Progress progress)
            throws IOException {
        Manifest manifest = backup.readManifest();
        var readCount = new AtomicLong();
        var exportedCount = new AtomicLong();
        try (JsonGenerator generator =
                MAPPER.writer().withRootValueSeparator("").createGenerator(output)) {
            backup.readItems(manifest, item -> {
                if (keyFilter.test(item.key())) {
                    writeLine(generator, item.key(), Objects.requireNonNull(item.value()));
                    exportedCount.incrementAndGet();
                }
                progress.reportProgress("Exporting", readCount.incrementAndGet(), manifest.itemCount());
            });
        }
        return exportedCount.get();
    }

    /**
     * Puts the items of {@code file}, and returns their number. The last line of a key wins.
     *
     * @throws IllegalArgumentException with the line and the cause, before anything is written, if a line is invalid
     */
    public static long importItems(Path file, ClusterMap map, CausalKvClient client, Progress progress)
            throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new IllegalArgumentException("%s is not a regular file; an import reads it twice".formatted(file));
        }
        var itemCount = new AtomicLong();
        readLines(file, (key, _) -> {
            if (map.findShard(key.getLocator()) == null) {
                throw new IllegalArgumentException("the home of key %s is not a site of this cluster".formatted(key));
            }
            progress.reportProgress("Checking", itemCount.incrementAndGet(), Progress.UNKNOWN_TOTAL);
        });
        var writer = new BulkWriter(client, count -> progress.reportProgress("Importing", count, itemCount.get()));
        readLines(file, writer::putValue);
        writer.finishWrites();
        return itemCount.get();
    }

    static void readLines(Path file, LineConsumer consumer) throws IOException {
        int lineNumber = 1;
        try (InputStream input = Files.newInputStream(file);
                JsonParser parser = MAPPER.createParser(input)) {
            while (parser.nextToken() != null) {
                lineNumber = parser.currentTokenLocation().getLineNr();
                JsonNode line = MAPPER.readTree(parser);
                if (line.size() != 2 || !line.path(KEY).isString()) {
                    throw createWrongFields();
                }
                consumer.acceptLine(KeyText.parseKey(line.get(KEY).asString()), parseValue(line));
            }
        } catch (JacksonException e) {
            int errorLine =
                    e.getLocation() == null ? lineNumber : e.getLocation().getLineNr();
            throw new IllegalArgumentException("%s:%d: %s".formatted(file, errorLine, e.getOriginalMessage()), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("%s:%d: %s".formatted(file, lineNumber, e.getMessage()), e);
        }
    }

    private static byte[] parseValue(JsonNode line) {
        if (!line.path(VALUE).isString() && !line.path(VALUE_BASE64).isString()) {
            throw createWrongFields();
        }
        byte[] value = line.has(VALUE)
                ? encodeText(line.get(VALUE).asString())
                : Base64.getDecoder().decode(line.get(VALUE_BASE64).asString());
        if (value.length > Limits.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "the value has %d bytes; the limit is %d".formatted(value.length, Limits.MAX_VALUE_BYTES));
        }
        return value;
    }

    private static byte[] encodeText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (!new String(bytes, UTF_8).equals(text)) {
            throw new IllegalArgumentException("the value has an unpaired surrogate; use " + VALUE_BASE64);
        }
        return bytes;
    }

    private static IllegalArgumentException createWrongFields() {
        return new IllegalArgumentException("expected an object with exactly two strings: \"%s\", and \"%s\" or \"%s\""
                .formatted(KEY, VALUE, VALUE_BASE64));
    }

    private static void writeLine(JsonGenerator generator, Key key, byte[] value) {
        generator.writeStartObject().writeStringProperty(KEY, key.toString());
        String text = new String(value, UTF_8);
        if (Arrays.equals(text.getBytes(UTF_8), value)) {
            generator.writeStringProperty(VALUE, text);
        } else {
            generator.writeStringProperty(VALUE_BASE64, Base64.getEncoder().encodeToString(value));
        }
        generator.writeEndObject().writeRaw('\n');
    }
}
