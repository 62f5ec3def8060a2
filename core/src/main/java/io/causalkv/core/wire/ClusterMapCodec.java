package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.decodeFully;
import static io.causalkv.core.wire.Fields.readEnum;
import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.readNodeId;
import static io.causalkv.core.wire.Fields.readString;
import static io.causalkv.core.wire.Fields.readVarInt;
import static io.causalkv.core.wire.Fields.readVarLong;
import static io.causalkv.core.wire.Fields.writeList;
import static io.causalkv.core.wire.Fields.writeString;
import static io.causalkv.core.wire.Fields.writeVarLong;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * The encoding of a {@link ClusterMap}, on the wire and on disk. Format version 2 is version 1 followed by {@link
 * MapSection sections}. A map that needs no section is written as version 1.
 */
public final class ClusterMapCodec {
    private static final int BASE_FORMAT_VERSION = 1;
    private static final int SECTIONS_FORMAT_VERSION = 2;
    private static final int END_TAG = 0;
    private static final List<Member.Role> ROLES = List.of(Member.Role.values());

    private ClusterMapCodec() {}

    public static byte[] toBytes(ClusterMap map) {
        ByteBuf output = Unpooled.buffer();
        writeMap(output, map);
        return ByteBufUtil.getBytes(output);
    }

    public static ClusterMap fromBytes(byte[] bytes) {
        return decodeFully(Unpooled.wrappedBuffer(bytes), ClusterMapCodec::readMap);
    }

    public static void writeMap(ByteBuf output, ClusterMap map) {
        int formatIndex = output.writerIndex();
        writeBase(output, map);
        int baseEndIndex = output.writerIndex();
        for (MapSection section : MapSection.values()) {
            ByteBuf fields = Unpooled.buffer();
            section.writeFields(fields, map);
            if (fields.isReadable()) {
                writeVarLong(output, section.getTag());
                Fields.writeBytes(output, ByteBufUtil.getBytes(fields));
            }
        }
        if (output.writerIndex() > baseEndIndex) {
            output.writeByte(END_TAG).setByte(formatIndex, SECTIONS_FORMAT_VERSION);
        }
    }

    private static void writeBase(ByteBuf output, ClusterMap map) {
        output.writeByte(BASE_FORMAT_VERSION).writeInt(map.getClusterId()).writeInt(map.getEpoch());
        writeList(output, map.getSites(), ClusterMapCodec::writeSite);
        writeList(output, map.getNodes(), ClusterMapCodec::writeNode);
        writeList(output, map.getKeyspaces(), ClusterMapCodec::writeKeyspace);
        writeList(output, map.getShards(), ClusterMapCodec::writeShard);
        writeList(output, map.getRings(), ClusterMapCodec::writeRing);
    }

    public static ClusterMap readMap(ByteBuf input) {
        int formatVersion = input.readUnsignedByte();
        if (formatVersion != BASE_FORMAT_VERSION && formatVersion != SECTIONS_FORMAT_VERSION) {
            throw new InvalidInputException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "cluster map has format version " + formatVersion + "; expected " + BASE_FORMAT_VERSION + " or "
                            + SECTIONS_FORMAT_VERSION);
        }
        var map = new ClusterMap(
                        input.readInt(),
                        input.readInt(),
                        readList(input, ClusterMapCodec::readSite),
                        readList(input, ClusterMapCodec::readNode),
                        readList(input, ClusterMapCodec::readKeyspace),
                        readList(input, ClusterMapCodec::readShard),
                        readList(input, ClusterMapCodec::readRing))
                .withProperties(ClusterProperties.DEFAULT);
        return raiseToSupportedLevel(formatVersion == BASE_FORMAT_VERSION ? map : readSections(input, map));
    }

    /** Every node that can connect to this release understands its lowest level, whichever level the map states. */
    private static ClusterMap raiseToSupportedLevel(ClusterMap map) {
        int featureLevel = Math.max(map.getProperties().featureLevel(), FeatureLevels.SUPPORTED.min());
        return map.withProperties(map.getProperties().withFeatureLevel(featureLevel));
    }

    private static ClusterMap readSections(ByteBuf input, ClusterMap base) {
        ClusterMap map = base;
        for (int tag = readVarInt(input); tag != END_TAG; tag = readVarInt(input)) {
            ByteBuf fields = input.readSlice(Fields.readCount(input));
            for (MapSection section : MapSection.values()) {
                if (section.getTag() == tag) {
                    map = section.readFields(fields, map);
                }
            }
        }
        return map;
    }

    private static void writeSite(ByteBuf output, Site site) {
        writeVarLong(output, site.id());
        writeString(output, site.name());
        writeString(output, site.region());
        writeList(output, site.failureGroups(), Fields::writeString);
        writeList(output, site.roundTripMicros(), ByteBuf::writeInt);
    }

    private static Site readSite(ByteBuf input) {
        return new Site(
                readVarInt(input),
                readString(input),
                readString(input),
                readList(input, Fields::readString),
                readList(input, ByteBuf::readInt));
    }

    private static void writeNode(ByteBuf output, Node node) {
        writeVarLong(output, node.id());
        writeVarLong(output, node.siteId());
        writeVarLong(output, node.index());
        writeString(output, node.host());
        output.writeShort(node.port())
                .writeShort(node.respPort())
                .writeShort(node.httpPort())
                .writeShort(node.controlPort());
    }

    private static Node readNode(ByteBuf input) {
        return new Node(
                readNodeId(input),
                readVarInt(input),
                readVarInt(input),
                readString(input),
                input.readUnsignedShort(),
                input.readUnsignedShort(),
                input.readUnsignedShort(),
                input.readUnsignedShort());
    }

    private static void writeKeyspace(ByteBuf output, Keyspace keyspace) {
        writeString(output, keyspace.name());
        writeVarLong(output, keyspace.replicaCount());
        writeList(output, keyspace.regions(), Fields::writeString);
    }

    private static Keyspace readKeyspace(ByteBuf input) {
        return new Keyspace(readString(input), readVarInt(input), readList(input, Fields::readString));
    }

    public static void writeShard(ByteBuf output, Shard shard) {
        writeVarLong(output, shard.id());
        writeVarLong(output, shard.parentId() + 1L);
        writeVarLong(output, shard.rangeEpoch());
        writeList(output, shard.members(), ClusterMapCodec::writeMember);
    }

    public static Shard readShard(ByteBuf input) {
        return new Shard(
                readVarInt(input),
                readVarInt(input) - 1,
                readVarInt(input),
                readList(input, ClusterMapCodec::readMember));
    }

    private static void writeMember(ByteBuf output, Member member) {
        writeVarLong(output, member.nodeId());
        writeVarLong(output, member.role().ordinal());
        writeVarLong(output, member.joinEpoch());
        writeVarLong(output, member.startPosition());
    }

    private static Member readMember(ByteBuf input) {
        return new Member(readNodeId(input), readEnum(input, ROLES), readVarInt(input), readVarLong(input));
    }

    private static void writeRing(ByteBuf output, Ring ring) {
        output.writeShort(ring.keyspaceTag()).writeShort(ring.homeTag());
        writeList(
                output,
                ring.slices(),
                (buffer, slice) -> writeVarLong(buffer.writeInt(slice.startHash()), slice.shardId()));
    }

    private static Ring readRing(ByteBuf input) {
        return new Ring(
                input.readUnsignedShort(),
                input.readUnsignedShort(),
                readList(input, buffer -> new Ring.Slice(buffer.readInt(), readVarInt(buffer))));
    }
}
