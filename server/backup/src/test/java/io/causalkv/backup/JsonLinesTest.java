package io.causalkv.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.backup.load.BlockSource;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonGenerator;

class JsonLinesTest {
    private static final String VALID_LINE = "{\"key\":\"k/1\",\"value\":\"one\"}";

    @TempDir
    Path directory;

    @Test
    void readsAFileAsPeopleSaveIt() throws IOException {
        assertThat(readLines("\uFEFF" + VALID_LINE + "\r\n\r\n{ \"value_base64\": \"dHdv\", \"key\": \"k/2\" }"))
                .containsExactly("k/1=one", "k/2=two");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"key\":\"k/2\"}",
                "{\"key\":\"k/2\",\"valeu\":\"x\"}",
                "{\"key\":\"k/2\",\"value\":null}",
                "{\"key\":\"k/2\",\"value\":7}",
                "{\"key\":\"k/2\",\"value\":\"x\",\"value\":\"y\"}",
                "{\"key\":\"k/2\",\"value\":\"x\",\"value_base64\":\"eA==\"}",
                "{\"key\":\"k/2\",\"value_base64\":\"!\"}",
                "{\"key\":\"k/2\",\"value\":\"\\ud800\"}",
                "{\"key\":\"k/2\\ud83d\",\"value\":\"x\"}",
                "{\"key\":\"no partition\",\"value\":\"x\"}",
                "{\"key\":\"k/2\",\"value\":\"trunc",
                "{\"key\":\"k/2\",\"value\":\"x\",\"expires_at\":1900000000}",
                "{\"key\":\"k/2\",\"value\":\"x\",\"expires_at\":\"2030-01-31T12:00:00\"}",
                "{\"key\":\"k/2\",\"expires_at\":\"2030-01-31T12:00:00Z\"}",
                "[1,2]",
                "null",
                "key,value"
            })
    void namesTheInvalidLine(String line) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readLines(VALID_LINE + "\n" + line))
                .withMessageContaining("items.jsonl:2: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\n\n  "})
    void yieldsEachItemOnceWithAscendingVersionsAcrossBlocks(String separator) throws IOException {
        var text = new StringBuilder();
        List<String> expectedKeys = new ArrayList<>();
        for (int index = 0; index < 20_000; index++) {
            expectedKeys.add("k/" + index);
            String value = "{".repeat(index % 5000 == 7 ? 300_000 : index % 50);
            text.append("{\"key\":\"k/" + index + "\"," + separator + "\"value\":\"" + value + "\"}" + separator);
        }

        List<VersionedValue> items = readItems(text.toString());

        assertThat(items.stream().map(item -> item.key().toString()).toList()).isEqualTo(expectedKeys);
        assertThat(items).extracting(VersionedValue::version).isSorted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "x-UTF-16LE-BOM", "UTF-32"})
    void refusesAnotherEncodingInsteadOfReplacingItsUnpairedSurrogate(String charsetName) {
        byte[] text = "{\"key\":\"k/1\",\"value\":\"\u4141x\"}".getBytes(Charset.forName(charsetName));
        int index = new String(text, ISO_8859_1).indexOf("AA");
        Arrays.fill(text, index, index + 2, (byte) 0xdc);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> readItems(text))
                .withMessageEndingWith("items.jsonl:1: the text is UTF-16 or UTF-32; convert the file to UTF-8");
    }

    @Test
    void namesTheFirstInvalidLineOfALaterBlock() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readLines(((VALID_LINE + "\n").repeat(10_000) + "{}\n").repeat(3)))
                .withMessageContaining("items.jsonl:10001: ");
    }

    private List<String> readLines(String text) throws IOException {
        return readItems(text).stream()
                .map(item -> item.key() + "=" + new String(item.value(), UTF_8))
                .toList();
    }

    /** A known issue: the digest of the items differs from that of release 0.4.0, whose import therefore cannot be continued. */
    @Test
    void isExpectedToFailToLeaveAnExpiredHeaderUnchanged() throws IOException {
        byte[] value = PartitionHeader.encodeHeader(0, 1);
        var output = new ByteArrayOutputStream();
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            JsonLines.writeLine(
                    generator, PartitionHeader.createHeaderKey(Key.of("carts", "alice")), value, Versioned.NO_EXPIRY);
        }

        assertThat(readItems(output.toByteArray()).getFirst().value()).isNotEqualTo(value);
    }

    @Test
    void expiredHeaderMasksTheFieldsOfEveryPart() throws IOException {
        Key field = Key.of("carts", null, "alice", "bicycle");
        var output = new ByteArrayOutputStream();
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            JsonLines.writeLine(
                    generator,
                    PartitionHeader.createHeaderKey(field),
                    PartitionHeader.encodeHeader(0, 1),
                    Versioned.NO_EXPIRY);
        }
        VersionedValue header = readItems(output.toByteArray()).getFirst();

        PartitionMask mask = PartitionMask.computeMask(
                new WriteItem(header.key(), header.version(), header.value(), header.expiry()), null, 1);
        assertThat(mask.masksItem(field, new Version(JsonLinesFile.TIMESTAMP_COUNT, Long.MAX_VALUE)))
                .isTrue();
    }

    private List<VersionedValue> readItems(String text) throws IOException {
        return readItems(text.getBytes(UTF_8));
    }

    private List<VersionedValue> readItems(byte[] text) throws IOException {
        List<VersionedValue> items = new ArrayList<>();
        try (var file = new JsonLinesFile(Files.write(directory.resolve("items.jsonl"), text), _ -> {})) {
            BlockSource source = file.toBlocks(1);
            source.readBlocks(IntStream.range(0, source.blockCount()).toArray())
                    .forEach(block -> items.addAll(block.items()));
        }
        return items;
    }
}
