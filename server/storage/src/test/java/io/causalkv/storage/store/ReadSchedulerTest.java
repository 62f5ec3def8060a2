package io.causalkv.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadSchedulerTest {
    @ParameterizedTest
    @CsvSource({"8, 128", "8, 180", "8, 512", "256, 1536"})
    void fitsTheLargestValuesOfAllBatchesInASixthOfTheHeap(int readerCount, long heapMebibytes) {
        long heapBytes = heapMebibytes << 20;

        int batchCount = ReadScheduler.computeMaxBlockingBatchCount(readerCount, heapBytes);

        assertThat(batchCount).isGreaterThan(1);
        assertThat(2L * Limits.MAX_VALUE_BYTES * batchCount).isLessThanOrEqualTo(heapBytes / 6);
    }

    @Test
    void keepsAWaitingBatchForEachReaderOnALargeHeap() {
        assertThat(ReadScheduler.computeMaxBlockingBatchCount(8, 1L << 30)).isEqualTo(16);
    }
}
