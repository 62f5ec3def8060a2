package io.causalkv.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

@Tag("process")
class AsyncLogTest {
    @Test
    void dropsLinesAndExitsWhileNobodyReadsStandardError() throws Exception {
        Process process = startLogWriter(20_000);
        try {
            assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(Long.parseLong(
                            process.inputReader(StandardCharsets.UTF_8).readLine()))
                    .as("dropped lines")
                    .isBetween(20_000L, 40_000L);
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void writesAllQueuedLinesBeforeTheLastLine() throws Exception {
        List<String> lines =
                startLogWriter(500).errorReader(StandardCharsets.UTF_8).lines().toList();

        assertThat(lines).hasSize(1001).endsWith("last line");
        assertThat(lines.get(998))
                .matches("\\d{4}-\\d\\d-\\d\\dT[\\d:]{8}\\.\\d{3}\\S+ INFO Writer - event=test index=499");
        assertThat(lines.get(999)).endsWith(" WARN Library - index=499");
    }

    private static Process startLogWriter(int eventCount) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        LogWriter.class.getName(),
                        Integer.toString(eventCount))
                .start();
    }

    static final class LogWriter {
        public static void main(String[] arguments) {
            AsyncLog log = AsyncLog.startLog();
            for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
                LoggerFactory.getLogger("test.Writer").info("event=test index={}", index);
                Logger.getLogger("test.Library").warning("index=" + index);
            }
            log.closeLog("last line");
            System.out.println(AsyncLog.getDroppedLineCount());
        }
    }
}
