package io.causalkv.protocol.message;

import io.causalkv.core.Key;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.RangePiece;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a chunk has besides rows if it answers a {@link RangeQuery} of feature level 5.
 *
 * @param equalGroups in key order, the groups of rows that the chunk omits because the requester has them
 * @param fileBytes the next bytes of the range file
 */
@SuppressWarnings("ArrayRecordComponent")
public record RangeData(List<RangePiece> pieces, List<EqualGroup> equalGroups, byte[] fileBytes) {
    public static final RangeData NONE = new RangeData(List.of(), List.of(), new byte[0]);

    /** The source's rows after the preceding row or group of the transfer, through {@code lastKey}. */
    public record EqualGroup(Key lastKey, long digest) {}

    public boolean isEmpty() {
        return pieces.isEmpty() && equalGroups.isEmpty() && fileBytes.length == 0;
    }

    /** Returns the approximate encoded size. */
    public long getByteCount() {
        long byteCount = fileBytes.length + 2L * Long.BYTES * pieces.size();
        for (EqualGroup group : equalGroups) {
            byteCount += group.lastKey().getEncoded().length + Long.BYTES;
        }
        return byteCount;
    }

    static void writeData(ByteBuf output, RangeData data) {
        Fields.writeList(
                output,
                data.pieces,
                (target, piece) -> target.writeLong(piece.endLocator()).writeLong(piece.byteCount()));
        Fields.writeList(output, data.equalGroups, (target, group) -> {
            Fields.writeKey(target, group.lastKey());
            target.writeLong(group.digest());
        });
        Fields.writeBytes(output, data.fileBytes);
    }

    static RangeData readData(ByteBuf input) {
        return new RangeData(
                Fields.readList(input, source -> new RangePiece(source.readLong(), source.readLong())),
                Fields.readList(input, source -> new EqualGroup(Fields.readKey(source), source.readLong())),
                Fields.readBytes(input));
    }
}
