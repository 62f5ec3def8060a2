package io.causalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.storage.engine.EngineMetadata.ChangeList;
import io.causalkv.storage.io.StorageConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EngineMetadataTest {
    private static final int WRITE_BYTES = 1000;

    @Test
    void keepsTheChangesOfMoreWritesThanItHasLists() {
        EngineMetadata metadata = applyWrites(20_000, 20_000L * WRITE_BYTES);
        assertThat(metadata.sequence()).isEqualTo(20_000);
        assertThat(metadata.unindexedPosition()).isEqualTo(Long.MIN_VALUE);
        assertThat(metadata.changeLists()).hasSizeLessThanOrEqualTo(4096);
        assertThat(metadata.changeLists().stream()
                        .mapToInt(ChangeList::blockCount)
                        .sum())
                .isEqualTo(20_000);
    }

    @Test
    void dropsTheOldestListsAtTheSizeLimit() {
        assertThat(applyWrites(20_000, 10_000L * WRITE_BYTES).unindexedPosition())
                .isBetween(9_990L, 10_010L);
    }

    @Test
    void sizesTheChangeIndexFromTheVolume() {
        assertThat(StorageConfig.DEFAULT.computeChangeIndexBytes(12_000_000_000_000L))
                .isEqualTo(120_000_000_000L);
        assertThat(StorageConfig.DEFAULT.computeChangeIndexBytes(1L << 30)).isEqualTo(4L << 30);
    }

    private static EngineMetadata applyWrites(int writeCount, long maxBytes) {
        EngineMetadata metadata = EngineMetadata.EMPTY;
        for (long position = 1; position <= writeCount; position++) {
            List<ChangeList> expired = metadata.selectExpiredLists(0, maxBytes);
            ChangeList open = metadata.selectOpenList(expired, maxBytes);
            var added = new ChangeList(
                    open.sequence(),
                    open.blockCount() + 1,
                    open.rowCount() + 1,
                    open.byteCount() + WRITE_BYTES,
                    position);
            metadata = metadata.applyWrite(added, position, expired);
        }
        return metadata;
    }
}
