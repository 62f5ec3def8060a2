package io.causalkv.protocol.message;

import io.causalkv.core.context.Dot;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What the source of a range transfer will send. A later offer withdraws the ranges that it does not repeat.
 *
 * @param ranges the requested ranges of which it sends every row, in key order
 * @param lackedRanges the requested ranges that it lacks itself
 * @param pendingRanges those of {@code lackedRanges} that a peer may still supply to it
 * @param unsettledDots its writes in {@code ranges} that are not rows yet, although the receiver may need them as rows
 * @param sincePosition if above 0, it sends only the rows above this position, and in no order
 * @param purgeHorizon otherwise, a key for which it sends no row has no version up to this timestamp, or has been deleted since
 * @param settledThrough that holds only for the writes up to this position, because an import writes old timestamps
 */
public record RangeOffer(
        LocatorRanges ranges,
        LocatorRanges lackedRanges,
        LocatorRanges pendingRanges,
        List<Dot> unsettledDots,
        long sincePosition,
        long purgeHorizon,
        long settledThrough) {
    public static final RangeOffer NOTHING =
            new RangeOffer(LocatorRanges.EMPTY, LocatorRanges.EMPTY, LocatorRanges.EMPTY, List.of(), 0, 0, 0);

    static void writeOffer(ByteBuf output, RangeOffer offer) {
        LocatorRanges.writeRanges(output, offer.ranges);
        LocatorRanges.writeRanges(output, offer.lackedRanges);
        LocatorRanges.writeRanges(output, offer.pendingRanges);
        Fields.writeList(output, offer.unsettledDots, ContextCodec::writeDot);
        output.writeLong(offer.sincePosition).writeLong(offer.purgeHorizon).writeLong(offer.settledThrough);
    }

    static RangeOffer readOffer(ByteBuf input) {
        return new RangeOffer(
                LocatorRanges.readRanges(input),
                LocatorRanges.readRanges(input),
                LocatorRanges.readRanges(input),
                Fields.readList(input, ContextCodec::readDot),
                input.readLong(),
                input.readLong(),
                input.readLong());
    }
}
