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
 * @param acceptedLossMicros the time of the last acceptance that may have given up a write of the key; null if none has
 */
public record ReplicaExplanation(
        NodeState state,
        @Nullable ReadRefusal refusal,
        List<StreamProgress> streams,
        List<UnsettledVersion> unsettledVersions,
        @Nullable Loss loss,
        @Nullable Long acceptedLossMicros) {
    public static final String COMMAND = "explain";

    private static final ReadRefusal SESSION_PRECEDES_LOSS = new ReadRefusal(
            ErrorCode.DATA_LOST,
            "the session started before an operator accepted a loss that may include a write of the key");

    /**
     * Adds the refusal of an open or an accepted loss.
     *
     * @param committedTimestamp that of the key's newest committed version, or 0 if it has none
     * @param sessionStartMicros {@link Long#MAX_VALUE} for a new session
     */
    public ReplicaExplanation applyLoss(long committedTimestamp, long sessionStartMicros) {
        long newestTimestamp = unsettledVersions.stream()
                .filter(unsettled -> Boolean.TRUE.equals(unsettled.listedInToken()))
                .mapToLong(unsettled -> unsettled.version().timestamp())
                .reduce(committedTimestamp, Math::max);
        if (loss != null && newestTimestamp <= loss.endPosition()) {
            return addRefusal(loss.refusal());
        }
        return acceptedLossMicros != null && Math.max(newestTimestamp, sessionStartMicros) <= acceptedLossMicros
                ? addRefusal(SESSION_PRECEDES_LOSS)
                : this;
    }

    private ReplicaExplanation addRefusal(ReadRefusal added) {
        return refusal == null
                ? new ReplicaExplanation(state, added, streams, unsettledVersions, loss, acceptedLossMicros)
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

    /**
     * A version that the frontier does not cover yet. It is hidden unless it is committed or the token lists it.
     *
     * @param listedInToken null from a release without it
     */
    public record UnsettledVersion(
            Version version,
            int originId,
            boolean committed,
            boolean tombstone,
            @Nullable Boolean listedInToken) {}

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
