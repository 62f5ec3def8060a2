package io.causalkv.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.RangeFileStore;
import io.causalkv.protocol.model.RangePiece;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.io.DiskFault;
import io.causalkv.storage.io.StorageMetric;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store's side of the transfer of range files. The one store sends and receives them. */
final class TransferFilesTest {
    @TempDir
    Path directory;

    private TestNode node;
    private RangeFileStore files;

    @BeforeEach
    void openNode() throws IOException {
        node = new TestNode(directory);
        files = node.store.getRangeFiles();
    }

    @AfterEach
    void checkScratchFilesAndCloseNode() {
        try {
            node.waitUntil(() -> directory.resolve("scratch").toFile().list().length == 0);
        } finally {
            node.close();
        }
    }

    @Test
    void splitsALargeRunEvenlyAndJoinsSmallOnes() throws IOException {
        ingestRows("large", 600, 100_000);
        for (int index = 0; index < 20; index++) {
            ingestRows("small" + index, 5, 100);
        }
        LocatorSet rings = new LocatorSet() {
            @Override
            public long findCeiling(long locator) {
                return locator;
            }

            @Override
            public long findRunEnd(long locator) {
                return LocatorSet.findNextRing(locator) - 1;
            }
        };

        List<RangePiece> pieces = node.awaitResult(callback -> files.splitLocators(rings, callback));

        assertThat(pieces)
                .hasSizeBetween(4, 6)
                .extracting(RangePiece::endLocator)
                .isSorted()
                .endsWith(LocatorSet.NONE);
        long startLocator = 0;
        for (RangePiece piece : pieces) {
            long byteCount = node.readCursor(LocatorRanges.between(startLocator, piece.endLocator() - 1), -1).stream()
                    .mapToLong(Row::getByteCount)
                    .sum();
            assertThat(byteCount).isBetween(piece.byteCount() * 2 / 3, piece.byteCount() * 3 / 2 + 20_000);
            startLocator = piece.endLocator();
        }
    }

    @Test
    void ingestsAnIntactFileAfterADamagedOneAndAnAbandonedOne() throws IOException {
        ingestRows("items", 100, 1000);
        byte[] contents = exportBytes();
        node.store.clearRows(LocatorRanges.FULL);

        contents[5000]++;
        RangeFileStore.IncomingFile damaged = files.createFile();
        assertThat(receiveBytes(damaged, contents)).isFalse();
        damaged.close();
        contents[5000]--;
        RangeFileStore.IncomingFile abandoned = files.createFile();
        assertThat(receiveBytes(abandoned, contents)).isTrue();
        abandoned.close();
        assertThat(node.readCursor(LocatorSet.ALL, -1)).isEmpty();

        RangeFileStore.IncomingFile intact = files.createFile();
        assertThat(receiveBytes(intact, contents)).isTrue();
        assertThat(node.<Long>awaitResult(callback -> intact.ingestFile(callback::accept)))
                .isEqualTo(100);
        intact.close();
        assertThat(node.readCursor(LocatorSet.ALL, -1)).hasSize(100);
    }

    @Test
    void failsOnlyTheFilesOnAFullVolume() throws IOException {
        ingestRows("items", 100, 1000);
        byte[] contents = exportBytes();
        node.storage.injectDiskFault(DiskFault.FULL);
        node.waitUntil(() -> node.storage.getMetric(StorageMetric.FREE_DISK_BYTES) == 0);

        assertThat(exportBytes()).isNull();
        RangeFileStore.IncomingFile file = files.createFile();
        assertThat(receiveBytes(file, contents)).isFalse();
        file.close();
        assertThat(node.readRow(Key.of("items", "key1"))).isNotNull();
    }

    @Test
    void deletesTheFileOfAnExportThatIsClosedEarly() throws IOException {
        ingestRows("items", 100, 100_000);
        files.exportRows(LocatorSet.ALL).close();
        assertThat(exportBytes()).hasSizeGreaterThan(10_000_000);
    }

    /** Returns null after a failure. */
    private byte[] exportBytes() {
        RangeFileStore.OutgoingFile file = files.exportRows(LocatorSet.ALL);
        var contents = new ByteArrayOutputStream();
        byte[] bytes;
        while ((bytes = node.awaitResult(callback -> file.readBytes(50_000, callback))) != null && bytes.length > 0) {
            contents.writeBytes(bytes);
        }
        file.close();
        return bytes == null ? null : contents.toByteArray();
    }

    private boolean receiveBytes(RangeFileStore.IncomingFile file, byte[] contents) {
        node.awaitCompletion(onWritten -> file.appendBytes(contents, onWritten));
        return node.awaitResult(file::verifyFile);
    }

    private void ingestRows(String keyspace, int rowCount, int valueBytes) throws IOException {
        var random = new Random(1);
        var rowsByKey = new TreeMap<Key, Row>();
        for (int index = 0; index < rowCount; index++) {
            byte[] value = new byte[valueBytes];
            random.nextBytes(value);
            Key key = Key.of(keyspace, "key" + index);
            rowsByKey.put(key, new Row(key, new Version(1, 0), value, 1, List.of()));
        }
        node.ingestRows(rowsByKey.values());
    }
}
