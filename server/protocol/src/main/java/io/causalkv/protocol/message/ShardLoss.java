package io.causalkv.protocol.message;

import io.causalkv.core.Version;
import io.causalkv.core.context.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * The positions at which acknowledged writes of a shard may be lost. No replica knows their keys, so each key is
 * refused until it has a newer version, or until the loss is accepted.
 *
 * @param fromPosition no write of the recorded loss is at or below this position
 * @param recordedThrough the streams may pass the lost writes up to this position, which makes the loss final
 * @param acceptedThrough an operator has accepted the loss of writes up to this position
 * @param suspectedThrough a bound on the writes of two members that this replica has seen without their data, or 0. Their
 *     disks may still return, so it can fall, and does not spread to peers
 * @param lackedOriginIds the origins whose writes this node may have acknowledged on another disk, and with which this
 *     replica has not caught up since. It does not spread either
 */
public record ShardLoss(
        long fromPosition, long recordedThrough, long acceptedThrough, long suspectedThrough, NodeSet lackedOriginIds) {
    public static final ShardLoss NONE = new ShardLoss(0, 0, 0, 0, NodeSet.EMPTY);

    /** Returns whether a loss is recorded or suspected, and not accepted. */
    public boolean isOpen() {
        return getEndPosition() > acceptedThrough;
    }

    /** Returns whether the loss is open, and no returning disk can end it. */
    public boolean isFinal() {
        return recordedThrough > acceptedThrough;
    }

    public long getEndPosition() {
        return Math.max(recordedThrough, suspectedThrough);
    }

    /** Returns whether a lost write may be newer than {@code version}, which is null for an absent key. */
    public boolean maySupersede(@Nullable Version version) {
        return isOpen() && (version == null || version.timestamp() <= getEndPosition());
    }

    /** Returns whether {@link #uniteWith} would take nothing from {@code other}. */
    public boolean includes(ShardLoss other) {
        return recordedThrough >= other.recordedThrough && acceptedThrough >= other.acceptedThrough;
    }

    /** Adds what another replica has recorded and accepted. */
    public ShardLoss uniteWith(ShardLoss other) {
        return new ShardLoss(
                other.recordedThrough > recordedThrough ? other.fromPosition : fromPosition,
                Math.max(recordedThrough, other.recordedThrough),
                Math.max(acceptedThrough, other.acceptedThrough),
                suspectedThrough,
                lackedOriginIds);
    }

    /** Adds the positions in {@code (startPosition, endPosition]} to the recorded loss. */
    public ShardLoss recordRange(long startPosition, long endPosition) {
        return new ShardLoss(
                isFinal() ? Math.min(fromPosition, startPosition) : startPosition,
                Math.max(recordedThrough, endPosition),
                acceptedThrough,
                suspectedThrough,
                lackedOriginIds);
    }

    public ShardLoss acceptRecordedRange() {
        return new ShardLoss(fromPosition, recordedThrough, recordedThrough, suspectedThrough, lackedOriginIds);
    }

    public ShardLoss withSuspectedThrough(long position) {
        return new ShardLoss(fromPosition, recordedThrough, acceptedThrough, position, lackedOriginIds);
    }

    public ShardLoss withLackedOriginIds(NodeSet originIds) {
        return new ShardLoss(fromPosition, recordedThrough, acceptedThrough, suspectedThrough, originIds);
    }
}
