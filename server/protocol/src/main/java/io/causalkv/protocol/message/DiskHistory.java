package io.causalkv.protocol.message;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a disk records about itself. Each such record replaces the previous one.
 *
 * @param diskId a random nonzero number, drawn when a node first uses the disk
 * @param clockEpochMicros the latest clock epoch under which the node has logged positions
 * @param joins the current memberships that the node learned of while it used this disk
 */
public record DiskHistory(long diskId, long clockEpochMicros, List<Join> joins) implements LogRecord {
    /** That of an empty disk, and of one from log format 1. */
    public static final DiskHistory NONE = new DiskHistory(0, 0, List.of());

    /** At the cluster time {@code timeMicros}, the disk had no replica of a membership with this {@code joinEpoch}. */
    public record Join(int joinEpoch, long timeMicros) {}

    static void writeHistory(ByteBuf output, DiskHistory history) {
        output.writeLong(history.diskId).writeLong(history.clockEpochMicros);
        Fields.writeList(
                output,
                history.joins,
                (buffer, join) -> buffer.writeInt(join.joinEpoch).writeLong(join.timeMicros));
    }

    static DiskHistory readHistory(ByteBuf input) {
        return new DiskHistory(
                input.readLong(),
                input.readLong(),
                Fields.readList(input, buffer -> new Join(buffer.readInt(), buffer.readLong())));
    }
}
