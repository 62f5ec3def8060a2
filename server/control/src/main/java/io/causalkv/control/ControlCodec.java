package io.causalkv.control;

import static io.causalkv.core.wire.Fields.readEnum;
import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.writeList;

import io.causalkv.control.ControlCommands.Start;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Limits;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.causalkv.topology.change.NodeProgress;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import io.causalkv.topology.change.Step;
import io.causalkv.topology.change.Target;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The encoding of one type of command payload or Raft entry. Each starts with the format version. */
record ControlCodec<T>(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
    /** The entry of a report's replicas whose watermarks are {@link NodeProgress#liveThroughByNodeId}. Earlier releases ignore it. */
    private static final int LIVENESS_SHARD_ID = -1;

    static final ControlCodec<Target> TARGET = new ControlCodec<>(ControlCodec::writeTarget, ControlCodec::readTarget);
    static final ControlCodec<ControlState> STATE =
            new ControlCodec<>(ControlCodec::writeState, ControlCodec::readState);
    static final ControlCodec<ControlStatus> STATUS =
            new ControlCodec<>(ControlCodec::writeStatus, ControlCodec::readStatus);
    static final ControlCodec<NodeReport> REPORT =
            new ControlCodec<>(ControlCodec::writeReport, ControlCodec::readReport);
    static final ControlCodec<Start> START = new ControlCodec<>(ControlCodec::writeStart, ControlCodec::readStart);
    static final ControlCodec<NodeSet> NODE_IDS =
            new ControlCodec<>(ContextCodec::writeNodeSet, ContextCodec::readNodeSet);

    /** The Raft entries of release 0.1.0, whose targets have no blocks of node ids. */
    private static final int FIRST_FORMAT_VERSION = 1;

    private static final int FORMAT_VERSION = 2;

    byte[] encode(T value) {
        ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION);
        writer.accept(output, value);
        return ByteBufUtil.getBytes(output);
    }

    T decode(byte[] bytes) {
        return Fields.decodeFully(Unpooled.wrappedBuffer(bytes), input -> {
            int formatVersion = input.readUnsignedByte();
            if (formatVersion < FIRST_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
                throw new InvalidInputException(
                        ErrorCode.UNSUPPORTED_VERSION,
                        String.format(
                                Locale.ROOT,
                                "control message has format version %d; expected %d",
                                formatVersion,
                                FORMAT_VERSION));
            }
            return reader.apply(input);
        });
    }

    private static void writeTarget(ByteBuf output, Target target) {
        ClusterMapCodec.writeMap(output.writeInt(target.version()), target.placement());
        writeEntries(
                output.writeInt(target.nextNodeId()), new TreeMap<>(target.nextBlockIdsBySiteId()), ByteBuf::writeInt);
        writeList(output, target.nextIndexes(), ByteBuf::writeInt);
        writeNodeIds(output, target.deadNodes().stream().boxed().toList());
        output.writeBoolean(target.forced()).writeInt(target.maxCopiesPerNode());
    }

    private static Target readTarget(ByteBuf input) {
        return new Target(
                input.readInt(),
                ClusterMapCodec.readMap(input),
                input.readInt(),
                input.getUnsignedByte(0) == FIRST_FORMAT_VERSION ? Map.of() : readEntries(input, ByteBuf::readInt),
                readList(input, ByteBuf::readInt),
                NodeSet.of(readList(input, Fields::readNodeId).stream()
                        .mapToInt(Integer::intValue)
                        .toArray()),
                input.readBoolean(),
                input.readInt());
    }

    private static void writeState(ByteBuf output, ControlState state) {
        ClusterMapCodec.writeMap(output.writeLong(state.revision()), state.map());
        writeTarget(output, state.target());
    }

    private static ControlState readState(ByteBuf input) {
        return new ControlState(input.readLong(), ClusterMapCodec.readMap(input), readTarget(input));
    }

    private static void writeStatus(ByteBuf output, ControlStatus status) {
        ClusterMapCodec.writeMap(output, status.map());
        writeTarget(output, status.target());
        writeNodeIds(output, status.voterIds());
        writeList(output.writeBoolean(status.complete()), status.waitReasons(), ControlCodec::writeReason);
    }

    private static ControlStatus readStatus(ByteBuf input) {
        return new ControlStatus(
                ClusterMapCodec.readMap(input),
                readTarget(input),
                readList(input, Fields::readNodeId),
                input.readBoolean(),
                readList(input, ControlCodec::readReason));
    }

    private static void writeReason(ByteBuf output, Step.Reason reason) {
        Fields.writeVarLong(
                output.writeInt(reason.shardId()).writeInt(reason.nodeId()),
                reason.condition().ordinal());
    }

    private static Step.Reason readReason(ByteBuf input) {
        return new Step.Reason(input.readInt(), input.readInt(), readEnum(input, List.of(Step.Condition.values())));
    }

    private static void writeReport(ByteBuf output, NodeReport report) {
        Fields.writeVarLong(output.writeInt(report.generation()), report.role().ordinal());
        output.writeLong(report.timeMicros()).writeInt(report.maxFeatureLevel());
        ContextCodec.writeNodeSet(output, report.heardNodes());
        output.writeInt(report.progress().epoch());
        var replicas = new TreeMap<>(report.progress().replicas());
        Map<Integer, Long> liveThroughByNodeId = report.progress().liveThroughByNodeId();
        if (!liveThroughByNodeId.isEmpty()) {
            replicas.put(
                    LIVENESS_SHARD_ID,
                    new ReplicaProgress(true, false, 0, false, false, liveThroughByNodeId, NodeSet.EMPTY, Map.of()));
        }
        writeEntries(output, replicas, ControlCodec::writeReplica);
    }

    private static NodeReport readReport(ByteBuf input) {
        return new NodeReport(
                input.readInt(),
                readEnum(input, List.of(NodeReport.RaftRole.values())),
                input.readLong(),
                input.readInt(),
                ContextCodec.readNodeSet(input),
                readProgress(input));
    }

    private static NodeProgress readProgress(ByteBuf input) {
        int epoch = input.readInt();
        var replicas = new TreeMap<>(readEntries(input, ControlCodec::readReplica));
        ReplicaProgress liveness = replicas.remove(LIVENESS_SHARD_ID);
        return new NodeProgress(epoch, replicas, liveness == null ? Map.of() : liveness.completeByOrigin());
    }

    private static void writeReplica(ByteBuf output, ReplicaProgress replica) {
        output.writeBoolean(replica.initialized())
                .writeBoolean(replica.collecting())
                .writeLong(replica.maxReceived())
                .writeBoolean(replica.awaitsCheckpoint())
                .writeBoolean(replica.hasGap());
        // A lacked origin is an entry under the complement of its id, which earlier releases ignore.
        var entries = new TreeMap<>(replica.completeByOrigin());
        replica.lackedOriginIds().stream().forEach(originId -> entries.put(~originId, 0L));
        // They also ignore the start of a gap, whose key is Integer.MIN_VALUE plus the id of the unanswered member.
        replica.gapStartByUnansweredId().forEach((nodeId, start) -> entries.put(Integer.MIN_VALUE + nodeId, start));
        writeEntries(output, entries, ByteBuf::writeLong);
    }

    private static ReplicaProgress readReplica(ByteBuf input) {
        boolean initialized = input.readBoolean();
        boolean collecting = input.readBoolean();
        long maxReceived = input.readLong();
        boolean awaitsCheckpoint = input.readBoolean();
        boolean hasGap = input.readBoolean();
        var entries = new TreeMap<>(readEntries(input, ByteBuf::readLong));
        int[] lackedOriginIds = entries.subMap(~Limits.MAX_NODE_ID, 0).keySet().stream()
                .mapToInt(key -> ~key)
                .toArray();
        return new ReplicaProgress(
                initialized,
                collecting,
                maxReceived,
                awaitsCheckpoint,
                hasGap,
                Map.copyOf(entries.tailMap(0)),
                NodeSet.of(lackedOriginIds),
                entries.headMap(Integer.MIN_VALUE + Limits.MAX_NODE_ID, true).entrySet().stream()
                        .collect(Collectors.toMap(entry -> entry.getKey() - Integer.MIN_VALUE, Map.Entry::getValue)));
    }

    private static void writeStart(ByteBuf output, Start start) {
        Fields.writeVarLong(output, start.generation());
        writeNodeIds(output, start.founderIds());
    }

    private static Start readStart(ByteBuf input) {
        return new Start(Fields.readVarInt(input), readList(input, Fields::readNodeId));
    }

    private static void writeNodeIds(ByteBuf output, List<Integer> nodeIds) {
        writeList(output, nodeIds, (buffer, nodeId) -> Fields.writeVarLong(buffer, nodeId));
    }

    private static <V> void writeEntries(ByteBuf output, Map<Integer, V> entries, BiConsumer<ByteBuf, V> valueWriter) {
        writeList(
                output,
                List.copyOf(entries.entrySet()),
                (buffer, entry) -> valueWriter.accept(buffer.writeInt(entry.getKey()), entry.getValue()));
    }

    private static <V> Map<Integer, V> readEntries(ByteBuf input, Function<ByteBuf, V> valueReader) {
        return readList(input, buffer -> Map.entry(buffer.readInt(), valueReader.apply(buffer))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
