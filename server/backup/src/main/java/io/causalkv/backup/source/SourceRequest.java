package io.causalkv.backup.source;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Locale;

/**
 * The payload of the command {@code backup}: a call of a method of {@link io.causalkv.protocol.backup.BackupSource}.
 *
 * @param backupId random; names the backup that opened the source
 * @param argument the map epoch for OPEN, and the cut's position for START_FINAL_PASS and FINISH_CUT
 * @param shardIds for OPEN
 */
record SourceRequest(Operation operation, long backupId, long argument, List<Integer> shardIds) {
    static final String COMMAND = "backup";

    private static final int FORMAT_VERSION = 1;

    /** The result of READ_ITEMS is a list of items. That of any other is a long, which is 1 for true. */
    enum Operation {
        OPEN,
        RENEW_LEASE,
        START_PASS,
        READ_ITEMS,
        HOLD_SETTLING,
        START_FINAL_PASS,
        FINISH_CUT,
        CLOSE
    }

    byte[] toBytes() {
        ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION).writeByte(operation.ordinal());
        output.writeLong(backupId).writeLong(argument);
        Fields.writeList(output, shardIds, (buffer, shardId) -> Fields.writeVarLong(buffer, shardId));
        return ByteBufUtil.getBytes(output);
    }

    static SourceRequest fromBytes(byte[] bytes) {
        return Fields.decodeFully(Unpooled.wrappedBuffer(bytes), input -> {
            int formatVersion = input.readByte();
            if (formatVersion != FORMAT_VERSION) {
                throw Fields.createMalformed(String.format(
                        Locale.ROOT,
                        "the backup request has format version %d; this node reads version %d",
                        formatVersion,
                        FORMAT_VERSION));
            }
            return new SourceRequest(
                    Fields.readEnum(input, List.of(Operation.values())),
                    input.readLong(),
                    input.readLong(),
                    Fields.readList(input, Fields::readVarInt));
        });
    }
}
