package io.causalkv.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causalkv.client.model.KeyText;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Utf8;
import io.causalkv.core.Versioned;
import java.io.OutputStream;
import java.io.Reader;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The format of imports and exports. Each line is an object with {@code key}, and {@code value} or {@code value_base64}. It may have {@code expires_at} and {@code hash_expires_at}. */
final class JsonLines {
    private static final String KEY = "key";
    private static final String VALUE = "value";
    private static final String VALUE_BASE64 = "value_base64";
    private static final String EXPIRES_AT = "expires_at";
    private static final String HASH_EXPIRES_AT = "hash_expires_at";
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** A line that is malformed, or that the consumer refused. */
    static final class InvalidLineException extends Exception {
        private static final long serialVersionUID = 1;
        private final int lineNumber;

        InvalidLineException(int lineNumber, @Nullable String message) {
            super(message);
            this.lineNumber = lineNumber;
        }

        /** Returns the number, from 1, within the parsed text. */
        int getLineNumber() {
            return lineNumber;
        }
    }

    interface LineConsumer {
        void acceptLine(Key key, byte[] value, long expiry, long hashExpiry);
    }

    private JsonLines() {}

    static JsonGenerator createGenerator(OutputStream output) {
        return MAPPER.writer().withRootValueSeparator("").createGenerator(output);
    }

    /** {@code consumer} refuses a line with an {@link IllegalArgumentException}. */
    static void parseLines(byte[] text, LineConsumer consumer) throws InvalidLineException {
        int lineNumber = 1;
        try (JsonParser parser = MAPPER.createParser(text)) {
            // Jackson reads other encodings through a decoder that replaces malformed text.
            if (parser.streamReadInputSource() instanceof Reader) {
                throw new IllegalArgumentException("the text is UTF-16 or UTF-32; convert the file to UTF-8");
            }
            while (parser.nextToken() != null) {
                lineNumber = parser.currentTokenLocation().getLineNr();
                JsonNode line = MAPPER.readTree(parser);
                if (line.size() != 2 + (line.has(EXPIRES_AT) ? 1 : 0) + (line.has(HASH_EXPIRES_AT) ? 1 : 0)
                        || !line.path(KEY).isString()) {
                    throw createWrongFields();
                }
                consumer.acceptLine(
                        KeyText.parseKey(line.get(KEY).asString()),
                        parseValue(line),
                        parseExpiry(line, EXPIRES_AT),
                        parseExpiry(line, HASH_EXPIRES_AT));
            }
        } catch (JacksonException e) {
            throw new InvalidLineException(
                    e.getLocation() == null ? lineNumber : e.getLocation().getLineNr(), e.getOriginalMessage());
        } catch (IllegalArgumentException e) {
            throw new InvalidLineException(lineNumber, e.getMessage());
        }
    }

    private static long parseExpiry(JsonNode line, String name) {
        if (!line.hasNonNull(name)) {
            return Versioned.NO_EXPIRY;
        }
        try {
            return Expiration.ofTime(Instant.parse(line.get(name).stringValue("")))
                    .computeExpiry(0);
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "\"" + name + "\" must be an ISO 8601 time with an offset, such as \"2030-01-31T12:00:00Z\"", e);
        }
    }

    private static byte[] parseValue(JsonNode line) {
        if (!line.path(VALUE).isString() && !line.path(VALUE_BASE64).isString()) {
            throw createWrongFields();
        }
        byte[] value = line.has(VALUE)
                ? Utf8.encodeText(VALUE, line.get(VALUE).asString())
                : Base64.getDecoder().decode(line.get(VALUE_BASE64).asString());
        if (value.length > Limits.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "the value has %d bytes; the limit is %d", value.length, Limits.MAX_VALUE_BYTES));
        }
        return value;
    }

    private static IllegalArgumentException createWrongFields() {
        return new IllegalArgumentException(
                "expected an object with exactly two strings: \"%s\", and \"%s\" or \"%s\"; \"%s\" may be a third"
                        .formatted(KEY, VALUE, VALUE_BASE64, EXPIRES_AT));
    }

    static void writeLine(JsonGenerator generator, Key key, byte[] value, long expiry) {
        writeLine(generator, key, value, expiry, Versioned.NO_EXPIRY);
    }

    static void writeLine(JsonGenerator generator, Key key, byte[] value, long expiry, long hashExpiry) {
        generator.writeStartObject().writeStringProperty(KEY, key.toString());
        String text = new String(value, UTF_8);
        if (Arrays.equals(text.getBytes(UTF_8), value)) {
            generator.writeStringProperty(VALUE, text);
        } else {
            generator.writeStringProperty(VALUE_BASE64, Base64.getEncoder().encodeToString(value));
        }
        writeExpiry(generator, EXPIRES_AT, expiry);
        writeExpiry(generator, HASH_EXPIRES_AT, hashExpiry);
        generator.writeEndObject().writeRaw('\n');
    }

    private static void writeExpiry(JsonGenerator generator, String name, long expiry) {
        if (expiry != Versioned.NO_EXPIRY) {
            generator.writeStringProperty(
                    name, Instant.EPOCH.plus(expiry, ChronoUnit.MICROS).toString());
        }
    }
}
