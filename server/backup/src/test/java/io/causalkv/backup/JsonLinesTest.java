package io.causalkv.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                "{\"key\":\"no partition\",\"value\":\"x\"}",
                "{\"key\":\"k/2\",\"value\":\"trunc",
                "[1,2]",
                "null",
                "key,value"
            })
    void namesTheInvalidLine(String line) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readLines(VALID_LINE + "\n" + line))
                .withMessageContaining("items.jsonl:2: ");
    }

    private List<String> readLines(String text) throws IOException {
        List<String> items = new ArrayList<>();
        JsonLines.readLines(
                Files.writeString(directory.resolve("items.jsonl"), text),
                (key, value) -> items.add(key + "=" + new String(value, UTF_8)));
        return items;
    }
}
