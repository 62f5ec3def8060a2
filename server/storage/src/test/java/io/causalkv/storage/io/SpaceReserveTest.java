package io.causalkv.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.storage.DiskFault;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReserveTest {
    @Test
    void takesNoSpaceBelowTheMinimumOfFreeBytes(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("reserve");

        new SpaceReserve(file, 1 << 20, new Disk(directory, Long.MAX_VALUE, () -> DiskFault.NONE)).refillReserve();
        assertThat(file).doesNotExist();

        new SpaceReserve(file, 1 << 20, new Disk(directory, 0, () -> DiskFault.NONE)).refillReserve();
        assertThat(file).isNotEmptyFile();
    }
}
