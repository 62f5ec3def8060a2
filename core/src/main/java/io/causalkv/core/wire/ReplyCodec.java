package io.causalkv.core.wire;

import static io.causalkv.core.wire.ContextCodec.readContext;
import static io.causalkv.core.wire.ContextCodec.readNodeSet;
import static io.causalkv.core.wire.ContextCodec.writeContext;
import static io.causalkv.core.wire.ContextCodec.writeNodeSet;
import static io.causalkv.core.wire.Fields.createMalformed;
import static io.causalkv.core.wire.Fields.readBytes;
import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.readNullableBytes;
import static io.causalkv.core.wire.Fields.readString;
import static io.causalkv.core.wire.Fields.readVarLong;
import static io.causalkv.core.wire.Fields.readVersion;
import static io.causalkv.core.wire.Fields.writeBytes;
import static io.causalkv.core.wire.Fields.writeList;
import static io.causalkv.core.wire.Fields.writeNullableBytes;
import static io.causalkv.core.wire.Fields.writeString;
import static io.causalkv.core.wire.Fields.writeVarLong;
import static io.causalkv.core.wire.Fields.writeVersion;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.CappedValidity;
import io.causalkv.core.context.Context;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a {@link Reply}: a type byte, the id and the fields. On a connection, a 4-byte length precedes it.
 */
public final class ReplyCodec {
    private static final int NODE_STATE = 1;
    private static final int CURRENT_MAP = 2;
    private static final int VALUE = 3;
    private static final int PAGE = 4;
    private static final int DONE = 5;
    private static final int ADMIN_RESULT = 6;
    private static final int FAILURE = 7;
    private static final int MAP_CHUNKS = 8;
    private static final int SNAPSHOT_PAGE = 10;
    private static final int TRANSACTED = 170;
    private static final int PARTITIONS = 230;
    private static final int CHANGES = 231;

    /** The id is followed by {@link Reply#lossMicros} and the whole reply, so that other replies need no field for it. */
    private static final int AFTER_LOSS = 105;

    private static final int INHERITED_FLAG = 1;
    private static final int CAPPED_VALIDITY_FLAG = 2;

    /** Clients of release 0.4.0 ignore it. */
    private static final int HASH_EXPIRY_FLAG = 4;

    private static final int CAN_WAIT_FLAG = 1;
    private static final int REFUSES_LAST_RESORT_FLAG = 2;

    private ReplyCodec() {}

    public static void writeReply(ByteBuf output, Reply reply) {
        writeReply(output, reply, WireVersion.LATEST);
    }

    /** Writes only what a client of {@code wireVersion} decodes. */
    public static void writeReply(ByteBuf output, Reply reply, WireVersion wireVersion) {
        if (reply.lossMicros() != 0 && wireVersion != WireVersion.V2) {
            writeHeader(output, AFTER_LOSS, reply).writeLong(reply.lossMicros());
        }
        if (reply instanceof Reply.Value value) {
            writeContext(writeHeader(output, VALUE, reply), value.context());
            Version version = value.version();
            output.writeBoolean(version != null);
            if (version != null) {
                writeVersionFields(output, version, value.expiry(), wireVersion);
            }
            writeNullableBytes(output, value.value());
            writeVarLong(output, value.validUntil());
            writeValueExtensions(output, value);
        } else if (reply instanceof Reply.Done done) {
            writeContext(writeHeader(output, DONE, reply), done.context());
        } else if (reply instanceof Reply.Page page) {
            writePage(writeHeader(output, PAGE, reply), page, wireVersion);
        } else if (reply instanceof Reply.SnapshotPage snapshot) {
            writePage(
                    writeHeader(output, SNAPSHOT_PAGE, reply).writeLong(snapshot.snapshotId()),
                    snapshot.page(),
                    wireVersion);
        } else if (reply instanceof Reply.Transacted transacted) {
            writeContext(writeHeader(output, TRANSACTED, reply), transacted.context());
            OutcomeCodec.writeOutcome(output, transacted.outcome());
        } else if (reply instanceof Reply.Partitions partitions) {
            ShardReadCodec.writePartitions(writeHeader(output, PARTITIONS, reply), partitions);
        } else if (reply instanceof Reply.Changes changes) {
            ShardReadCodec.writeChanges(writeHeader(output, CHANGES, reply), changes);
        } else if (reply instanceof Reply.Failure failure) {
            ErrorCode code = wireVersion.toKnownCode(failure.code());
            writeString(writeHeader(output, FAILURE, reply).writeByte(code.getNumber()), failure.message());
            int flags = (failure.canWait() ? CAN_WAIT_FLAG : 0)
                    | (failure.refusesLastResort() ? REFUSES_LAST_RESORT_FLAG : 0);
            if (flags != 0) {
                output.writeByte(flags);
            }
        } else if (reply instanceof Reply.NodeState state) {
            writeHeader(output, NODE_STATE, reply)
                    .writeInt(state.nodeId())
                    .writeInt(state.clusterId())
                    .writeInt(state.epoch())
                    .writeLong(state.timeMicros())
                    .writeBoolean(state.available());
            writeNodeSet(output, state.liveNodes());
            writeTrailingFlag(output, state.siteIndependent());
        } else if (reply instanceof Reply.MapChunks chunks) {
            writeList(writeHeader(output, MAP_CHUNKS, reply), chunks.chunkHashes(), ByteBuf::writeLong);
            writeList(output, chunks.missingChunks(), Fields::writeBytes);
        } else if (reply instanceof Reply.CurrentMap current) {
            ClusterMapCodec.writeMap(writeHeader(output, CURRENT_MAP, reply), current.map());
        } else {
            writeBytes(writeHeader(output, ADMIN_RESULT, reply), ((Reply.AdminResult) reply).payload());
        }
    }

    /** Reads one reply; use with {@link Fields#decodeFully}. */
    public static Reply readReply(ByteBuf input) {
        int type = input.readUnsignedByte();
        if (type != AFTER_LOSS) {
            return readBody(input, type);
        }
        long lossMicros = input.skipBytes(Long.BYTES).readLong();
        return readBody(input, input.readUnsignedByte()).withLossMicros(lossMicros);
    }

    private static Reply readBody(ByteBuf input, int type) {
        long id = input.readLong();
        return switch (type) {
            case VALUE -> readValue(input, id);
            case DONE -> new Reply.Done(id, readContext(input));
            case PAGE -> readPage(input, id);
            case SNAPSHOT_PAGE -> new Reply.SnapshotPage(input.readLong(), readPage(input, id));
            case TRANSACTED -> new Reply.Transacted(id, readContext(input), OutcomeCodec.readOutcome(input));
            case PARTITIONS -> ShardReadCodec.readPartitions(input, id);
            case CHANGES -> ShardReadCodec.readChanges(input, id);
            case FAILURE -> readFailure(input, id);
            case NODE_STATE ->
                new Reply.NodeState(
                        id,
                        input.readInt(),
                        input.readInt(),
                        input.readInt(),
                        input.readLong(),
                        input.readBoolean(),
                        readNodeSet(input),
                        readTrailingFlag(input));
            case MAP_CHUNKS ->
                new Reply.MapChunks(id, readList(input, ByteBuf::readLong), readList(input, Fields::readBytes));
            case CURRENT_MAP -> new Reply.CurrentMap(id, ClusterMapCodec.readMap(input));
            case ADMIN_RESULT -> new Reply.AdminResult(id, readBytes(input));
            default -> throw createMalformed("unknown reply type " + type);
        };
    }

    /** A method of its own, so that the first failure does not deoptimize the caller. */
    private static Reply readFailure(ByteBuf input, long id) {
        ErrorCode code = ErrorCode.fromNumber(input.readUnsignedByte());
        String message = readString(input);
        int flags = input.isReadable() ? input.readByte() : 0;
        return new Reply.Failure(
                id, code, message, (flags & CAN_WAIT_FLAG) != 0, (flags & REFUSES_LAST_RESORT_FLAG) != 0);
    }

    private static void writeTrailingFlag(ByteBuf output, boolean flag) {
        if (flag) {
            output.writeBoolean(true);
        }
    }

    private static boolean readTrailingFlag(ByteBuf input) {
        return input.isReadable() && input.readBoolean();
    }

    private static ByteBuf writeHeader(ByteBuf output, int type, Reply reply) {
        return output.writeByte(type).writeLong(reply.id());
    }

    /** Writes nothing if no flag is set, and otherwise a byte of flags and the fields that are present. */
    private static void writeValueExtensions(ByteBuf output, Reply.Value value) {
        Context inherited = value.inherited();
        CappedValidity capped = value.cappedValidity();
        int flags = (inherited == null ? 0 : INHERITED_FLAG)
                | (capped == null ? 0 : CAPPED_VALIDITY_FLAG)
                | (value.hasHashExpiry() ? HASH_EXPIRY_FLAG : 0);
        if (flags != 0) {
            output.writeByte(flags);
            writeInherited(output, inherited);
        }
        if (capped != null) {
            writeVarLong(output, capped.gapEnd());
            writeContext(output, capped.limits());
        }
    }

    private static Reply.Value readValue(ByteBuf input, long id) {
        Context context = readContext(input);
        boolean hasVersion = input.readBoolean();
        long expiry = hasVersion ? Fields.readExpiry(input) : Versioned.NO_EXPIRY;
        Version version = hasVersion ? readVersion(input) : null;
        byte[] value = readNullableBytes(input);
        long validUntil = readVarLong(input);
        int flags = input.isReadable() ? input.readUnsignedByte() : 0;
        return new Reply.Value(
                id,
                context,
                version,
                value,
                validUntil,
                (flags & INHERITED_FLAG) == 0 ? null : readContext(input),
                (flags & CAPPED_VALIDITY_FLAG) == 0 ? null : new CappedValidity(readVarLong(input), readContext(input)),
                expiry,
                0,
                (flags & HASH_EXPIRY_FLAG) != 0);
    }

    /** The field is last and has no marker. */
    private static void writeInherited(ByteBuf output, @Nullable Context inherited) {
        if (inherited != null) {
            writeContext(output, inherited);
        }
    }

    private static @Nullable Context readInherited(ByteBuf input) {
        return input.isReadable() ? readContext(input) : null;
    }

    private static void writePage(ByteBuf output, Reply.Page page, WireVersion wireVersion) {
        writeContext(output, page.context());
        writeList(output, page.items(), (buffer, item) -> writeItem(buffer, item, wireVersion));
        writeNullableBytes(output, page.nextSortKey());
        writeInherited(output, page.inherited());
    }

    private static Reply.Page readPage(ByteBuf input, long id) {
        return new Reply.Page(
                id,
                readContext(input),
                readList(input, ReplyCodec::readItem),
                readNullableBytes(input),
                readInherited(input));
    }

    private static void writeVersionFields(ByteBuf output, Version version, long expiry, WireVersion wireVersion) {
        if (wireVersion == WireVersion.V2) {
            writeVersion(output, new Version(version.timestamp(), version.id()));
        } else {
            Fields.writeExpiry(output, expiry);
            writeVersion(output, version);
        }
    }

    private static void writeItem(ByteBuf output, Reply.Item item, WireVersion wireVersion) {
        writeBytes(output, item.sortKey());
        writeVersionFields(output, item.version(), item.expiry(), wireVersion);
        writeBytes(output, item.value());
    }

    private static Reply.Item readItem(ByteBuf input) {
        byte[] sortKey = readBytes(input);
        long expiry = Fields.readExpiry(input);
        return new Reply.Item(sortKey, readVersion(input), readBytes(input), expiry);
    }
}
