package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LuaScriptTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "return os.time()",
                "return io.open('file')",
                "return loadstring('return 1')()",
                "return require('os')",
                "return debug.sethook()",
                "return getfenv(0)",
                "return newproxy(true)",
                "return string.dump(error)",
                "value = 1",
                "\u001bLua",
                "return (",
                "local function recurse() return 1 + recurse() end return recurse()",
                "return unpack({}, -2^31, 2^31 - 1)",
                "return string.rep('', 2^31 - 1)",
                "return string.find('a', string.rep('a?', 1e5))",
                "return string.rep('a', 1e5):find('.-.-.-.-b')"
            })
    void answersWithAnErrorInsteadOfReachingTheHostOrBlocking(String source) {
        assertThat(runScript(source)).isInstanceOf(RespValue.ErrorReply.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        while true do pcall(function() while true do end end) end | 1000 ms
        local text = 'x' while true do text = text .. text end | bytes of memory
        pcall(string.rep, 'xxxxxxxx', 1e7) return 1 | bytes of memory
        local list = {} list[1] = list return list | nested deeper
        local text = string.rep('x', 1e6) local list = {} for index = 1, 20 do list[index] = text end return list | exceeds 16777216 bytes
        """)
    void refusesAScriptPastALimit(String source, String message) {
        assertThatThrownBy(() -> runScript(source))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void passesBinaryStringsAndMatchesOrdinaryPatterns() {
        var reply =
                (RespValue.Bulk) runScript("return redis.call('ECHO', '\\0\\255' .. ('id-42:7'):match('(%d+):%d+$'))");

        assertThat(reply.bytes()).containsExactly(0, -1, '4', '2');
    }

    private static RespValue runScript(String source) {
        return LuaScript.runScript(
                source.getBytes(StandardCharsets.UTF_8),
                List.of(),
                List.of(),
                command -> new RespValue.Bulk(command.getLast()));
    }
}
