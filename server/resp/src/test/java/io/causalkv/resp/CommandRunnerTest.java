package io.causalkv.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandRunnerTest {
    private static final int FIELD_COUNT = 3000;
    private static final int KEY_BYTES = 1000;

    @ParameterizedTest
    @CsvSource({"HDEL,1", "HMGET,1", "HSET,2", "hmset,2"})
    void chargesTheKeyOfAHashForEachField(String name, int argumentsPerField) {
        List<byte[]> arguments = Stream.concat(
                        Stream.of(name, "k".repeat(KEY_BYTES)),
                        Collections.nCopies(FIELD_COUNT * argumentsPerField, "f").stream())
                .map(argument -> argument.getBytes(UTF_8))
                .toList();

        assertThat(CommandRunner.estimateMemory(CommandTable.createCall(arguments)))
                .isGreaterThan((long) FIELD_COUNT * KEY_BYTES);
    }
}
