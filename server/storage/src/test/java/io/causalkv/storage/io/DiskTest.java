package io.causalkv.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
    @TempDir
    Path directory;

    @Test
    void replacesFileDespiteLongerTemporaryFileFromCrash() throws IOException {
        Path file = Files.write(directory.resolve("snapshot"), new byte[] {1});
        Files.write(Disk.getTemporaryPath(file), new byte[100]);

        Disk.replaceFile(file, new byte[] {2, 3});

        assertThat(file).hasBinaryContent(new byte[] {2, 3});
        assertThat(Disk.getTemporaryPath(file)).doesNotExist();
    }

    @Test
    void keepsFileWhenWriteFails() throws IOException {
        Path file = Files.write(directory.resolve("snapshot"), new byte[] {1});
        Files.createDirectory(Disk.getTemporaryPath(file));

        assertThatIOException().isThrownBy(() -> Disk.replaceFile(file, new byte[] {2}));

        assertThat(file).hasBinaryContent(new byte[] {1});
    }
}
