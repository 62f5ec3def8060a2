package io.causalkv.core.wire;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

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
                readLimit(input, Limits.MAX_SCAN_ITEMS),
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

    static void writeFeedRead(ByteBuf output, Request.ReadChanges request) {
        Fields.writeKey(output, request.key());
        Fields.writeVarLong(output, request.epoch());
        writeNullableCursor(output, request.cursor());
        Fields.writeVarLong(output, request.limit());
        Fields.writeVarLong(output, request.maxBytes());
        ContextCodec.writeContext(output, request.context());
        output.writeBoolean(request.lastResort());
    }

    static Request readFeedRead(ByteBuf input, long id) {
        return new Request.ReadChanges(
                id,
                Fields.readKey(input),
                Fields.readVarInt(input),
                readNullableCursor(input),
                readLimit(input, Limits.MAX_SCAN_ITEMS),
                readLimit(input, Request.ReadChanges.MAX_PAGE_BYTES),
                ContextCodec.readClientContext(input),
                input.readBoolean());
    }

    static void writeChanges(ByteBuf output, Reply.Changes reply) {
        ContextCodec.writeContext(output, reply.context());
        Fields.writeList(output, reply.changes(), ShardReadCodec::writeChange);
        writeNullableCursor(output, reply.cursor());
        output.writeBoolean(reply.isCaughtUp());
    }

    static Reply readChanges(ByteBuf input, long id) {
        return new Reply.Changes(
                id,
                ContextCodec.readContext(input),
                Fields.readList(input, ShardReadCodec::readChange),
                readNullableCursor(input),
                input.readBoolean(),
                0);
    }

    private static void writeChange(ByteBuf output, Reply.Change change) {
        Fields.writeKey(output, change.key());
        Version version = change.version();
        output.writeBoolean(version != null);
        if (version != null) {
            Fields.writeExpiry(output, change.expiry());
            Fields.writeVersion(output, version);
            Fields.writeNullableBytes(output, change.value());
        }
    }

    private static Reply.Change readChange(ByteBuf input) {
        Key key = Fields.readKey(input);
        if (!input.readBoolean()) {
            return new Reply.Change(key, null, null, Versioned.NO_EXPIRY);
        }
        long expiry = Fields.readExpiry(input);
        return new Reply.Change(key, Fields.readVersion(input), Fields.readNullableBytes(input), expiry);
    }

    private static void writeNullableCursor(ByteBuf output, @Nullable ShardCursor cursor) {
        output.writeBoolean(cursor != null);
        if (cursor != null) {
            ShardCursor.writeCursor(output, cursor);
        }
    }

    private static @Nullable ShardCursor readNullableCursor(ByteBuf input) {
        return input.readBoolean() ? ShardCursor.readCursor(input) : null;
    }

    private static int readLimit(ByteBuf input, int maxValue) {
        int limit = Fields.readVarInt(input, maxValue);
        if (limit == 0) {
            throw Fields.createMalformed("limit=0 is below 1");
        }
        return limit;
    }
}
