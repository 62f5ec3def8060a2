package io.causalkv.protocol.message;

import io.causalkv.core.map.LocatorRanges;
import io.netty.buffer.ByteBuf;

/**
 * What a replica still has after its disk was taken for an old copy, even if it has {@link MissingRows} there since: every write
 * to {@code ranges} with a timestamp up to {@code purgeHorizon}, unless a newer write or a purged delete has superseded it.
 * Only checkpoints have this record.
 */
public record IntactRanges(int shardId, LocatorRanges ranges, long purgeHorizon) implements LogRecord {

    public static IntactRanges createEmpty(int shardId) {
        return new IntactRanges(shardId, LocatorRanges.EMPTY, 0);
    }

    public boolean isEmpty() {
        return ranges.isEmpty() || purgeHorizon == 0;
    }

    public IntactRanges subtractRanges(LocatorRanges damagedRanges) {
        return new IntactRanges(shardId, ranges.subtractRanges(damagedRanges), purgeHorizon);
    }

    public static void writeRanges(ByteBuf output, IntactRanges intact) {
        LocatorRanges.writeRanges(output.writeInt(intact.shardId), intact.ranges);
        output.writeLong(intact.purgeHorizon);
    }

    public static IntactRanges readRanges(ByteBuf input) {
        return new IntactRanges(input.readInt(), LocatorRanges.readRanges(input), input.readLong());
    }
}
