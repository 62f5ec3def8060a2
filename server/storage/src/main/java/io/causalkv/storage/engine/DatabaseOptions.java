package io.causalkv.storage.engine;

import io.causalkv.storage.StorageConfig;
import io.causalkv.storage.io.DescriptorLimit;
import io.causalkv.storage.io.WritePacer;
import io.causalkv.storage.table.TableFormat;
import java.util.Properties;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** The RocksDB settings, and the native objects that they refer to. journal/storage-engine.md and journal/cold-reads.md have the measurements. */
final class DatabaseOptions implements AutoCloseable {
    static final int LEVEL_ZERO_FILE_COUNT = 8;

    private final Cache blockCache;
    private final BloomFilter filter = new BloomFilter(10);
    private final CompactionOptionsUniversal compaction = new CompactionOptionsUniversal();
    private final CompactionPacer pacer = new CompactionPacer();
    private final Options options = createOptions();

    DatabaseOptions(StorageConfig config, boolean createIfMissing) {
        // The batch reader has the other half. Indexes and filters may take most of this one.
        blockCache = new LRUCache(config.indexCacheBytes() / 2, -1, false, 0.75);
        var tableConfig = TableFormat.createTableConfig()
                .setBlockCache(blockCache)
                .setBlockSize(8 << 10)
                .setFilterPolicy(filter)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        compaction.setMaxSizeAmplificationPercent(100).setSizeRatio(20);
        options.setCreateIfMissing(createIfMissing)
                .setTableFormatConfig(tableConfig)
                .setMergeOperatorName("max")
                .useFixedLengthPrefixExtractor(Long.BYTES)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setCompactionStyle(config.leveledCompaction() ? CompactionStyle.LEVEL : CompactionStyle.UNIVERSAL)
                // As large as level 0, whose rows would otherwise be rewritten in one more level.
                .setMaxBytesForLevelBase(LEVEL_ZERO_FILE_COUNT * config.checkpointBytes())
                .setCompactionOptionsUniversal(compaction)
                .setLevel0FileNumCompactionTrigger(LEVEL_ZERO_FILE_COUNT)
                .setLevel0SlowdownWritesTrigger(1000)
                .setLevel0StopWritesTrigger(1000)
                .setTargetFileSizeBase(256L << 20)
                .setUseDirectReads(true)
                .setUseDirectIoForFlushAndCompaction(true)
                .setWritableFileMaxBufferSize(WritePacer.CHUNK_BYTES)
                .setMaxBackgroundJobs(4)
                .setOptimizeFiltersForHits(true)
                .setMaxOpenFiles(DescriptorLimit.getMaxOpenTables())
                .setWriteBufferSize(4L << 20)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setMaxLogFileSize(4L << 20)
                .setKeepLogFileNum(3)
                .setMaxManifestFileSize(64L << 20);
        // Leveled compaction is for disks that are short of space, which a backlog would fill.
        if (!config.leveledCompaction()) {
            options.setRateLimiter(pacer.getLimiter());
        }
    }

    /** A salvaged table has new properties, and so not the unique id that the manifest has for it. */
    private static Options createOptions() {
        var properties = new Properties();
        properties.setProperty("verify_sst_unique_id_in_manifest", "false");
        try (DBOptions databaseOptions = DBOptions.getDBOptionsFromProps(properties);
                var familyOptions = new ColumnFamilyOptions()) {
            return new Options(databaseOptions, familyOptions);
        }
    }

    CompactionPacer getPacer() {
        return pacer;
    }

    Options getOptions() {
        return options;
    }

    @Override
    public void close() {
        options.close();
        pacer.close();
        compaction.close();
        filter.close();
        blockCache.close();
    }
}
