package io.causalkv.server.peer;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.host.Lane;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The first frame of a connection from a node. Its first byte is not the type of any client request. It also carries the
 * sender's {@link FeatureLevels}, and a later release may append fields.
 *
 * @param incarnation a random number that identifies this start of the sender
 * @param epoch the epoch of the sender's map, which gave {@code host} and {@code port}
 * @param host the sender's own address, for a receiver whose map is older
 */
public record PeerHello(
        int clusterId,
        int senderId,
        int receiverId,
        long incarnation,
        Lane lane,
        int epoch,
        String host,
        int port,
        SafetyBounds bounds) {
    public static final int TYPE = 0x80;

    private static final List<Lane> LANES = List.of(Lane.values());

    public static void writeHello(ByteBuf output, PeerHello hello) {
        output.writeByte(TYPE)
                .writeShort(FeatureLevels.SUPPORTED.min())
                .writeShort(FeatureLevels.SUPPORTED.max())
                .writeInt(hello.clusterId)
                .writeShort(hello.senderId)
                .writeShort(hello.receiverId)
                .writeLong(hello.incarnation)
                .writeByte(hello.lane.ordinal())
                .writeInt(hello.epoch);
        Fields.writeString(output, hello.host);
        output.writeShort(hello.port)
                .writeLong(hello.bounds.maxVersionAgeMicros())
                .writeLong(hello.bounds.maxClockAheadMicros());
    }

    public static PeerHello readHello(ByteBuf input) {
        checkFeatureLevels(input.skipBytes(1));
        var hello = new PeerHello(
                input.readInt(),
                input.readUnsignedShort(),
                input.readUnsignedShort(),
                input.readLong(),
                Fields.readEnum(input, LANES),
                input.readInt(),
                Fields.readString(input),
                input.readUnsignedShort(),
                new SafetyBounds(input.readLong(), input.readLong()));
        input.skipBytes(input.readableBytes());
        return hello;
    }

    private static void checkFeatureLevels(ByteBuf input) {
        int minLevel = input.readUnsignedShort();
        // Release 0.1.0 sends one level instead of a range.
        var levels = new FeatureLevels(minLevel, minLevel == 1 ? minLevel : input.readUnsignedShort());
        if (!levels.intersects(FeatureLevels.SUPPORTED)) {
            throw new InvalidInputException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "the connecting node supports " + levels + " and the accepting node " + FeatureLevels.SUPPORTED
                            + ", so their releases cannot run in one cluster; see the upgrade steps in CHANGELOG.md");
        }
    }
}
