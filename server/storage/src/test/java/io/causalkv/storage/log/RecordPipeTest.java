package io.causalkv.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.message.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordPipeTest {
    private static final List<LogRecord> RECORDS = IntStream.rangeClosed(1, 1000)
            .<LogRecord>mapToObj(position -> new LogRecord.FrontierAdvanced(Context.of(0, position), Context.EMPTY))
            .toList();

    private final List<LogRecord> consumedRecords = new ArrayList<>();
    private final AtomicInteger producedCount = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(ints = {1, Frame.BLOCK_BYTES, Frame.MAX_BYTES})
    void passesAllRecordsInOrderOnTheCallersThread(int frameBytes) throws IOException {
        Thread caller = Thread.currentThread();

        int result = RecordPipe.transferRecords(pipe -> produceRecords(pipe, frameBytes), record -> {
            assertThat(Thread.currentThread()).isSameAs(caller);
            consumedRecords.add(record);
        });

        assertThat(result).isEqualTo(RECORDS.size());
        assertThat(consumedRecords).isEqualTo(RECORDS);
    }

    @Test
    void throwsTheProducersException() {
        var failure = new IOException("injected");
        RecordPipe.Producer<Integer> producer = pipe -> {
            produceRecords(pipe, Frame.BLOCK_BYTES);
            throw failure;
        };

        assertThatThrownBy(() -> RecordPipe.transferRecords(producer, consumedRecords::add))
                .isSameAs(failure);
    }

    @Test
    void endsTheProducerWithinThreeBatchesOfAFailedConsumer() {
        var failure = new IllegalStateException("injected");

        assertThatThrownBy(() -> RecordPipe.transferRecords(pipe -> produceRecords(pipe, Frame.MAX_BYTES), _ -> {
                    throw failure;
                }))
                .isSameAs(failure);
        assertThat(producedCount.get()).isBetween(1, 3);
    }

    private int produceRecords(RecordPipe pipe, int frameBytes) throws IOException {
        for (LogRecord record : RECORDS) {
            pipe.addRecord(record);
            pipe.finishFrame(frameBytes);
            producedCount.incrementAndGet();
        }
        return producedCount.get();
    }
}
