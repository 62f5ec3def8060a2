package io.causalkv.protocol.message;

import io.causalkv.core.Version;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.regex.Pattern;

/**
 * The cluster's record of one import or restore. It keeps the purge horizon below the import's versions, so that the
 * tombstone of every later delete still exists when an imported record arrives.
 *
 * @param name identifies the import
 * @param owner the user who began it
 * @param minTimestamp the lowest timestamp of its versions
 * @param maxTimestamp the highest timestamp of its versions
 * @param finishedParts the indexes, from 0, of the parts whose records are all saved. Never modified
 * @param endPosition {@link #ACTIVE} until the import is finished or cancelled. Afterwards, the position that all
 *     replicas must have settled, by more than the maximum version age, before the horizon passes {@code minTimestamp}
 */
public record PurgeHold(
        String name,
        String owner,
        long minTimestamp,
        long maxTimestamp,
        int partCount,
        BitSet finishedParts,
        long endPosition) {
    public static final long ACTIVE = 0;
    public static final int MAX_PART_COUNT = 4096;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    public PurgeHold {
        checkName(name);
        if (minTimestamp < 1 || maxTimestamp < minTimestamp || endPosition < 0) {
            throw new IllegalArgumentException("minTimestamp=" + minTimestamp + ", maxTimestamp=" + maxTimestamp
                    + " and endPosition=" + endPosition + " are inconsistent");
        }
        if (partCount < Math.max(1, finishedParts.length()) || partCount > MAX_PART_COUNT) {
            throw new IllegalArgumentException("partCount=" + partCount + " is outside [1, " + MAX_PART_COUNT
                    + "], or below a finished part's number");
        }
    }

    public static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("the name of an import must match " + NAME);
        }
    }

    public static PurgeHold createActive(
            String name, String owner, long minTimestamp, long maxTimestamp, int partCount) {
        return new PurgeHold(name, owner, minTimestamp, maxTimestamp, partCount, new BitSet(), ACTIVE);
    }

    public boolean isActive() {
        return endPosition == ACTIVE;
    }

    public boolean isFinished() {
        return finishedParts.cardinality() == partCount;
    }

    /** Returns whether the import may still write {@code version}. */
    public boolean admitsVersion(Version version) {
        return isActive() && version.timestamp() >= minTimestamp && version.timestamp() <= maxTimestamp;
    }

    public PurgeHold withFinishedPart(int partIndex) {
        var parts = (BitSet) finishedParts.clone();
        parts.set(partIndex);
        return new PurgeHold(name, owner, minTimestamp, maxTimestamp, partCount, parts, endPosition);
    }

    /** Returns an ended hold whose {@code endPosition} is at least {@code position}. */
    public PurgeHold withEnd(long position) {
        long newEndPosition = Math.max(Math.max(endPosition, maxTimestamp), position);
        return new PurgeHold(name, owner, minTimestamp, maxTimestamp, partCount, finishedParts, newEndPosition);
    }

    /** Combines two states of one import. It is commutative, associative and idempotent, so all nodes converge. */
    public PurgeHold mergeWith(PurgeHold other) {
        var parts = (BitSet) finishedParts.clone();
        parts.or(other.finishedParts);
        return new PurgeHold(
                name,
                owner.compareTo(other.owner) <= 0 ? owner : other.owner,
                Math.min(minTimestamp, other.minTimestamp),
                Math.max(maxTimestamp, other.maxTimestamp),
                Math.max(partCount, other.partCount),
                parts,
                Math.max(endPosition, other.endPosition));
    }

    public static void writeHold(ByteBuf output, PurgeHold hold) {
        Fields.writeString(output, hold.name);
        Fields.writeString(output, hold.owner);
        output.writeLong(hold.minTimestamp).writeLong(hold.maxTimestamp).writeShort(hold.partCount);
        Fields.writeBytes(output, hold.finishedParts.toByteArray());
        output.writeLong(hold.endPosition);
    }

    public static PurgeHold readHold(ByteBuf input) {
        return new PurgeHold(
                Fields.readString(input),
                Fields.readString(input),
                input.readLong(),
                input.readLong(),
                input.readUnsignedShort(),
                BitSet.valueOf(Fields.readBytes(input)),
                input.readLong());
    }
}
