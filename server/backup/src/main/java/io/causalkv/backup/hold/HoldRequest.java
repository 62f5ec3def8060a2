package io.causalkv.backup.hold;

import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.message.PurgeHold;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * The payload of the command {@code purge-holds}. Its result is a {@link HoldReport}.
 *
 * @param user the sender's name
 * @param onlyIfAbsent whether a hold whose name is in use adds only the digests that the node lacks, instead of being merged
 * @param holds the holds to log before the report is made
 */
record HoldRequest(String user, boolean onlyIfAbsent, List<PurgeHold> holds) {
    static final String COMMAND = "purge-holds";

    byte[] toBytes() {
        ByteBuf output = Unpooled.buffer();
        Fields.writeString(output, user);
        Fields.writeList(output.writeBoolean(onlyIfAbsent), holds, PurgeHold::writeHold);
        return ByteBufUtil.getBytes(output);
    }

    static HoldRequest fromBytes(byte[] bytes) {
        return Fields.decodeFully(
                Unpooled.wrappedBuffer(bytes),
                input -> new HoldRequest(
                        Fields.readString(input), input.readBoolean(), Fields.readList(input, PurgeHold::readHold)));
    }
}
