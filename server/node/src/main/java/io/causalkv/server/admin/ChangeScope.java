package io.causalkv.server.admin;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;

/**
 * Identifies a {@link ChangeTable}. Replicas with equal scopes and equal contents have equal digests.
 *
 * @param sinceTimestamp the table has the keys whose newest version is above it
 * @param epoch that of the map which assigns the keys to shards
 * @param hashBitCount see {@link DigestRange}
 */
public record ChangeScope(long sinceTimestamp, int epoch, int hashBitCount) {
    ByteBuf writeScope(ByteBuf output) {
        return output.writeLong(sinceTimestamp).writeInt(epoch).writeByte(hashBitCount);
    }

    static ChangeScope readScope(ByteBuf input) {
        return new ChangeScope(
                input.readLong(), input.readInt(), Fields.readVarInt(input, DigestRange.MAX_HASH_BIT_COUNT));
    }
}
