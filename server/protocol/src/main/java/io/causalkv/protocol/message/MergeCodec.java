package io.causalkv.protocol.message;

import static io.causalkv.core.wire.ContextCodec.readContext;
import static io.causalkv.core.wire.ContextCodec.writeContext;
import static io.causalkv.core.wire.Fields.createMalformed;
import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.writeList;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.protocol.model.SourceRow;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The payload and the result of the administrative command {@link #COMMAND}. */
public final class MergeCodec {
    public static final String COMMAND = "merge-shard";

    private static final int DESCRIBE = 1;
    private static final int OPEN = 2;
    private static final int READ = 3;
    private static final int FILL = 4;
    private static final int PREPARE = 5;
    private static final int COMMIT = 6;
    private static final int CLOSE = 7;

    private static final int STATE = 1;
    private static final int PAGE = 2;
    private static final int STATUS = 3;

    private MergeCodec() {}

    public static byte[] encodeRequest(MergeRequest request) {
        ByteBuf output = Unpooled.buffer();
        writeList(output, request.shardIds(), (buffer, shardId) -> Fields.writeVarLong(buffer, shardId));
        output.writeLong(request.runId());
        switch (request.operation()) {
            case MergeRequest.Describe _ -> output.writeByte(DESCRIBE);
            case MergeRequest.Open open -> LocatorRanges.writeRanges(output.writeByte(OPEN), open.ranges());
            case MergeRequest.Read _ -> output.writeByte(READ);
            case MergeRequest.Fill fill -> {
                ReplicaFields.writeSettledRows(
                        output.writeByte(FILL), new SettledRows(fill.frontier(), List.of(), fill.rows()));
                GapFields.writeTable(output, fill.gaps());
            }
            case MergeRequest.Prepare prepare -> output.writeByte(PREPARE).writeLong(prepare.timeMicros());
            case MergeRequest.Commit commit -> {
                writeList(
                        output.writeByte(COMMIT).writeLong(commit.timeMicros()),
                        commit.filledParts(),
                        MissingRows::writeMissingRows);
                LocatorRanges.writeRanges(output, commit.lostRanges());
            }
            case MergeRequest.Close _ -> output.writeByte(CLOSE);
        }
        return ByteBufUtil.getBytes(output);
    }

    public static MergeRequest decodeRequest(byte[] payload) {
        return Fields.decodeFully(
                Unpooled.wrappedBuffer(payload),
                input -> new MergeRequest(readList(input, Fields::readVarInt), input.readLong(), readOperation(input)));
    }

    public static byte[] encodeReply(MergeReply reply) {
        ByteBuf output = Unpooled.buffer();
        switch (reply) {
            case MergeReply.State state -> writeState(output.writeByte(STATE), state.state());
            case MergeReply.Page page -> {
                writeList(output.writeByte(PAGE), page.rows(), MergeCodec::writeRow);
                GapFields.writeTable(output, page.gaps());
                output.writeBoolean(page.isOutdated());
            }
            case MergeReply.Status status -> output.writeByte(STATUS).writeByte(status.ordinal());
        }
        return ByteBufUtil.getBytes(output);
    }

    public static MergeReply decodeReply(byte[] result) {
        return Fields.decodeFully(Unpooled.wrappedBuffer(result), input -> {
            int type = input.readUnsignedByte();
            return switch (type) {
                case STATE -> new MergeReply.State(readState(input));
                case PAGE ->
                    new MergeReply.Page(
                            readList(input, MergeCodec::readRow), GapFields.readTable(input), input.readBoolean());
                case STATUS -> Fields.readEnum(input, List.of(MergeReply.Status.values()));
                default -> throw createMalformed("unknown merge reply type " + type);
            };
        });
    }

    private static MergeRequest.Operation readOperation(ByteBuf input) {
        int type = input.readUnsignedByte();
        return switch (type) {
            case DESCRIBE -> new MergeRequest.Describe();
            case OPEN -> new MergeRequest.Open(LocatorRanges.readRanges(input));
            case READ -> new MergeRequest.Read();
            case FILL -> {
                SettledRows settled = ReplicaFields.readSettledRows(input);
                yield new MergeRequest.Fill(settled.rows(), settled.frontier(), GapFields.readTable(input));
            }
            case PREPARE -> new MergeRequest.Prepare(input.readLong());
            case COMMIT ->
                new MergeRequest.Commit(
                        input.readLong(),
                        readList(input, MissingRows::readMissingRows),
                        LocatorRanges.readRanges(input));
            case CLOSE -> new MergeRequest.Close();
            default -> throw createMalformed("unknown merge request type " + type);
        };
    }

    private static void writeRow(ByteBuf output, SourceRow row) {
        ReplicaFields.writeRow(output, row.row());
        writeContext(output, row.frontier());
        output.writeByte(row.state().ordinal()).writeInt(row.origin());
    }

    private static SourceRow readRow(ByteBuf input) {
        return new SourceRow(
                ReplicaFields.readRow(input),
                readContext(input),
                Fields.readEnum(input, List.of(SourceRow.State.values())),
                input.readInt());
    }

    private static void writeState(ByteBuf output, SourceState state) {
        output.writeInt(state.nodeId()).writeLong(state.incarnation()).writeInt(state.epoch());
        writeList(output, state.proofs(), (buffer, proof) -> {
            LocatorRanges.writeRanges(buffer, proof.ranges());
            buffer.writeLong(proof.purgeHorizon())
                    .writeLong(proof.settledThrough())
                    .writeLong(proof.maxRevision());
        });
        output.writeBoolean(state.hasAllAcknowledgedWrites()).writeBoolean(state.mayLearnOfRemoval());
        ReplicaFields.writeNullable(output, state.member(), MergeCodec::writeMember);
        // A command of release 0.4.0 refuses this field. It would take the restored rows for deleted ones.
        if (!state.ingestions().isEmpty()) {
            writeList(output, state.ingestions(), PurgeHold::writeHold);
        }
    }

    private static SourceState readState(ByteBuf input) {
        return new SourceState(
                input.readInt(),
                input.readLong(),
                input.readInt(),
                readList(
                        input,
                        buffer -> new DeleteProof(
                                LocatorRanges.readRanges(buffer),
                                buffer.readLong(),
                                buffer.readLong(),
                                buffer.readLong())),
                input.readBoolean(),
                input.readBoolean(),
                ReplicaFields.readNullable(input, MergeCodec::readMember),
                input.isReadable() ? readList(input, PurgeHold::readHold) : List.of());
    }

    private static void writeMember(ByteBuf output, SourceState.MemberState member) {
        ReplicaFields.writeReplicaStatus(output, member.status());
        writeList(output, member.missingParts(), MissingRows::writeMissingRows);
        output.writeBoolean(member.isLost()).writeLong(member.minAcceptanceMicros());
        output.writeBoolean(member.isCopying()).writeLong(member.copiedRowCount());
    }

    private static SourceState.MemberState readMember(ByteBuf input) {
        return new SourceState.MemberState(
                ReplicaFields.readReplicaStatus(input, List.of()),
                readList(input, MissingRows::readMissingRows),
                input.readBoolean(),
                input.readLong(),
                input.readBoolean(),
                input.readLong());
    }
}
