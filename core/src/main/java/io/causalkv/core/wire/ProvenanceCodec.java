package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.createMalformed;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.Stamp;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Encodes a {@link Provenance} as caps that have no effect, so that earlier releases ignore it. A number is the position of a cap
 * with no origin, and a set of origins is a cap at the context's timestamp.
 *
 * <p>The fields are the stamp's clock epoch, its gap end unless that is 0 and last, and the operands. Each operand has its stamp,
 * maximum position, timestamp and cap count, and then the position and the origins of each cap.
 */
final class ProvenanceCodec {
    private static final int STAMP_FIELD_COUNT = 2;

    /** Without the fields of the operand's caps. */
    private static final int OPERAND_FIELD_COUNT = 5;

    private ProvenanceCodec() {}

    /** Returns the number of caps that {@link #writeProvenance} writes. */
    static int countFields(Provenance provenance) {
        List<Provenance.Operand> operands = provenance.operands();
        if (operands.isEmpty() && provenance.stamp().gapEnd() == 0) {
            return provenance.stamp().clockEpochMicros() == 0 ? 0 : 1;
        }
        int fieldCount = STAMP_FIELD_COUNT;
        for (int index = 0; index < operands.size(); index++) {
            fieldCount += OPERAND_FIELD_COUNT + 2 * operands.get(index).limits().getCapCount();
        }
        return fieldCount;
    }

    /** {@code timestamp} is that of the context, and {@code fieldCount} is from {@link #countFields}. */
    static void writeProvenance(ByteBuf output, Provenance provenance, int fieldCount, long timestamp) {
        if (fieldCount > 0) {
            writeNumber(output, provenance.stamp().clockEpochMicros(), timestamp);
        }
        if (fieldCount > 1) {
            writeNumber(output, provenance.stamp().gapEnd(), timestamp);
        }
        if (fieldCount > STAMP_FIELD_COUNT) {
            writeOperands(output, provenance.operands(), timestamp);
        }
    }

    /** The fields are the elements of {@code caps} from {@code firstIndex}, the first that has no origin. */
    static Provenance decodeProvenance(Cap[] caps, int firstIndex) {
        int fieldCount = caps.length - firstIndex;
        var stamp = new Stamp(caps[firstIndex].position(), fieldCount == 1 ? 0 : caps[firstIndex + 1].position());
        return fieldCount <= STAMP_FIELD_COUNT
                ? Provenance.of(stamp)
                : Provenance.of(stamp, decodeOperands(caps, firstIndex + STAMP_FIELD_COUNT));
    }

    private static void writeOperands(ByteBuf output, List<Provenance.Operand> operands, long timestamp) {
        for (Provenance.Operand operand : operands) {
            writeNumber(output, operand.stamp().clockEpochMicros(), timestamp);
            writeNumber(output, operand.stamp().gapEnd(), timestamp);
            writeNumber(output, operand.maxPosition(), timestamp);
            writeNumber(output, operand.limits().getTimestamp(), timestamp);
            writeNumber(output, operand.limits().getCapCount(), timestamp);
            for (Cap cap : operand.limits().getCaps()) {
                writeNumber(output, cap.position(), timestamp);
                ContextCodec.writeCap(output, timestamp, cap.origins(), timestamp);
            }
        }
    }

    private static List<Provenance.Operand> decodeOperands(Cap[] caps, int firstIndex) {
        Iterator<Cap> fields = Arrays.asList(caps).listIterator(firstIndex);
        var operands = new ArrayList<Provenance.Operand>();
        while (fields.hasNext()) {
            if (operands.size() == Provenance.MAX_OPERAND_COUNT) {
                throw createMalformed("a context has more than " + Provenance.MAX_OPERAND_COUNT + " operands");
            }
            operands.add(readOperand(fields));
        }
        return operands;
    }

    private static Provenance.Operand readOperand(Iterator<Cap> fields) {
        Stamp stamp = readStamp(fields);
        long maxPosition = readField(fields).position();
        long timestamp = readField(fields).position();
        var caps = new ArrayList<Cap>();
        for (long remainingCount = readField(fields).position(); remainingCount > 0; remainingCount--) {
            caps.add(new Cap(readField(fields).position(), readField(fields).origins()));
        }
        return new Provenance.Operand(stamp, Context.of(0, timestamp, caps), maxPosition);
    }

    private static Stamp readStamp(Iterator<Cap> fields) {
        return new Stamp(readField(fields).position(), readField(fields).position());
    }

    private static Cap readField(Iterator<Cap> fields) {
        if (!fields.hasNext()) {
            throw createMalformed("the provenance of a context ends inside an operand");
        }
        return fields.next();
    }

    private static void writeNumber(ByteBuf output, long value, long timestamp) {
        ContextCodec.writeCap(output, value, NodeSet.EMPTY, timestamp);
    }
}
