package io.causalkv.server.hoststate;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteContextFilesTest {
    private static final Context PAST = Context.of(1, 100).addDot(new Dot(3, 200, 7));

    @TempDir
    Path directory;

    @Test
    void returnsTheLastPastOfEachSiteAfterARestart() {
        SiteContextFiles files = openFiles(directory);
        files.savePast(0, PAST, () -> {});
        files.savePast(1, PAST, () -> {});
        files.savePast(1, Context.of(1, 300), () -> {});

        SiteContextFiles reopened = openFiles(directory);
        assertThat(reopened.findPast(0)).isEqualTo(PAST);
        assertThat(reopened.findPast(1)).isEqualTo(Context.of(1, 300));
        assertThat(reopened.findPast(2)).isNull();
    }

    @Test
    void ignoresADamagedOrTruncatedFile() throws IOException {
        openFiles(directory).savePast(0, PAST, () -> {});
        Path file = directory.resolve("marker-site-0");
        byte[] intact = Files.readAllBytes(file);
        for (int index = 0; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= 1;
            Files.write(file, damaged);
            assertThat(openFiles(directory).findPast(0)).isNull();
            Files.write(file, Arrays.copyOf(intact, index));
            assertThat(openFiles(directory).findPast(0)).isNull();
        }
    }

    @Test
    void continuesIfTheFileCannotBeWritten() {
        var continued = new AtomicBoolean();
        openFiles(directory.resolve("absent")).savePast(0, PAST, () -> continued.set(true));
        assertThat(continued).isTrue();
    }

    @Test
    void waitsUntilAnUnwritableFileIsDeleted() throws Exception {
        // A nonempty directory can be neither written nor deleted, whatever the user's rights.
        Path file = directory.resolve("marker-site-0");
        Path child = Files.createDirectories(file.resolve("child"));
        SiteContextFiles files = openFiles(directory);
        var saved = new CompletableFuture<Boolean>();

        files.savePast(0, PAST, () -> saved.complete(true));
        assertThat(saved).isNotDone();

        Files.delete(child);
        saved.get(30, TimeUnit.SECONDS);
        assertThat(file).doesNotExist();
        assertThat(files.findPast(0)).isNull();
    }

    private static SiteContextFiles openFiles(Path markerDirectory) {
        return new SiteContextFiles(markerDirectory.resolve("marker"), 2, Runnable::run, Runnable::run);
    }
}
