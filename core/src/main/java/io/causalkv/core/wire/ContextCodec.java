package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.createMalformed;
import static io.causalkv.core.wire.Fields.readNodeId;
import static io.causalkv.core.wire.Fields.readVarInt;
import static io.causalkv.core.wire.Fields.readVarLong;
import static io.causalkv.core.wire.Fields.writeVarLong;

import io.causalkv.core.Invariants;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.SortKeyDigest;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Locale;

/**
 * The encoding of a {@link Context}: 10 bytes, plus about 12 for each dot, 2 or 8 for its digest, and 8 for each cap.
 *
 * <p>The digests precede the caps, in the order of their dots. Each is encoded as a cap with no origin, which release 0.1.0
 * ignores, so its clients read every reply and token. The provenance follows the caps in a similar way; see {@link ProvenanceCodec}.
 */
public final class ContextCodec {
    public static final long MAX_POSITION = (1L << 56) - 1;

    /** Later dots lose their digests, so that the count of digests and caps stays within what 0.1.0 accepts. */
    private static final int MAX_DIGEST_COUNT = 1024;

    /** An operand has five fields, and two for each of its caps. */
    private static final int MAX_PROVENANCE_FIELD_COUNT =
            3 + Provenance.MAX_OPERAND_COUNT * (5 + 2 * (Limits.MAX_NODE_ID + 1));

    /** Marks the position of a single dot that is followed by its digest. */
    private static final long DIGEST_FLAG = Long.MIN_VALUE;

    private static final long[] NO_DIGESTS = {};
    private static final NodeSet SEPARATOR_ORIGINS = NodeSet.of(0);

    private ContextCodec() {}

    public static void writeContext(ByteBuf output, Context context) {
        long timestamp = context.getTimestamp();
        Invariants.checkInvariant(
                timestamp >= 0 && context.getMaxPosition() <= MAX_POSITION,
                "timestamp=%d or maxPosition=%d does not fit seven bytes",
                timestamp,
                context.getMaxPosition());
        // Seven bytes of timestamp, and one of dot count that escapes to a variable-length integer.
        output.writeLong(timestamp << 8 | Math.min(context.getDotCount(), 0xFF));
        if (context.getDotCount() >= 0xFF) {
            writeVarLong(output, context.getDotCount());
        }
        writeVarLong(output, context.getEpoch());
        int digestCount = Math.min(context.getDotCount(), MAX_DIGEST_COUNT);
        while (digestCount > 0 && !context.getDot(digestCount - 1).hasDigest()) {
            digestCount--;
        }
        int provenanceFieldCount = ProvenanceCodec.countFields(context.getProvenance());
        // Without a cap before it, a reader would take the provenance for further digests.
        boolean needsSeparator =
                provenanceFieldCount > 0 && context.getCapCount() == 0 && digestCount < context.getDotCount();
        writeVarLong(output, digestCount + context.getCapCount() + (needsSeparator ? 1 : 0) + provenanceFieldCount);
        for (int index = 0; index < digestCount; index++) {
            // The position of a cap is the timestamp minus this value, and must not be negative.
            long digest = context.getDot(index).digest();
            writeVarLong(output, digest <= timestamp ? digest : -digest);
            output.writeByte(0);
        }
        for (int index = 0; index < context.getCapCount(); index++) {
            writeCap(
                    output,
                    context.getCap(index).position(),
                    context.getCap(index).origins(),
                    timestamp);
        }
        if (needsSeparator) {
            writeCap(output, timestamp, SEPARATOR_ORIGINS, timestamp);
        }
        ProvenanceCodec.writeProvenance(output, context.getProvenance(), provenanceFieldCount, timestamp);
        long previous = timestamp;
        for (int index = 0; index < context.getDotCount(); index++) {
            Dot dot = context.getDot(index);
            long delta = dot.position() - previous;
            writeVarLong(output, delta << 1 ^ delta >> 63);
            writeVarLong(output, dot.origin());
            output.writeLong(dot.locator());
            previous = dot.position();
        }
    }

    static void writeCap(ByteBuf output, long position, NodeSet origins, long timestamp) {
        writeVarLong(output, timestamp - position);
        writeNodeSet(output, origins);
    }

    /** Reads any context that {@link #writeContext} can write, so that a node logs and sends nothing undecodable. */
    public static Context readContext(ByteBuf input) {
        // The origins of the caps are disjoint and not empty.
        return readContext(
                input, Limits.MAX_NODE_ID + 1 + MAX_PROVENANCE_FIELD_COUNT, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** Reads the context of a request or a token, within limits that bound the memory that it takes. */
    public static Context readClientContext(ByteBuf input) {
        return readContext(input, Limits.MAX_CONTEXT_CAPS, Limits.MAX_CONTEXT_CAP_BYTES, Limits.MAX_CONTEXT_DOTS);
    }

    private static Context readContext(ByteBuf input, int maxCapCount, int maxCapBytes, int maxDotCount) {
        long header = input.readLong();
        long timestamp = header >>> 8;
        int dotCount = (header & 0xFF) < 0xFF
                ? (int) header & 0xFF
                : readVarInt(input, Math.min(input.readableBytes(), maxDotCount));
        int epoch = readVarInt(input);
        int capCount = readVarInt(input, maxCapCount + Math.min(dotCount, MAX_DIGEST_COUNT));
        long[] digests = capCount == 0 ? NO_DIGESTS : readDigests(input, Math.min(capCount, dotCount));
        capCount -= digests.length;
        if (capCount > maxCapCount) {
            throw createMalformed("a context has " + capCount + " caps; the limit is " + maxCapCount);
        }
        Context limits = capCount == 0
                ? Context.of(epoch, timestamp)
                : readLimits(input, epoch, timestamp, capCount, maxCapBytes);
        if (dotCount == 0) {
            return limits;
        }
        Dot[] dots = new Dot[dotCount];
        long position = timestamp;
        for (int index = 0; index < dotCount; index++) {
            long zigzag = readVarLong(input);
            position = checkPosition(position + (zigzag >>> 1 ^ -(zigzag & 1)));
            dots[index] = new Dot(
                    readNodeId(input),
                    position,
                    input.readLong(),
                    index < digests.length ? digests[index] : SortKeyDigest.UNKNOWN);
        }
        return limits.addDots(dots);
    }

    /** Reads up to {@code maxCount} digests, and stops before the first cap. */
    private static long[] readDigests(ByteBuf input, int maxCount) {
        long[] digests = new long[maxCount];
        for (int index = 0; index < maxCount; index++) {
            int offset = input.readerIndex();
            long value = readVarLong(input);
            if (input.readByte() != 0) {
                input.readerIndex(offset);
                return Arrays.copyOf(digests, index);
            }
            digests[index] = checkDigest(value < 0 ? -value : value);
        }
        return digests;
    }

    /** A method of its own, so that the first cap does not deoptimize the caller. See journal/jit-compilation.md. */
    private static Context readLimits(ByteBuf input, int epoch, long timestamp, int capCount, int maxCapBytes) {
        if (capCount > input.readableBytes()) {
            throw createMalformed("a context has " + capCount + " caps in " + input.readableBytes() + " bytes");
        }
        Cap[] caps = new Cap[capCount];
        long capBytes = 0;
        for (int index = 0; index < capCount; index++) {
            caps[index] = new Cap(checkPosition(timestamp - readVarLong(input)), readNodeSet(input));
            capBytes += caps[index].origins().getBitSetBytes();
            if (capBytes > maxCapBytes) {
                throw createMalformed("the caps of a context take more than " + maxCapBytes + " bytes of memory");
            }
        }
        int capEnd = 0;
        while (capEnd < capCount && !caps[capEnd].origins().isEmpty()) {
            capEnd++;
        }
        return Context.of(
                epoch,
                timestamp,
                Arrays.copyOf(caps, capEnd),
                capEnd == capCount ? Provenance.NONE : ProvenanceCodec.decodeProvenance(caps, capEnd));
    }

    public static void writeDot(ByteBuf output, Dot dot) {
        writeVarLong(output, dot.origin());
        output.writeLong(dot.position() | (dot.hasDigest() ? DIGEST_FLAG : 0)).writeLong(dot.locator());
        if (dot.hasDigest()) {
            output.writeLong(dot.digest());
        }
    }

    public static Dot readDot(ByteBuf input) {
        int origin = readNodeId(input);
        long position = input.readLong();
        return (position & DIGEST_FLAG) == 0
                ? new Dot(origin, position, input.readLong())
                : new Dot(origin, position & ~DIGEST_FLAG, input.readLong(), checkDigest(input.readLong()));
    }

    /** See {@link NodeSetCodec}. */
    public static void writeNodeSet(ByteBuf output, NodeSet nodes) {
        NodeSetCodec.writeNodeSet(output, nodes);
    }

    public static NodeSet readNodeSet(ByteBuf input) {
        return NodeSetCodec.readNodeSet(input);
    }

    private static long checkDigest(long digest) {
        if (digest < 0 || digest > SortKeyDigest.MAX_VALUE) {
            throw createMalformed("digest " + digest + " is outside [0, " + SortKeyDigest.MAX_VALUE + "]");
        }
        return digest;
    }

    private static long checkPosition(long position) {
        if (position < 0 || position > MAX_POSITION) {
            throw createMalformed(String.format(Locale.ROOT, "position %d is outside [0, %d]", position, MAX_POSITION));
        }
        return position;
    }
}
