package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.host.BatchCounter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCounterFileTest {
    @TempDir
    Path directory;

    @Test
    void keepsTheLastCounterAcrossStarts() throws IOException {
        assertThat(readCounter()).isEqualTo(BatchCounter.EMPTY);

        writeCounters(5);
        assertThat(readCounter()).isEqualTo(createCounter(5));
        writeCounters(6, 7, 2);
        assertThat(readCounter()).isEqualTo(createCounter(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 50})
    void keepsThePreviousCounterAfterATornWrite(int offset) throws IOException {
        writeCounters(5, 6, 7);
        flipBit(offset);
        assertThat(readCounter()).isEqualTo(createCounter(6));

        writeCounters(8);
        assertThat(readCounter()).isEqualTo(createCounter(8));
        flipBit(offset);
        assertThat(readCounter()).isEqualTo(createCounter(6));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 2 * BatchCounterFile.BLOCK_BYTES})
    void replacesAFileWithNoIntactBlock(int byteCount) throws IOException {
        Files.write(getPath(), new byte[byteCount]);
        assertThat(readCounter()).isEqualTo(BatchCounter.EMPTY);

        writeCounters(5);

        assertThat(readCounter()).isEqualTo(createCounter(5));
    }

    @Test
    void resumesWritingAfterAFailure() throws IOException {
        try (var file = new BatchCounterFile(getPath(), Duration.ZERO)) {
            Files.delete(directory);
            file.writeCounter(createCounter(5));
            assertThat(getPath()).doesNotExist();

            Files.createDirectory(directory);
            file.writeCounter(createCounter(6));
        }
        assertThat(readCounter()).isEqualTo(createCounter(6));
    }

    private static BatchCounter createCounter(long sequence) {
        return new BatchCounter(-7, sequence, 9, 11, 1234);
    }

    private void writeCounters(long... sequences) throws IOException {
        try (var file = new BatchCounterFile(getPath(), Duration.ZERO)) {
            for (long sequence : sequences) {
                file.writeCounter(createCounter(sequence));
            }
        }
    }

    private BatchCounter readCounter() throws IOException {
        try (var file = new BatchCounterFile(getPath(), Duration.ZERO)) {
            return file.getInitialCounter();
        }
    }

    private void flipBit(int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(getPath());
        bytes[offset] ^= 1;
        Files.write(getPath(), bytes);
    }

    private Path getPath() {
        return directory.resolve("counter");
    }
}
