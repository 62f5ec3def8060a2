package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/aot-cache.sh} with a stub of {@code java}. */
@Tag("process")
class AotCacheScriptTest {
    private static final String HOME = System.getProperty("causalkv.home");

    @ParameterizedTest
    @CsvSource({"1, 0", "130, 130"})
    void leavesNoCacheAfterAFailedOrInterruptedTrainingRun(int javaStatus, int expectedStatus, @TempDir Path directory)
            throws IOException, InterruptedException {
        Path java = Files.createDirectory(directory.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\nexit " + javaStatus + "\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        String script = "source \"$0/bin/aot-cache.sh\" && create_aot_cache \"$1\" \"$0\" \"$1/node.aot\"";

        Process shell = new ProcessBuilder("bash", "-c", script, HOME, directory.toString()).start();

        assertThat(shell.waitFor()).isEqualTo(expectedStatus);
        assertThat(directory.resolve("node.aot")).doesNotExist();
    }
}
