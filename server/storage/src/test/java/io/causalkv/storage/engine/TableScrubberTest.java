package io.causalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.TestNode;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.DiskFault;
import io.causalkv.storage.io.Metrics;
import io.causalkv.storage.io.StorageMetric;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TableScrubberTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void schedulesEachTableOnceAWeekAndSpreadsThemEvenly() {
        var dueNumbers = new ArrayList<Long>();
        for (long start = 1_800_000_000_123L, hour = 0; hour < 168; hour++, start += HOUR_MILLIS) {
            long startMillis = start;
            List<Long> numbers = LongStream.range(0, 16_800)
                    .filter(number -> TableScrubber.isDue(number, startMillis, startMillis + HOUR_MILLIS))
                    .boxed()
                    .toList();
            assertThat(numbers).hasSizeBetween(90, 110);
            dueNumbers.addAll(numbers);
        }
        assertThat(dueNumbers).hasSize(16_800).doesNotHaveDuplicates();
    }

    @Test
    void repairsADamagedBlockThatNoReadHasReached(@TempDir Path directory) throws IOException {
        Path store = directory.resolve("store");
        var disk = new Disk(directory, 0, () -> DiskFault.NONE);
        var metrics = new Metrics();
        Engine.createEngine(store, TestNode.TINY_CONFIG, disk);
        try (var engine = new Engine(store, 0, TestNode.TINY_CONFIG, disk, metrics)) {
            var losses = new ArrayList<Engine.Damage>();
            engine.setDamageListener(losses::add);
            List<Row> rows = IntStream.range(0, 500)
                    .mapToObj(index -> Key.of("items", "key" + index))
                    .sorted()
                    .map(key -> new Row(key, new Version(1, 0), new byte[500], 1, List.of()))
                    .toList();
            engine.writeRows(EncodedRow.encodeLazily(rows), -1, _ -> {});
            TableScrubber scrubber = engine.createScrubber(TestNode.TINY_CONFIG, disk);
            scrubber.scrubDueTables(0, TableScrubber.PERIOD.toMillis());
            assertThat(metrics.getValue(StorageMetric.SCRUBBED_BYTES)).isGreaterThan(500 * 500);
            assertThat(losses).isEmpty();

            try (var table = new RandomAccessFile(
                    StoreRecovery.listTableFiles(store).getFirst().toFile(), "rw")) {
                table.seek(200);
                table.write(1);
            }
            scrubber.scrubDueTables(0, TableScrubber.PERIOD.toMillis());

            assertThat(losses).hasSize(1);
            assertThat(losses.getFirst().ranges().contains(rows.getFirst().key().getLocator()))
                    .isTrue();
            assertThat(engine.readRow(rows.getFirst().key())).isNull();
            assertThat(engine.readRow(rows.getLast().key())).isNotNull();
        }
    }
}
