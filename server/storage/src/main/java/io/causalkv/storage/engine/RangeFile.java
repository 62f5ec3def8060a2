package io.causalkv.storage.engine;

/**
 * Describes a range file: a compressed table of at least one row, which a store can take in without rewriting it. Its rows
 * are merge operands, so files may overlap, repeat and be ingested in any order.
 *
 * @param rowBytes the size of the keys and payloads before compression
 * @param checksum the CRC32C of the whole file, which identifies it. Each block also has a checksum
 * @param firstLocator the partition of the first row
 * @param lastLocator the partition of the last row
 */
public record RangeFile(
        long rowCount,
        long rowBytes,
        long fileBytes,
        int checksum,
        long firstLocator,
        long lastLocator,
        long maxTimestamp,
        long maxPosition) {}
