package io.causalkv.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionSpaceTest {
    private static final int LIVE_BYTES = 1000;
    private static final int MIN_FREE_BYTES = 100;

    @TempDir
    Path directory;

    private long freeBytes;
    private CompactionSpace space;

    @BeforeEach
    void createStore() throws IOException {
        Files.write(directory.resolve("1.sst"), new byte[LIVE_BYTES]);
        space = new CompactionSpace(directory, MIN_FREE_BYTES, () -> freeBytes);
    }

    @Test
    void requiresSpaceForASecondCopy() {
        freeBytes = LIVE_BYTES + MIN_FREE_BYTES;
        assertThat(space.canCopyStore()).isTrue();
        assertThat(countChecksUntilShortage()).isZero();

        freeBytes--;
        assertThat(space.canCopyStore()).isFalse();
        assertThat(countChecksUntilShortage()).isEqualTo(CompactionSpace.CONFIRMATION_COUNT);
    }

    @Test
    void countsTheOutputOfARunningCompactionAsFree() throws IOException {
        Files.write(directory.resolve("2.sst"), new byte[600]);

        freeBytes = LIVE_BYTES + MIN_FREE_BYTES - 600;
        assertThat(countChecksUntilShortage()).isZero();

        freeBytes = 0;
        assertThat(countChecksUntilShortage()).isPositive();
    }

    @Test
    void requestsNoRestartWhenAnotherProgramFillsTheVolume() {
        freeBytes = LIVE_BYTES / 2;
        assertThat(space.confirmShortage(LIVE_BYTES)).isFalse();

        freeBytes = 0;
        assertThat(countChecksUntilShortage()).isZero();
    }

    @Test
    void opensAStoreThatCannotBeCopiedWithLeveledCompaction() throws IOException {
        Path nodeDirectory = directory.resolve("node");
        Key key = Key.of("items", "key");
        try (var node = new TestNode(nodeDirectory)) {
            node.store.mergeRow(TestNode.createRow(key, 1, "value"));
            node.flushStore();
            assertThat(node.storage.getMetric(StorageMetric.LEVELED_COMPACTION)).isZero();
        }
        StorageConfig config = TestNode.TINY_CONFIG;
        var noSpareSpace = new StorageConfig(
                config.rowCacheBytes(),
                config.indexCacheBytes(),
                config.segmentBytes(),
                config.checkpointBytes(),
                config.checkpointInterval(),
                config.changeIndexBytes(),
                Long.MAX_VALUE,
                config.readerCount(),
                false);

        try (var node = new TestNode(nodeDirectory, noSpareSpace, UnaryOperator.identity())) {
            assertThat(node.storage.getMetric(StorageMetric.LEVELED_COMPACTION)).isOne();
            assertThat(node.readRow(key)).isNotNull();
        }
    }

    @Test
    void omitsTheReplacedTablesOfAnOpenCursorFromTheLiveBytes() throws IOException {
        try (var node = new TestNode(directory.resolve("node"))) {
            IntStream.rangeClosed(1, 6).forEach(timestamp -> overwriteRows(node, timestamp));
            long pinnedBytes = readLiveBytes(node);
            VersionStore.RowCursor cursor = node.store.openCursor(LocatorSet.ALL, Long.MIN_VALUE);
            assertThat(node.<List<Row>>awaitResult(callback -> cursor.readRows(1, callback)))
                    .isNotEmpty();

            IntStream.rangeClosed(7, 8).forEach(timestamp -> overwriteRows(node, timestamp));

            node.waitUntil(() -> readLiveBytes(node) < pinnedBytes);
            node.waitUntil(() -> node.storage.getMetric(StorageMetric.STORE_DISK_BYTES) > pinnedBytes);
            cursor.close();
        }
    }

    private static void overwriteRows(TestNode node, long timestamp) {
        for (int index = 0; index < 20; index++) {
            node.store.mergeRow(TestNode.createRow(Key.of("items", "key-" + index), timestamp, "v".repeat(500)));
        }
        node.flushStore();
    }

    private static long readLiveBytes(TestNode node) {
        try {
            return node.storage.readLiveTableBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns 0 if ten checks confirm no shortage. */
    private int countChecksUntilShortage() {
        return IntStream.rangeClosed(1, 10)
                .filter(_ -> space.confirmShortage(LIVE_BYTES))
                .findFirst()
                .orElse(0);
    }
}
