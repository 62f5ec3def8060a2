package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.createMalformed;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.Stamp;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Encodes a {@link Provenance} as caps that have no effect, so that earlier releases ignore it. A number is the position of a cap
 * with no origin, and a set of origins is a cap at the context's timestamp.
 *
 * <p>The fields are the stamp's time origin, its gap end unless that is 0 and last, and the operands. Each operand has its stamp,
 * maximum position, timestamp and cap count, and then the position and the origins of each cap.
 */
final class ProvenanceCodec {
    private ProvenanceCodec() {}

    /** {@code timestamp} is that of the context. */
    static List<Cap> encodeProvenance(Provenance provenance, long timestamp) {
        if (provenance.equals(Provenance.NONE)) {
            return List.of();
        }
        Cap timeOrigin = encodeNumber(provenance.stamp().timeOriginMicros());
        if (provenance.stamp().gapEnd() == 0 && provenance.operands().isEmpty()) {
            return List.of(timeOrigin);
        }
        var fields = new ArrayList<>(
                List.of(timeOrigin, encodeNumber(provenance.stamp().gapEnd())));
        for (Provenance.Operand operand : provenance.operands()) {
            fields.add(encodeNumber(operand.stamp().timeOriginMicros()));
            fields.add(encodeNumber(operand.stamp().gapEnd()));
            fields.add(encodeNumber(operand.maxPosition()));
            fields.add(encodeNumber(operand.limits().getTimestamp()));
            fields.add(encodeNumber(operand.limits().getCapCount()));
            for (Cap cap : operand.limits().getCaps()) {
                fields.add(encodeNumber(cap.position()));
                fields.add(new Cap(timestamp, cap.origins()));
            }
        }
        return fields;
    }

    /** {@code caps} are those of a context from the first that has no origin. */
    static Provenance decodeProvenance(List<Cap> caps) {
        if (caps.size() == 1) {
            return Provenance.of(new Stamp(caps.get(0).position(), 0));
        }
        Iterator<Cap> fields = caps.iterator();
        Stamp stamp = readStamp(fields);
        var operands = new ArrayList<Provenance.Operand>();
        while (fields.hasNext()) {
            if (operands.size() == Provenance.MAX_OPERAND_COUNT) {
                throw createMalformed("a context has more than " + Provenance.MAX_OPERAND_COUNT + " operands");
            }
            operands.add(readOperand(fields));
        }
        return Provenance.of(stamp, operands);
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

    private static Cap encodeNumber(long value) {
        return new Cap(value, NodeSet.EMPTY);
    }
}
