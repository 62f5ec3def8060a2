package io.causalkv.protocol.message;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.Stamp;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;

/**
 * The earliest creation of a shard that a node knows of. A cluster that is created again from the same map keeps its id, so only
 * this tells its tokens from those of its predecessor.
 *
 * @param founderId the node that created the shard. No stream of it was open before
 * @param clockEpochMicros that node's clock epoch then
 */
public record ClusterCreation(int founderId, long clockEpochMicros) implements LogRecord {
    /** That of a node that knows of none, as in a cluster that an earlier release has created. */
    public static final ClusterCreation UNKNOWN = new ClusterCreation(0, 0);

    /** Positions and clock epochs up to this are markers, not times. */
    private static final long MAX_MARKER = Stamp.OLDEST.clockEpochMicros() + 1;
    /** Nodes that start together choose clock epochs within this interval. */
    private static final long MAX_ORIGIN_SPREAD_MICROS = 3_000_000;

    public boolean isEarlierThan(ClusterCreation other) {
        return !equals(UNKNOWN) && (other.equals(UNKNOWN) || clockEpochMicros < other.clockEpochMicros);
    }

    /** Returns whether {@code context}, or one that was merged into it, covers writes from before this creation. */
    public boolean isPrecededBy(Context context) {
        Provenance provenance = context.getProvenance();
        if (provenance.operands().isEmpty() && !isPrecededBy(provenance.stamp(), context.getMaxPosition())) {
            return false;
        }
        // A node that waits for the creation issues contexts too, but with no dot and no limit for the founder.
        return context.listOperands().stream()
                .anyMatch(operand -> isPrecededBy(operand.stamp(), operand.maxPosition())
                        && (context.getDotCount() > 0 || operand.limits().getLimit(founderId) > MAX_MARKER));
    }

    /** The stamp decides if wall clocks that were behind have put this creation below the positions of the predecessor. */
    private boolean isPrecededBy(Stamp stamp, long maxPosition) {
        long originMicros = stamp.clockEpochMicros();
        return originMicros < clockEpochMicros
                && ((MAX_MARKER < maxPosition && maxPosition < clockEpochMicros)
                        || (MAX_MARKER < originMicros && originMicros < clockEpochMicros - MAX_ORIGIN_SPREAD_MICROS));
    }

    static void writeCreation(ByteBuf output, ClusterCreation creation) {
        Fields.writeVarLong(output, creation.founderId);
        output.writeLong(creation.clockEpochMicros);
    }

    static ClusterCreation readCreation(ByteBuf input) {
        return new ClusterCreation(Fields.readNodeId(input), input.readLong());
    }
}
