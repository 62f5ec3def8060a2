package io.causalkv.protocol.message;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.SettledBound;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a voter has beyond a {@link ReadSet}.
 *
 * @param writes its unsettled writes of the keys, decided or not
 * @param bounds its settled bounds, which the leader must reach
 */
public record WriteReport(List<Write> writes, List<SettledBound> bounds) {
    public static final WriteReport EMPTY = new WriteReport(List.of(), List.of());

    /** A version of {@code key} in the entry at {@code position} of the stream of {@code origin}. */
    public record Write(Key key, Version version, int origin, long position) {}

    public boolean isEmpty() {
        return writes.isEmpty() && bounds.isEmpty();
    }

    static void writeReport(ByteBuf output, WriteReport report) {
        Fields.writeList(output, report.writes, (buffer, write) -> {
            Fields.writeKey(buffer, write.key());
            Fields.writeVersion(buffer, write.version());
            buffer.writeShort(write.origin()).writeLong(write.position());
        });
        Fields.writeList(output, report.bounds, ReplicaFields::writeBound);
    }

    static WriteReport readReport(ByteBuf input) {
        return new WriteReport(
                Fields.readList(
                        input,
                        buffer -> new Write(
                                Fields.readKey(buffer),
                                Fields.readVersion(buffer),
                                buffer.readUnsignedShort(),
                                buffer.readLong())),
                Fields.readList(input, ReplicaFields::readBound));
    }
}
