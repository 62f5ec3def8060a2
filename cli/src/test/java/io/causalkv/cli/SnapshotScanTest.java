package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A queue with pages of 10 items. Before each read, all items get a new version, and the oldest are deleted. */
class SnapshotScanTest {
    private static final int PAGE_ITEMS = 10;

    private int readCount;
    private int deletesPerRead;
    private int deletedCount;

    @ParameterizedTest
    @CsvSource({"0, 25", "1, 25", "4, 15"})
    void returnsOneSnapshotAfterABoundedNumberOfReads(int deleteCount, int expectedItemCount) {
        deletesPerRead = deleteCount;

        ScanPage result =
                new SnapshotScan(this::readPage, this::readRange, 25).readSnapshot(new KeyRange(createKey(0), null));

        assertThat(readCount).isLessThanOrEqualTo(6);
        assertThat(result.items())
                .hasSize(expectedItemCount)
                .extracting(ReadResult::version)
                .containsOnly(new Version(readCount, 0));
        assertThat(result.remainingRange())
                .isEqualTo(new KeyRange(createKey(readCount * deleteCount + expectedItemCount), null));
    }

    @Test
    void omitsThePageInReserveIfTheSnapshotWouldBeTooLarge() {
        deletesPerRead = 1;
        Function<KeyRange, List<ReadResult>> boundedReader = range -> {
            List<ReadResult> items = readRange(range);
            if (items.size() > 25) {
                throw new CausalKvException(new Failure(ErrorCode.FRAME_TOO_LARGE, "more than 25 items"));
            }
            deletedCount = readCount;
            deletesPerRead = 0;
            return items;
        };

        ScanPage result =
                new SnapshotScan(this::readPage, boundedReader, 25).readSnapshot(new KeyRange(createKey(0), null));

        assertThat(result.items()).hasSize(25);
    }

    private List<ReadResult> readRange(KeyRange range) {
        readCount++;
        return IntStream.range(deletedCount + readCount * deletesPerRead, 1000)
                .mapToObj(SnapshotScanTest::createKey)
                .filter(range::containsKey)
                .map(key -> new ReadResult(key, new Version(readCount, 0), new byte[1]))
                .toList();
    }

    private ScanPage readPage(KeyRange range, int limit) {
        List<ReadResult> items = readRange(range);
        int itemCount = Math.min(limit, PAGE_ITEMS);
        return items.size() <= itemCount
                ? new ScanPage(items, null)
                : new ScanPage(
                        items.subList(0, itemCount),
                        new KeyRange(items.get(itemCount).key(), range.end()));
    }

    private static Key createKey(int index) {
        return Key.of("orders", null, "queue", Integer.toString(1000 + index));
    }
}
