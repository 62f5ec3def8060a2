package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.InvalidInputException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LuaProcessTest {
    private static LuaProcess process = LuaProcess.startProcess();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return os.time()",
                "return io.open('file')",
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
                "math.abs = function() return 0 end return #{unpack({}, 0, 2^31 - 1)}"
            })
    void answersWithAnErrorInsteadOfReachingTheHostOrBlocking(String source) {
        assertThat(runScript(source)).isInstanceOf(RespValue.ErrorReply.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        while true do pcall(function() while true do end end) end | 1000 ms
        local text = 'x' while true do text = text .. text end | bytes of memory
        pcall(string.rep, 'xxxxxxxx', 1e7) return 1 | bytes of memory
        return #string.gsub(string.rep('a', 1e6), '', string.rep('%0', 1e6)) | 1000 ms
        string.byte = function() return 0 end return string.find(string.rep('a', 200), string.rep('a*', 20) .. 'b') | 1000 ms
        for count = 1, 100 do string.rep('', 2^31 - 1) end | 1000 ms
        return string.rep('a', 1e5):find('.-.-.-.-b') | 1000 ms
        return string.find(string.rep('a', 2e6), string.rep('a?', 2e6)) | the interpreter has ended
        return loadstring('return 1')() | loadstring is not supported
        pcall(function() return cjson end) return 1 | cjson is not supported
        return redis.sha1hex('') | redis.sha1hex is not supported
        local list = {} list[1] = list return list | nested deeper
        local text = string.rep('x', 1e6) local list = {} for index = 1, 20 do list[index] = text end return list | exceeds 16777216 bytes
        """)
    void refusesAScriptPastALimit(String source, String message) {
        assertThatThrownBy(() -> runScript(source))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message);
        assertThat(runScript("return 1")).isEqualTo(new RespValue.Numeric(1));
    }

    @Test
    void passesBinaryStringsAndMatchesOrdinaryPatterns() {
        var reply =
                (RespValue.Bulk) runScript("return redis.call('ECHO', '\\0\\255' .. ('id-42:7'):match('(%d+):%d+$'))");

        assertThat(reply.bytes()).containsExactly(0, -1, '4', '2');
    }

    @Test
    void collectsGarbageBeforeItReachesTheLimit() {
        assertThat(runScript("local text, sum = string.rep(string.rep('x', 4000), 1000), 0"
                        + " for index = 1, 20 do sum = sum + #(text .. index) end return sum"))
                .isEqualTo(new RespValue.Numeric(80_000_031));
    }

    @Test
    void keepsNothingOfAnEarlierScript() {
        runScript("string.upper = nil");

        assertThat(runScript("return #string.upper('ab')")).isEqualTo(new RespValue.Numeric(2));
    }

    @Test
    void finishesAScriptAfterASignalToTheProcessGroup() {
        runScript("return 1");

        RespValue reply = process.runScript(
                "redis.call('PING') for index = 1, 1e6 do end return 2".getBytes(StandardCharsets.UTF_8),
                List.of(),
                List.of(),
                _ -> {
                    ProcessHandle.current()
                            .children()
                            .filter(LuaProcessTest::isWorker)
                            .forEach(ProcessHandle::destroy);
                    return RespValue.Status.OK;
                });

        assertThat(reply).isEqualTo(new RespValue.Numeric(2));
    }

    /** The arguments of {@link ProcessHandle#info} end before the main class. */
    private static boolean isWorker(ProcessHandle child) {
        return child.info().commandLine().orElse("").contains("-XX:+SuppressFatalErrorMessage");
    }

    @AfterAll
    static void closeProcess() {
        process.close();
    }

    private static RespValue runScript(String source) {
        if (!process.isAlive()) {
            process = LuaProcess.startProcess();
        }
        return process.runScript(
                source.getBytes(StandardCharsets.UTF_8),
                List.of(),
                List.of(),
                command -> new RespValue.Bulk(command.getLast()));
    }
}
