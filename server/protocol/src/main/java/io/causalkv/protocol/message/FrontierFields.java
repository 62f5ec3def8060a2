package io.causalkv.protocol.message;

import static io.causalkv.core.wire.ContextCodec.readContext;
import static io.causalkv.core.wire.ContextCodec.readNodeSet;
import static io.causalkv.core.wire.ContextCodec.writeContext;
import static io.causalkv.core.wire.ContextCodec.writeNodeSet;
import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.readNodeId;
import static io.causalkv.core.wire.Fields.readVarInt;
import static io.causalkv.core.wire.Fields.readVarLong;
import static io.causalkv.core.wire.Fields.writeList;
import static io.causalkv.core.wire.Fields.writeVarLong;
import static io.causalkv.protocol.message.ReplicaFields.readNullable;
import static io.causalkv.protocol.message.ReplicaFields.writeNullable;

import io.causalkv.core.wire.ContextCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The encodings of the messages of the frontier computation, without their type bytes. */
final class FrontierFields {
    private FrontierFields() {}

    static void writeNodeReport(ByteBuf output, PeerMessage.NodeReport report) {
        writeNullable(output, report.holdings(), FrontierFields::writeHoldings);
        output.writeLong(report.statesHash());
    }

    static PeerMessage.NodeReport readNodeReport(ByteBuf input) {
        return new PeerMessage.NodeReport(readNullable(input, FrontierFields::readHoldings), input.readLong());
    }

    static void writeSiteReport(ByteBuf output, PeerMessage.SiteReport report) {
        writeContext(output.writeInt(report.epoch()), report.frontier());
        writeList(output, report.summaries(), FrontierFields::writeSummary);
    }

    static PeerMessage.SiteReport readSiteReport(ByteBuf input) {
        return new PeerMessage.SiteReport(
                input.readInt(), readContext(input), readList(input, FrontierFields::readSummary));
    }

    static void writeView(ByteBuf output, PeerMessage.FrontierView view) {
        writeContext(output.writeInt(view.epoch()), view.frontier());
        writeNullable(output, view.states(), FrontierFields::writeStates);
        writeNodeSet(output.writeBoolean(view.connected()).writeBoolean(view.resigning()), view.aggregators());
    }

    static PeerMessage.FrontierView readView(ByteBuf input) {
        return new PeerMessage.FrontierView(
                input.readInt(),
                readContext(input),
                readNullable(input, FrontierFields::readStates),
                input.readBoolean(),
                input.readBoolean(),
                readNodeSet(input));
    }

    static void writeChangeList(ByteBuf output, PeerMessage.ChangeList list) {
        output.writeInt(list.shardId())
                .writeInt(list.rangeEpoch())
                .writeLong(list.listId())
                .writeInt(list.offset());
        writeRanges(output, list.ranges());
        writeList(output, list.dots(), ContextCodec::writeDot);
        writeList(output, list.undecidedDots(), ContextCodec::writeDot);
        PeerMessage.ListContinuation continuation = list.continuation();
        if (continuation != null) {
            writeRanges(output.writeLong(continuation.partNumber()), continuation.keptRanges());
        }
    }

    static PeerMessage.ChangeList readChangeList(ByteBuf input, boolean hasContinuation) {
        return new PeerMessage.ChangeList(
                input.readInt(),
                input.readInt(),
                input.readLong(),
                input.readInt(),
                readRanges(input),
                readList(input, ContextCodec::readDot),
                readList(input, ContextCodec::readDot),
                hasContinuation ? new PeerMessage.ListContinuation(input.readLong(), readRanges(input)) : null);
    }

    private static void writeRanges(ByteBuf output, List<PeerMessage.StreamRange> ranges) {
        writeList(
                output,
                ranges,
                (buffer, range) -> buffer.writeShort(range.origin())
                        .writeLong(range.start())
                        .writeLong(range.end()));
    }

    private static List<PeerMessage.StreamRange> readRanges(ByteBuf input) {
        return readList(
                input,
                buffer ->
                        new PeerMessage.StreamRange(buffer.readUnsignedShort(), buffer.readLong(), buffer.readLong()));
    }

    private static void writeSummary(ByteBuf output, SiteSummary summary) {
        writeVarLong(output, summary.aggregatorId());
        output.writeInt(summary.incarnation());
        writeVarLong(output, summary.sequence());
        writeVarLong(output, summary.ageMicros());
        writeNodeSet(output, summary.heardSiteIds());
        writeNodeSet(output, summary.directAggregatorIds());
        writeNullable(output, summary.holdings(), FrontierFields::writeHoldings);
    }

    private static SiteSummary readSummary(ByteBuf input) {
        return new SiteSummary(
                readNodeId(input),
                input.readInt(),
                readVarLong(input),
                readVarLong(input),
                readNodeSet(input),
                readNodeSet(input),
                readNullable(input, FrontierFields::readHoldings));
    }

    private static void writeHoldings(ByteBuf output, Holdings holdings) {
        writeStates(output, holdings.nodes());
        writeContext(output, holdings.limits());
        writeList(output, holdings.lags(), FrontierFields::writeLag);
    }

    private static Holdings readHoldings(ByteBuf input) {
        return new Holdings(readStates(input), readContext(input), readList(input, FrontierFields::readLag));
    }

    private static void writeStates(ByteBuf output, NodeStates states) {
        writeNodeSet(output, states.reporting());
        writeNodeSet(output, states.stopped());
        writeContext(output.writeBoolean(states.busy()), states.hiddenLimits());
    }

    private static NodeStates readStates(ByteBuf input) {
        return new NodeStates(readNodeSet(input), readNodeSet(input), input.readBoolean(), readContext(input));
    }

    private static void writeLag(ByteBuf output, ReplicaLag lag) {
        writeVarLong(output, lag.nodeId());
        writeVarLong(output, lag.shardId());
        writeNodeSet(output.writeBoolean(lag.isPassed()), lag.origins());
    }

    private static ReplicaLag readLag(ByteBuf input) {
        return new ReplicaLag(readNodeId(input), readVarInt(input), input.readBoolean(), readNodeSet(input));
    }
}
