package io.causalkv.protocol.message;

import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.readVarLong;
import static io.causalkv.core.wire.Fields.writeList;
import static io.causalkv.core.wire.Fields.writeVarLong;

import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import io.netty.buffer.ByteBuf;

/** The encodings of a {@link ConsensusMessage}, and of the fields that it shares with log records. */
final class ConsensusCodec {
    private static final int PREPARE = 1;
    private static final int PROMISE = 2;
    private static final int ACCEPT = 3;
    private static final int VOTE = 4;
    private static final int LEADER_REQUEST = 5;
    private static final int COPY_REQUEST = 6;
    private static final int COPY_REPLY = 7;
    private static final int HANDOVER_REQUEST = 8;

    private ConsensusCodec() {}

    static void writeMessage(ByteBuf output, ConsensusMessage message) {
        switch (message) {
            case ConsensusMessage.Prepare prepare -> writeBallot(output.writeByte(PREPARE), prepare.ballot());
            case ConsensusMessage.Promise promise -> {
                writeRegister(output.writeByte(PROMISE), promise.register());
                writeList(output, promise.watermarks(), ReplicaFields::writeWatermarks);
            }
            case ConsensusMessage.Accept accept -> {
                writeVarLong(output.writeByte(ACCEPT), accept.roundNumber());
                writeChange(output, accept.change());
                writeList(output, accept.reads(), ReadSet::writeReadSet);
            }
            case ConsensusMessage.Vote vote -> {
                writeBallot(output.writeByte(VOTE), vote.ballot());
                writeVarLong(output, vote.roundNumber());
                writeBallot(output, vote.promised());
                output.writeBoolean(vote.accepted());
                writeList(output, vote.reports(), WriteReport::writeReport);
            }
            case ConsensusMessage.LeaderRequest _ -> output.writeByte(LEADER_REQUEST);
            case ConsensusMessage.HandoverRequest _ -> output.writeByte(HANDOVER_REQUEST);
            case ConsensusMessage.CopyRequest request ->
                output.writeByte(COPY_REQUEST).writeLong(request.copyId());
            case ConsensusMessage.CopyReply reply -> {
                writeRegister(output.writeByte(COPY_REPLY).writeLong(reply.copyId()), reply.register());
                writeList(output, reply.watermarks(), ReplicaFields::writeWatermarks);
            }
        }
    }

    static ConsensusMessage readMessage(ByteBuf input) {
        int type = input.readUnsignedByte();
        return switch (type) {
            case PREPARE -> new ConsensusMessage.Prepare(readBallot(input));
            case PROMISE ->
                new ConsensusMessage.Promise(readRegister(input), readList(input, ReplicaFields::readWatermarks));
            case ACCEPT ->
                new ConsensusMessage.Accept(
                        readVarLong(input), readChange(input), readList(input, ReadSet::readReadSet));
            case VOTE ->
                new ConsensusMessage.Vote(
                        readBallot(input),
                        readVarLong(input),
                        readBallot(input),
                        input.readBoolean(),
                        readList(input, WriteReport::readReport));
            case LEADER_REQUEST -> new ConsensusMessage.LeaderRequest();
            case HANDOVER_REQUEST -> new ConsensusMessage.HandoverRequest();
            case COPY_REQUEST -> new ConsensusMessage.CopyRequest(input.readLong());
            case COPY_REPLY ->
                new ConsensusMessage.CopyReply(
                        input.readLong(), readRegister(input), readList(input, ReplicaFields::readWatermarks));
            default -> throw Fields.createMalformed("unknown consensus message type " + type);
        };
    }

    static void writeChange(ByteBuf output, RegisterChange change) {
        writeVersion(output, change.version());
        writeVarLong(output, change.baseSequence());
        writeList(output, change.addedDecisions(), ConsensusCodec::writeDecision);
        writeList(output, change.removedIds(), ByteBuf::writeLong);
    }

    static RegisterChange readChange(ByteBuf input) {
        return new RegisterChange(
                readVersion(input),
                readVarLong(input),
                readList(input, ConsensusCodec::readDecision),
                readList(input, ByteBuf::readLong));
    }

    static void writeRegister(ByteBuf output, Register register) {
        writeBallot(output, register.promised());
        writeVersion(output, register.accepted());
        writeList(output, register.decisions(), ConsensusCodec::writeDecision);
    }

    static Register readRegister(ByteBuf input) {
        return new Register(readBallot(input), readVersion(input), readList(input, ConsensusCodec::readDecision));
    }

    private static void writeDecision(ByteBuf output, Decision decision) {
        ReplicaFields.writeEntry(output.writeLong(decision.id()), decision.toEntry(decision.readPosition()));
    }

    private static Decision readDecision(ByteBuf input) {
        long id = input.readLong();
        if (ReplicaFields.readEntry(input) instanceof Entry.Write write) {
            return new Decision(id, write.position(), write.items(), write.dependencies());
        }
        throw Fields.createMalformed("the entry of the decision with id=" + id + " is not a write");
    }

    private static void writeVersion(ByteBuf output, RegisterVersion version) {
        writeBallot(output, version.ballot());
        writeVarLong(output, version.sequence());
    }

    private static RegisterVersion readVersion(ByteBuf input) {
        return new RegisterVersion(readBallot(input), readVarLong(input));
    }

    private static void writeBallot(ByteBuf output, Ballot ballot) {
        output.writeLong(ballot.position()).writeShort(ballot.nodeId());
    }

    private static Ballot readBallot(ByteBuf input) {
        return new Ballot(input.readLong(), input.readUnsignedShort());
    }
}
