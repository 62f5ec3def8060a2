package io.causalkv.topology.yaml;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class YamlParserTest {
    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void ignoresByteOrderMarkLineEndingsAndComments(String charset, @TempDir Path directory) throws IOException {
        Path file = directory.resolve("a.yaml");
        Files.writeString(file, "\uFEFF# Zürich\r\n\r\ncount: 7 # seven\r\n", Charset.forName(charset));

        YamlValue count = YamlParser.readFile(file).asMapping("count").getValue("count");

        assertThat(count.asInt(0, 9)).isEqualTo(7);
        assertThat(count.getLine()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1000", "1_000", "1e3", "1000.0", "+1000", "'1000'"})
    void readsIntegerSpellings(String text) {
        assertThat(readCount("count: " + text)).isEqualTo(1000);
    }

    @Test
    void resolvesAliasesAndMergeKeys() {
        YamlValue document = YamlParser.parseText("a.yaml", "- &base {count: 1, size: 2}\n- {<<: *base, size: 3}");
        YamlMapping merged = document.asList().get(1).asMapping("count", "size");

        assertThat(merged.getValue("count").asInt(0, 9)).isEqualTo(1);
        assertThat(merged.getValue("size").asInt(0, 9)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            conut: 1                  | a.yaml:1: unknown key 'conut'; did you mean 'count'?
            size: 1                   | a.yaml:1: unknown key 'size'; expected one of: count
            count: 1\\ncount: 2       | a.yaml:2: duplicate key 'count', first defined at line 1
            {}                        | a.yaml:1: missing key 'count'
            \\ncount: many            | a.yaml:2: count: expected an integer, found 'many'
            count: 1,5                | a.yaml:1: count: expected an integer, found '1,5'
            count: 1.5                | a.yaml:1: count: expected an integer, found '1.5'
            count:                    | a.yaml:1: count: expected an integer, found no value
            count: [1]                | a.yaml:1: count: expected an integer, found a list
            count: 1e30               | a.yaml:1: count: 1e30 is above the maximum of 5000
            - 1                       | a.yaml:1: expected a mapping, found a list
            \\n                       | a.yaml:1: the file is empty
            count: [1\\nsize: 2       | a.yaml:2: invalid YAML:
            count: 1\\n---\\ncount: 2 | a.yaml:2: invalid YAML:
            """)
    void reportsFileLineAndCause(String text, String expectedMessage) {
        assertThatThrownBy(() -> readCount(text.replace("\\n", "\n")))
                .isInstanceOf(YamlException.class)
                .hasMessageStartingWith(expectedMessage);
    }

    @Test
    void namesANoBreakSpace() {
        assertThatThrownBy(() -> readCount("name:\u00A0a\ncount: 1"))
                .hasMessageEndingWith("line 1 has a no-break space (U+00A0)");
    }

    @Test
    void reportsUnreadableFiles(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("a.yaml");
        assertThatThrownBy(() -> YamlParser.readFile(file)).hasMessage(file + ": no such file");

        Files.writeString(file, "count: 1\nname: Zürich\n", StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> YamlParser.readFile(file)).hasMessage(file + ":2: the text is not valid UTF-8");
    }

    private static int readCount(String text) {
        return YamlParser.parseText("a.yaml", text)
                .asMapping("count")
                .getValue("count")
                .asInt(0, 5000);
    }
}
