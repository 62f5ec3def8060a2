package io.causalkv.server.hoststate;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.host.BatchCounter;
import io.causalkv.protocol.host.BatchCounter.LogEnd;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CounterWriterTest {
    private static final BatchCounter COUNTER = new BatchCounter(new LogEnd(7, 5, 21), new LogEnd(9, 11, 22), 1234, 0);
    private static final LogEnd BATCH_END = new LogEnd(7, 6, 23);

    @TempDir
    Path directory;

    @TempDir
    Path memoryDirectory;

    @Test
    void keepsTheTimeOfASaveThatOvertakesAStalledBatch() throws IOException {
        BatchCounter actual = writeAndReadCounter(writer -> {
            writer.requestCounter(COUNTER.withTime(2000));
            writer.writeCounter();
            writer.writeEnd(BATCH_END);
        });

        assertThat(actual).isEqualTo(COUNTER.withTime(2000).withCurrent(BATCH_END));
    }

    @Test
    void keepsTheEndOfABatchThatOvertakesASave() throws IOException {
        BatchCounter actual = writeAndReadCounter(writer -> {
            writer.requestCounter(COUNTER.withTime(2000));
            writer.writeEnd(BATCH_END);
            writer.writeCounter();
        });

        assertThat(actual).isEqualTo(COUNTER.withTime(2000).withCurrent(BATCH_END));
    }

    private BatchCounter writeAndReadCounter(Consumer<CounterWriter> writes) throws IOException {
        try (BatchCounterFile file = openFile()) {
            var writer = new CounterWriter(file);
            writer.requestCounter(COUNTER);
            writes.accept(writer);
        }
        try (BatchCounterFile file = openFile()) {
            return file.getInitialCounter();
        }
    }

    private BatchCounterFile openFile() throws IOException {
        return new BatchCounterFile(directory.resolve("counter"), memoryDirectory, Duration.ZERO);
    }
}
