package io.causalkv.core.wire;

import io.causalkv.core.Limits;
import io.netty.buffer.ByteBuf;

/** The fields of each {@link Request.ShardRead} and of its reply. */
final class ShardReadCodec {
    private ShardReadCodec() {}

    static void writeListing(ByteBuf output, Request.ListPartitions request) {
        Fields.writeKey(output, request.key());
        Fields.writeKey(output, request.start());
        Fields.writeVarLong(output, request.lastLocator());
        Fields.writeVarLong(output, request.limit());
        ContextCodec.writeContext(output, request.context());
        output.writeBoolean(request.lastResort());
    }

    static Request readListing(ByteBuf input, long id) {
        return new Request.ListPartitions(
                id,
                Fields.readKey(input),
                Fields.readKey(input),
                Fields.readVarLong(input),
                readLimit(input),
                ContextCodec.readClientContext(input),
                input.readBoolean());
    }

    static void writePartitions(ByteBuf output, Reply.Partitions reply) {
        ContextCodec.writeContext(output, reply.context());
        PartitionSlice.writeSlice(output, reply.slice());
    }

    static Reply readPartitions(ByteBuf input, long id) {
        return new Reply.Partitions(id, ContextCodec.readContext(input), PartitionSlice.readSlice(input), 0);
    }

    private static int readLimit(ByteBuf input) {
        int limit = Fields.readVarInt(input, Limits.MAX_SCAN_ITEMS);
        if (limit == 0) {
            throw Fields.createMalformed("limit=0 is below 1");
        }
        return limit;
    }
}
