package io.causalkv.core.context;

import io.causalkv.core.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the limits of a {@link Context} come from. Only a limit inside a gap shows that a context depends on the writes that an
 * image has lost, and a union may raise that limit past the gap. A union of contexts with different stamps therefore keeps the
 * limits of its operands, until a node that knows all gaps below them has checked them.
 *
 * @param stamp applies to the context's own limits and dots, unless it is {@link Stamp#MIXED}
 * @param operands in ascending order of their distinct stamps; almost always empty
 */
public record Provenance(Stamp stamp, List<Operand> operands) {
    public static final Provenance NONE = new Provenance(Stamp.NONE, List.of());
    public static final int MAX_OPERAND_COUNT = 16;

    /** For all operands together. Each takes two of the fields that the encoding of a context allows for caps. */
    private static final int MAX_OPERAND_CAP_COUNT = 256;

    /** The size of those caps. It leaves most of {@link Limits#MAX_CONTEXT_CAP_BYTES} to the context's own. */
    private static final int MAX_OPERAND_CAP_BYTES = Limits.MAX_CONTEXT_CAP_BYTES / 4;

    private static final Comparator<Stamp> STAMP_ORDER =
            Comparator.comparingLong(Stamp::clockEpochMicros).thenComparingLong(Stamp::gapEnd);

    /**
     * The union of the operands that had one stamp.
     *
     * @param limits has no epoch, dot or provenance
     * @param maxPosition bounds their dots
     */
    public record Operand(Stamp stamp, Context limits, long maxPosition) {
        private Operand uniteWith(Operand other) {
            return new Operand(stamp, limits.uniteWith(other.limits), Math.max(maxPosition, other.maxPosition));
        }
    }

    public static Provenance of(Stamp stamp) {
        return new Provenance(stamp, List.of());
    }

    /** Returns the provenance with {@code operands}, of which it unites those with equal stamps. */
    public static Provenance of(Stamp stamp, List<Operand> operands) {
        if (operands.isEmpty()) {
            return of(stamp);
        }
        var operandsByStamp = new TreeMap<Stamp, Operand>(STAMP_ORDER);
        operands.forEach(operand -> operandsByStamp.merge(operand.stamp, operand, Operand::uniteWith));
        // Unlike List.copyOf, toList returns the class of the empty list, for which the request path has been compiled.
        List<Operand> united = operandsByStamp.size() <= MAX_OPERAND_COUNT
                ? operandsByStamp.values().stream().toList()
                : List.of(operands.stream().reduce(new Operand(Stamp.OLDEST, Context.EMPTY, 0), Operand::uniteWith));
        if (united.stream().mapToInt(operand -> operand.limits.getCapCount()).sum() <= MAX_OPERAND_CAP_COUNT
                && united.stream()
                                .mapToInt(operand -> operand.limits.getByteCount())
                                .sum()
                        <= MAX_OPERAND_CAP_BYTES) {
            return new Provenance(stamp, united);
        }
        return of(
                stamp,
                united.stream()
                        .map(operand -> new Operand(
                                Stamp.OLDEST, Context.of(0, operand.limits.getTimestamp()), operand.maxPosition))
                        .toList());
    }

    /** Returns the highest clock epoch of a stamp, or position of an operand. */
    public long getMaxPosition() {
        long position = stamp.clockEpochMicros();
        for (int index = 0; index < operands.size(); index++) {
            Operand operand = operands.get(index);
            position = Math.max(position, operand.stamp.clockEpochMicros());
            position = Math.max(position, Math.max(operand.maxPosition, operand.limits.getTimestamp()));
        }
        return position;
    }

    /** Returns this provenance with {@link Stamp#OLDEST} in place of each {@link Stamp#NONE}. */
    public Provenance replaceMissingStamps() {
        if (operands.isEmpty()) {
            return stamp.equals(Stamp.NONE) ? of(Stamp.OLDEST) : this;
        }
        return of(
                replaceMissingStamp(stamp),
                operands.stream()
                        .map(operand ->
                                new Operand(replaceMissingStamp(operand.stamp), operand.limits, operand.maxPosition))
                        .toList());
    }

    private static Stamp replaceMissingStamp(Stamp stamp) {
        return stamp.equals(Stamp.NONE) ? Stamp.OLDEST : stamp;
    }

    /** Returns the provenance of the union of two contexts. */
    static Provenance uniteProvenances(Context left, Context right) {
        Provenance first = left.getProvenance();
        Provenance second = right.getProvenance();
        if (first.equals(second) || (right.getTimestamp() == 0 && second.equals(NONE))) {
            return first;
        }
        if (left.getTimestamp() == 0 && first.equals(NONE)) {
            return second;
        }
        boolean hasSameStamp = first.stamp.equals(second.stamp);
        var operands = new ArrayList<>(hasSameStamp ? first.operands : left.listOperands());
        operands.addAll(hasSameStamp ? second.operands : right.listOperands());
        Provenance united = of(hasSameStamp ? first.stamp : Stamp.MIXED, operands);
        return united.equals(first) ? first : united;
    }

    /** Removes the operands of a request with {@code sent} that the node has checked, and left out of {@code received}. */
    public Provenance removeCheckedOperands(Context sent, Context received) {
        if (!stamp.equals(Stamp.MIXED) || received.getProvenance().stamp.equals(Stamp.NONE)) {
            return this;
        }
        List<Operand> checked = sent.listOperands();
        List<Stamp> receivedStamps =
                received.listOperands().stream().map(Operand::stamp).toList();
        List<Operand> remaining = operands.stream()
                .filter(operand -> !checked.contains(operand) || receivedStamps.contains(operand.stamp))
                .toList();
        return remaining.size() == 1 ? of(remaining.get(0).stamp) : new Provenance(stamp, remaining);
    }

    /** See {@link Stamp#equals}. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Provenance provenance
                && stamp.equals(provenance.stamp)
                && (operands.isEmpty() ? provenance.operands.isEmpty() : operands.equals(provenance.operands));
    }

    @Override
    public int hashCode() {
        return 31 * stamp.hashCode() + operands.hashCode();
    }

    /** See {@link Context#getByteCount}. */
    int getByteCount() {
        int byteCount = stamp.equals(Stamp.NONE) && operands.isEmpty() ? 0 : 32;
        for (int index = 0; index < operands.size(); index++) {
            byteCount += 128 + operands.get(index).limits.getByteCount();
        }
        return byteCount;
    }
}
