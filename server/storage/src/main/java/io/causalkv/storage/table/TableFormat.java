package io.causalkv.storage.table;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ChecksumType;
import org.rocksdb.IndexType;

/** The variants of RocksDB's table format that this package reads. RocksDB itself reads all variants. */
public final class TableFormat {
    /** A node of release 0.4.0 can salvage no later version. */
    public static final int LEVEL_5_VERSION = 5;

    /** The footer has a checksum, and every checksum has a {@link ChecksumContext}. */
    public static final int LEVEL_6_VERSION = 6;

    /** The library is built without the CRC instruction, so CRC32C would more than double the cost of compaction. */
    static final ChecksumType CHECKSUM = ChecksumType.kXXH3;

    /** An entry between two restart points takes a third of the space of one at a restart point. */
    static final int INDEX_RESTART_INTERVAL = 16;

    static final int FOOTER_BYTES = 53;

    static final String INDEX_BLOCK = "rocksdb.index";
    static final String DICTIONARY_BLOCK = "rocksdb.compression_dict";

    /** The option {@code db_host_id}, which is the only property of a table that RocksDB's Java classes let its writer set. */
    static final String LABEL_PROPERTY = "rocksdb.creating.host.identity";

    public static final int MAX_DICTIONARY_BYTES = 64 << 10;

    private TableFormat() {}

    /** Returns the latest version that all nodes of {@code map} support. */
    public static int selectVersion(ClusterMap map) {
        return FeatureLevels.hasLevel6(map) ? LEVEL_6_VERSION : LEVEL_5_VERSION;
    }

    /** Returns {@link #createTableConfig} in RocksDB's option syntax, which has settings that its Java classes lack. */
    public static String formatTableOptions(int version) {
        BlockBasedTableConfig config = createTableConfig(version);
        return String.join(
                ";",
                "format_version=" + config.formatVersion(),
                "checksum=" + config.checksumType(),
                "block_restart_interval=" + config.blockRestartInterval(),
                "index_block_restart_interval=" + config.indexBlockRestartInterval(),
                "index_type=" + config.indexType(),
                "enable_index_compression=" + config.enableIndexCompression(),
                "partition_filters=" + config.partitionFilters());
    }

    /** Returns settings with partitioned indexes and filters, which fit in a cache of any size. */
    public static BlockBasedTableConfig createTableConfig(int version) {
        return new BlockBasedTableConfig()
                .setFormatVersion(version)
                .setChecksumType(CHECKSUM)
                .setBlockRestartInterval(1)
                .setIndexBlockRestartInterval(INDEX_RESTART_INTERVAL)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setEnableIndexCompression(false)
                .setPartitionFilters(true);
    }
}
