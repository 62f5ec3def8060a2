package io.causalkv.server.admin;

import io.causalkv.core.Locator;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a shard that have one keyspace, one home, and the same leading bits of the partition hash.
 *
 * @param firstLocator the lowest locator with those bits
 */
public record DigestRange(int shardId, long firstLocator, int hashBitCount) {
    public static final int MAX_HASH_BIT_COUNT = Integer.numberOfTrailingZeros(Locator.PARTITION_HASH_COUNT);

    public static DigestRange ofLocator(int shardId, long locator, int hashBitCount) {
        return new DigestRange(shardId, locator & -countLocators(hashBitCount), hashBitCount);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DigestRange range
                && shardId == range.shardId
                && firstLocator == range.firstLocator
                && hashBitCount == range.hashBitCount;
    }

    /** The low bits of {@code firstLocator} are zero, so the generated hash code would put most ranges into a few buckets. */
    @Override
    public int hashCode() {
        return Long.hashCode(((firstLocator + shardId) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }

    long getLastLocator() {
        return firstLocator + countLocators(hashBitCount) - 1;
    }

    static void writeRange(ByteBuf output, DigestRange range) {
        Fields.writeVarLong(output, range.shardId);
        output.writeLong(range.firstLocator).writeByte(range.hashBitCount);
    }

    static DigestRange readRange(ByteBuf input) {
        return ofLocator(Fields.readVarInt(input), input.readLong(), Fields.readVarInt(input, MAX_HASH_BIT_COUNT));
    }

    static byte[] encodeDigests(List<Map.Entry<DigestRange, Long>> digests) {
        return Fields.encodeToBytes(output -> Fields.writeList(output, digests, (buffer, digest) -> {
            writeRange(buffer, digest.getKey());
            buffer.writeLong(digest.getValue());
        }));
    }

    static Map<DigestRange, Long> decodeDigests(byte[] bytes) {
        return Fields.decodeFromBytes(
                        bytes,
                        buffer -> Fields.readList(buffer, input -> Map.entry(readRange(input), input.readLong())))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static long countLocators(int hashBitCount) {
        return 1L << (Integer.SIZE - hashBitCount);
    }
}
