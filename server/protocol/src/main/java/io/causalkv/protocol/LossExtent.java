package io.causalkv.protocol;

import io.causalkv.core.map.LocatorRanges;
import io.netty.buffer.ByteBuf;

/**
 * What a shard may have lost.
 *
 * @param endPosition any key may have lost writes above {@code purgeHorizon} and up to this position; 0 if none has
 * @param lostRanges the keys that are damaged on every replica, which may have lost writes of any age
 */
public record LossExtent(int shardId, long endPosition, LocatorRanges lostRanges, long purgeHorizon) {

    public static void writeExtent(ByteBuf output, LossExtent extent) {
        LocatorRanges.writeRanges(output.writeInt(extent.shardId).writeLong(extent.endPosition), extent.lostRanges);
        output.writeLong(extent.purgeHorizon);
    }

    public static LossExtent readExtent(ByteBuf input) {
        return new LossExtent(input.readInt(), input.readLong(), LocatorRanges.readRanges(input), input.readLong());
    }
}
