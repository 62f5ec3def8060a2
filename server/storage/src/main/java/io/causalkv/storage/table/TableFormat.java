package io.causalkv.storage.table;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ChecksumType;
import org.rocksdb.IndexType;

/** The one variant of RocksDB's table format that this package reads. RocksDB itself reads all variants. */
public final class TableFormat {
    /** Later versions mix the file's identity and the block's position into each checksum. */
    static final int VERSION = 5;

    /** The library is built without the CRC instruction, so CRC32C would more than double the cost of compaction. */
    static final ChecksumType CHECKSUM = ChecksumType.kXXH3;

    /** An entry between two restart points takes a third of the space of one at a restart point. */
    static final int INDEX_RESTART_INTERVAL = 16;

    static final int FOOTER_BYTES = 53;
    static final int FOOTER_VERSION_OFFSET = 41;
    static final long MAGIC_NUMBER = 0x88E241B785F4CFF7L;

    static final String DICTIONARY_BLOCK = "rocksdb.compression_dict";

    /** The option {@code db_host_id}, which is the only property of a table that RocksDB's Java classes let its writer set. */
    static final String LABEL_PROPERTY = "rocksdb.creating.host.identity";

    public static final int MAX_DICTIONARY_BYTES = 64 << 10;

    private TableFormat() {}

    /** Returns {@link #createTableConfig} in RocksDB's option syntax, which has settings that its Java classes lack. */
    public static String formatTableOptions() {
        BlockBasedTableConfig config = createTableConfig();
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
    public static BlockBasedTableConfig createTableConfig() {
        return new BlockBasedTableConfig()
                .setFormatVersion(VERSION)
                .setChecksumType(CHECKSUM)
                .setBlockRestartInterval(1)
                .setIndexBlockRestartInterval(INDEX_RESTART_INTERVAL)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setEnableIndexCompression(false)
                .setPartitionFilters(true);
    }
}
