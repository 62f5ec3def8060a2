package io.causalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.message.Row;
import io.causalkv.storage.DiskFault;
import io.causalkv.storage.StorageConfig;
import io.causalkv.storage.StorageMetric;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.Metrics;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TombstonePurgerTest {
    /** Above the budget of a pass that follows no flush. */
    private static final int TOMBSTONE_COUNT = 25_000;

    /** The policy sees each tombstone in the search for candidates, and again at its removal. */
    @ParameterizedTest
    @ValueSource(ints = {0, TOMBSTONE_COUNT + 1})
    void endsAPassForOtherWorkAndLeavesTheRestToTheNext(int checkCountBeforeWork, @TempDir Path directory)
            throws IOException {
        List<EncodedRow> tombstones = IntStream.range(0, TOMBSTONE_COUNT)
                .mapToObj(index -> Key.of("items", "key" + index))
                .sorted()
                .map(key -> EncodedRow.encodeUnverified(new Row(key, new Version(1, 0), null, 1, List.of())))
                .toList();
        StorageConfig config = StorageConfig.ofMemoryBytes(32 << 20);
        var disk = new Disk(directory, 0, () -> DiskFault.NONE);
        var metrics = new Metrics();
        var checkCount = new AtomicInteger();
        Engine.createEngine(directory.resolve("store"), config, disk);
        try (var engine = new Engine(directory.resolve("store"), 0, config, disk, metrics)) {
            engine.writeRows(tombstones, -1, _ -> {});

            engine.purgeTombstones(
                    _ -> checkCount.incrementAndGet() > 0, () -> checkCount.get() >= checkCountBeforeWork);

            assertThat(metrics.getValue(StorageMetric.PURGED_TOMBSTONES)).isEqualTo(1024);
            engine.purgeTombstones(_ -> true, () -> false);
            assertThat(metrics.getValue(StorageMetric.PURGED_TOMBSTONES)).isEqualTo(TOMBSTONE_COUNT);
        }
    }
}
