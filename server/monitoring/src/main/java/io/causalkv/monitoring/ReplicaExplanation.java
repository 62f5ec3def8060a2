package io.causalkv.monitoring;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of the command {@code explain}: how one node would answer a read of a key. It contains no value.
 *
 * @param refusal why the node would refuse the read under the given context, or null
 * @param unsettledVersions the newest ones, if there are many
 * @param loss null unless the shard may have lost writes
 */
public record ReplicaExplanation(
        NodeState state,
        @Nullable ReadRefusal refusal,
        List<StreamProgress> streams,
        List<UnsettledVersion> unsettledVersions,
        @Nullable Loss loss) {
    public static final String COMMAND = "explain";

    /** Adds the refusal of {@code loss}, given the timestamp of the key's newest version, or 0 if it has none. */
    public ReplicaExplanation applyLoss(long newestTimestamp) {
        return refusal == null && loss != null && newestTimestamp <= loss.endPosition()
                ? new ReplicaExplanation(state, loss.refusal(), streams, unsettledVersions, loss)
                : this;
    }

    /** A key with no version above {@code endPosition} gets {@code refusal}. */
    public record Loss(long endPosition, ReadRefusal refusal) {}

    /** The error that a read would get. */
    public record ReadRefusal(ErrorCode code, String message) {}

    /**
     * The replica has all writes of an origin up to {@code completePosition}; the context needs
     * {@code requiredPosition}.
     */
    public record StreamProgress(int originId, long completePosition, long requiredPosition, boolean capped) {}

    /** A version that the frontier does not cover yet. It is hidden unless it is committed. */
    public record UnsettledVersion(Version version, int originId, boolean committed, boolean tombstone) {}

    /** The payload of the command. */
    public record Query(Key key, Context context) {
        public byte[] toBytes() {
            ByteBuf output = Unpooled.buffer();
            Fields.writeKey(output, key);
            ContextCodec.writeContext(output, context);
            return ByteBufUtil.getBytes(output);
        }

        static Query fromBytes(byte[] bytes) {
            return Fields.decodeFully(
                    Unpooled.wrappedBuffer(bytes),
                    input -> new Query(Fields.readKey(input), ContextCodec.readClientContext(input)));
        }
    }
}
