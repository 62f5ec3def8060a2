package io.causalkv.core.wire;

import io.causalkv.core.Key;
import io.causalkv.core.map.FeedRetention;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer has read the change feed of one keyspace in one shard. Any replica of the shard, or of a shard that is
 * split from it, can continue from it.
 *
 * @param position apart from {@code scan}, each write up to it has been delivered, or a newer version of its key has been or
 *     has a higher position
 * @param retention that under which a replica last found the cursor to be valid
 * @param acceptedThrough identifies the shard's last accepted loss or return of lost writes, or is 0
 */
public record ShardCursor(
        long position,
        FeedRetention retention,
        long acceptedThrough,
        @Nullable Scan scan,
        @Nullable Hint hint) {
    /** The rows from {@code next} on whose positions are above {@code sincePosition} remain to be delivered. 0 is a full copy. */
    public record Scan(long sincePosition, Key next) {
        public boolean isCopy() {
            return sincePosition == 0;
        }
    }

    /**
     * Where one process continues: in its change index from {@code indexOffset} to {@code indexEndOffset}, and then in the ring
     * {@code ringId} from {@code ringOffset}. The position rises to {@code targetPosition} at the ring's {@code targetOffset}.
     */
    public record Hint(
            int nodeId,
            long ringId,
            long ringOffset,
            long targetOffset,
            long targetPosition,
            long indexOffset,
            long indexEndOffset) {
        public boolean isInIndex() {
            return indexOffset < indexEndOffset;
        }

        public Hint withIndexOffset(long offset) {
            return new Hint(nodeId, ringId, ringOffset, targetOffset, targetPosition, offset, indexEndOffset);
        }

        public Hint withRingOffset(long offset) {
            return new Hint(nodeId, ringId, offset, targetOffset, targetPosition, indexOffset, indexEndOffset);
        }

        public Hint withTarget(long offset, long position) {
            return new Hint(nodeId, ringId, ringOffset, offset, position, indexOffset, indexEndOffset);
        }
    }

    /** Returns the position above which the consumer still needs the tombstones. */
    public long getOldestPosition() {
        return scan == null || scan.isCopy() ? position : scan.sincePosition;
    }

    public ShardCursor withScan(@Nullable Scan changed) {
        return new ShardCursor(position, retention, acceptedThrough, changed, hint);
    }

    /** Also raises the position to {@code minPosition}. */
    public ShardCursor withHint(@Nullable Hint changed, long minPosition) {
        return new ShardCursor(Math.max(position, minPosition), retention, acceptedThrough, scan, changed);
    }

    public ShardCursor withRetention(FeedRetention changed) {
        return new ShardCursor(position, changed, acceptedThrough, scan, hint);
    }

    public static void writeCursor(ByteBuf output, ShardCursor cursor) {
        writeNumbers(
                output,
                cursor.position,
                cursor.retention.seconds(),
                cursor.retention.generation(),
                cursor.acceptedThrough);
        output.writeBoolean(cursor.scan != null);
        if (cursor.scan != null) {
            Fields.writeVarLong(output, cursor.scan.sincePosition);
            Fields.writeKey(output, cursor.scan.next);
        }
        Hint hint = cursor.hint;
        output.writeBoolean(hint != null);
        if (hint != null) {
            writeNumbers(
                    output,
                    hint.nodeId,
                    hint.ringId,
                    hint.ringOffset,
                    hint.targetOffset,
                    hint.targetPosition,
                    hint.indexOffset,
                    hint.indexEndOffset);
        }
    }

    public static ShardCursor readCursor(ByteBuf input) {
        return new ShardCursor(
                Fields.readVarLong(input),
                new FeedRetention(Fields.readVarLong(input), Fields.readVarLong(input)),
                Fields.readVarLong(input),
                input.readBoolean() ? new Scan(Fields.readVarLong(input), Fields.readKey(input)) : null,
                input.readBoolean() ? readHint(input) : null);
    }

    private static Hint readHint(ByteBuf input) {
        return new Hint(
                Fields.readNodeId(input),
                Fields.readVarLong(input),
                Fields.readVarLong(input),
                Fields.readVarLong(input),
                Fields.readVarLong(input),
                Fields.readVarLong(input),
                Fields.readVarLong(input));
    }

    private static void writeNumbers(ByteBuf output, long... numbers) {
        for (long number : numbers) {
            Fields.writeVarLong(output, number);
        }
    }
}
