package io.causalkv.protocol.message;

import static io.causalkv.core.wire.ContextCodec.readNodeSet;
import static io.causalkv.core.wire.ContextCodec.writeNodeSet;
import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.writeList;

import io.netty.buffer.ByteBuf;
import java.util.List;

/** The encodings of {@link StreamGap} and {@link GapTable}. */
final class GapFields {
    private GapFields() {}

    static void writeGap(ByteBuf output, StreamGap gap) {
        output.writeLong(gap.start())
                .writeLong(gap.held())
                .writeLong(gap.maxLimit())
                .writeLong(gap.end());
        writeNodeSet(output, gap.unansweredIds());
        writeNodeSet(output, gap.sourceIds());
        writeNodeSet(output, gap.witnessIds());
    }

    static StreamGap readGap(ByteBuf input) {
        return new StreamGap(
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                readNodeSet(input),
                readNodeSet(input),
                readNodeSet(input));
    }

    static void writeTable(ByteBuf output, List<GapTable.OriginGaps> table) {
        writeList(output, table, GapFields::writeOriginGaps);
    }

    static List<GapTable.OriginGaps> readTable(ByteBuf input) {
        return readList(input, GapFields::readOriginGaps);
    }

    private static void writeOriginGaps(ByteBuf output, GapTable.OriginGaps gaps) {
        output.writeShort(gaps.origin()).writeLong(gaps.closedThrough());
        writeList(
                output,
                gaps.openRanges(),
                (buffer, range) -> buffer.writeInt(range.shardId())
                        .writeLong(range.start())
                        .writeLong(range.maxLimit())
                        .writeLong(range.end())
                        .writeBoolean(range.rolledBack()));
    }

    private static GapTable.OriginGaps readOriginGaps(ByteBuf input) {
        return new GapTable.OriginGaps(
                input.readUnsignedShort(),
                input.readLong(),
                readList(
                        input,
                        buffer -> new GapTable.Range(
                                buffer.readInt(),
                                buffer.readLong(),
                                buffer.readLong(),
                                buffer.readLong(),
                                buffer.readBoolean())));
    }
}
