package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GlobTest {
    @ParameterizedTest
    @CsvSource({
        "*,'',true",
        "h?llo,hello,true",
        "h*llo,heeeello,true",
        "h*llo,hellos,false",
        "*a*b,aXbYb,true",
        "h[ae]llo,hallo,true",
        "h[^e]llo,hello,false",
        "h[a-c]llo,hbllo,true",
        "h\\*,h*,true",
        "h\\*,hx,false",
        "a?,a,false",
        "'',a,false",
        "[a,a,true"
    })
    void matchesAsRedisDoes(String pattern, String text, boolean expected) {
        assertThat(Glob.matchesPattern(pattern.getBytes(StandardCharsets.UTF_8), text.getBytes(StandardCharsets.UTF_8)))
                .isEqualTo(expected);
    }
}
