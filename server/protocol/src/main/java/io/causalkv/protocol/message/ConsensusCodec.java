package io.causalkv.protocol.message;

import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.readVarLong;
import static io.causalkv.core.wire.Fields.writeList;
import static io.causalkv.core.wire.Fields.writeVarLong;

import io.causalkv.core.TaggedFields;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.ClosedGuards;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.model.VoterSet;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
    private static final int ACCEPT_WITH_DECISION_IDS = 9;

    // A ballot's position and a decision's id begin with a byte below 0x80. Feature level 6 puts its additions before
    // them, after a
    // byte that has this bit and a flag for each section. A value without additions keeps the encoding of level 5.
    private static final int EXTENSION_MARKER = 0x80;
    private static final int STATUS_FLAG = 1;
    private static final int TAGGED_FIELDS_FLAG = 2;
    private static final int GUARD_FLAG = 4;
    private static final int EXTENDED_EXPIRY_TAG = 1;

    private ConsensusCodec() {}

    static void writeMessage(ByteBuf output, ConsensusMessage message) {
        switch (message) {
            case ConsensusMessage.Prepare prepare -> writeBallot(output.writeByte(PREPARE), prepare.ballot());
            case ConsensusMessage.Promise promise -> {
                writeRegister(output.writeByte(PROMISE), promise.register());
                writeList(output, promise.watermarks(), ReplicaFields::writeWatermarks);
            }
            case ConsensusMessage.Accept accept -> writeAccept(output, accept);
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
            case ACCEPT, ACCEPT_WITH_DECISION_IDS -> readAccept(input, type == ACCEPT_WITH_DECISION_IDS);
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
        writeExtensionFlags(
                output,
                (change.statusesById().isEmpty() ? 0 : STATUS_FLAG)
                        | (change.addedGuards().isEmpty() ? 0 : GUARD_FLAG));
        if (!change.addedGuards().isEmpty()) {
            GuardFields.writeGuards(output, change.addedGuards());
        }
        if (!change.statusesById().isEmpty()) {
            writeList(output, List.copyOf(change.statusesById().entrySet()), (buffer, entry) -> {
                writeVarLong(buffer, entry.getKey());
                writeStatus(buffer, entry.getValue());
            });
        }
        writeVersion(output, change.version());
        writeVarLong(output, change.baseSequence());
        writeList(output, change.addedDecisions(), ConsensusCodec::writeDecision);
        writeList(output, change.removedIds(), ByteBuf::writeLong);
    }

    static RegisterChange readChange(ByteBuf input) {
        int flags = readExtensionFlags(input, STATUS_FLAG | GUARD_FLAG);
        ClosedGuards guards = (flags & GUARD_FLAG) == 0 ? ClosedGuards.EMPTY : GuardFields.readGuards(input);
        var statusesById = new LinkedHashMap<Long, Decision.Status>();
        if ((flags & STATUS_FLAG) != 0) {
            readList(input, buffer -> Map.entry(readVarLong(buffer), readStatus(buffer)))
                    .forEach(entry -> statusesById.put(entry.getKey(), entry.getValue()));
        }
        return new RegisterChange(
                readVersion(input),
                readVarLong(input),
                readList(input, ConsensusCodec::readDecision),
                readList(input, ByteBuf::readLong),
                guards,
                statusesById);
    }

    static void writeRegister(ByteBuf output, Register register) {
        if (!register.guards().isEmpty()) {
            writeExtensionFlags(output, GUARD_FLAG);
            GuardFields.writeGuards(output, register.guards());
        }
        writeBallot(output, register.promised());
        writeVersion(output, register.accepted());
        writeList(output, register.decisions(), ConsensusCodec::writeDecision);
    }

    static Register readRegister(ByteBuf input) {
        ClosedGuards guards =
                readExtensionFlags(input, GUARD_FLAG) == 0 ? ClosedGuards.EMPTY : GuardFields.readGuards(input);
        return new Register(
                readBallot(input), readVersion(input), readList(input, ConsensusCodec::readDecision), guards);
    }

    private static void writeAccept(ByteBuf output, ConsensusMessage.Accept accept) {
        boolean hasDecisionIds = accept.requests().stream().anyMatch(VoteRequest::hasDecision);
        writeVarLong(output.writeByte(hasDecisionIds ? ACCEPT_WITH_DECISION_IDS : ACCEPT), accept.roundNumber());
        writeChange(output, accept.change());
        writeList(output, accept.requests(), (buffer, request) -> {
            ReadSet.writeReadSet(buffer, request.reads());
            if (hasDecisionIds) {
                writeVarLong(buffer, request.decisionId());
                Guard guard = request.guard();
                buffer.writeBoolean(guard != null);
                if (guard != null) {
                    GuardFields.writeGuard(buffer, guard);
                }
            }
        });
    }

    private static ConsensusMessage.Accept readAccept(ByteBuf input, boolean hasDecisionIds) {
        return new ConsensusMessage.Accept(
                readVarLong(input),
                readChange(input),
                readList(
                        input,
                        buffer -> hasDecisionIds
                                ? new VoteRequest(
                                        ReadSet.readReadSet(buffer),
                                        readVarLong(buffer),
                                        buffer.readBoolean() ? GuardFields.readGuard(buffer) : null)
                                : new VoteRequest(ReadSet.readReadSet(buffer))));
    }

    private static void writeDecision(ByteBuf output, Decision decision) {
        boolean hasExpiry = decision.extendedExpiry() != Versioned.NO_EXPIRY;
        Guard guard = decision.guard();
        writeExtensionFlags(
                output,
                (decision.isValidated() ? 0 : STATUS_FLAG)
                        | (hasExpiry ? TAGGED_FIELDS_FLAG : 0)
                        | (guard == null ? 0 : GUARD_FLAG));
        if (guard != null) {
            GuardFields.writeGuard(output, guard);
        }
        if (!decision.isValidated()) {
            writeStatus(output, decision.status());
            ContextCodec.writeNodeSet(output, decision.voters().nodeIds());
            writeVarLong(output, decision.voters().quorumSize());
        }
        if (hasExpiry) {
            Fields.writeTaggedFields(
                    output, TaggedFields.EMPTY.withValue(EXTENDED_EXPIRY_TAG, decision.extendedExpiry()));
        }
        ReplicaFields.writeEntry(output.writeLong(decision.id()), decision.toEntry(decision.readPosition()));
    }

    private static Decision readDecision(ByteBuf input) {
        int flags = readExtensionFlags(input, STATUS_FLAG | TAGGED_FIELDS_FLAG | GUARD_FLAG);
        Guard guard = (flags & GUARD_FLAG) == 0 ? null : GuardFields.readGuard(input);
        boolean hasStatus = (flags & STATUS_FLAG) != 0;
        Decision.Status status = hasStatus ? readStatus(input) : Decision.Status.VALIDATED;
        VoterSet voters =
                hasStatus ? new VoterSet(ContextCodec.readNodeSet(input), Fields.readVarInt(input)) : VoterSet.EMPTY;
        long expiry = (flags & TAGGED_FIELDS_FLAG) == 0
                ? 0
                : Fields.readTaggedFields(input).getValue(EXTENDED_EXPIRY_TAG);
        long id = input.readLong();
        if (ReplicaFields.readEntry(input) instanceof Entry.Write write) {
            return new Decision(
                    id,
                    write.position(),
                    write.items(),
                    write.dependencies(),
                    expiry == 0 ? Versioned.NO_EXPIRY : expiry,
                    guard,
                    status,
                    voters);
        }
        throw Fields.createMalformed("the entry of the decision with id=" + id + " is not a write");
    }

    private static void writeExtensionFlags(ByteBuf output, int flags) {
        if (flags != 0) {
            output.writeByte(EXTENSION_MARKER | flags);
        }
    }

    /** Returns 0, and reads nothing, if the value has the encoding of feature level 5. */
    private static int readExtensionFlags(ByteBuf input, int knownFlags) {
        if ((input.getByte(input.readerIndex()) & EXTENSION_MARKER) == 0) {
            return 0;
        }
        int flags = input.readUnsignedByte() & ~EXTENSION_MARKER;
        if ((flags & ~knownFlags) != 0) {
            throw Fields.createMalformed("a register has flags=" + flags + "; expected a subset of " + knownFlags);
        }
        return flags;
    }

    private static void writeStatus(ByteBuf output, Decision.Status status) {
        output.writeByte(
                switch (status) {
                    case PROPOSED -> 0;
                    case CLEAN -> 1;
                    case VALIDATED -> 2;
                });
    }

    private static Decision.Status readStatus(ByteBuf input) {
        int code = input.readUnsignedByte();
        return switch (code) {
            case 0 -> Decision.Status.PROPOSED;
            case 1 -> Decision.Status.CLEAN;
            case 2 -> Decision.Status.VALIDATED;
            default -> throw Fields.createMalformed("unknown status of a decision: " + code);
        };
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
