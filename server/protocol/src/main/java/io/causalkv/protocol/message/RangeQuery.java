package io.causalkv.protocol.message;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The form in which a {@link PeerMessage.RangeRequest} asks for its rows. Any but {@link #ROWS} needs feature level 5.
 *
 * @param slot distinguishes the concurrent transfers of one shard. A request replaces the transfer of its slot
 * @param groupDigests in the form {@link Form#ROWS}, the digests of the groups of rows that the requester has
 */
public record RangeQuery(Form form, int slot, List<Long> groupDigests) {
    public static final RangeQuery ROWS = new RangeQuery(Form.ROWS, 0, List.of());
    public static final int SLOT_COUNT = 16;

    /** The contents of the chunks. */
    public enum Form {
        ROWS,
        /** The pieces into which the requester should split the ranges, or the rows if the source has few. */
        PIECES,
        /** The bytes of one range file. */
        FILE
    }

    static void writeQuery(ByteBuf output, RangeQuery query) {
        output.writeByte(query.form.ordinal());
        Fields.writeVarLong(output, query.slot);
        Fields.writeList(output, query.groupDigests, ByteBuf::writeLong);
    }

    static RangeQuery readQuery(ByteBuf input) {
        return new RangeQuery(
                Fields.readEnum(input, List.of(Form.values())),
                Fields.readVarInt(input, SLOT_COUNT - 1),
                Fields.readList(input, ByteBuf::readLong));
    }
}
