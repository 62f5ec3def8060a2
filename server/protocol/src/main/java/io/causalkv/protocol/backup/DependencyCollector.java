package io.causalkv.protocol.backup;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.state.DurableState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the {@link Dependencies} of the rows and writes of one export. */
final class DependencyCollector {
    private final DurableState state;
    private final Set<Dot> dots = new LinkedHashSet<>();
    private Context limits = Context.EMPTY;

    DependencyCollector(DurableState state) {
        this.state = state;
    }

    /** {@code settleFrontier} must cover the store that had {@code rows}. */
    void addRows(List<Row> rows, Context settleFrontier) {
        long maxPosition = 0;
        for (Row row : rows) {
            maxPosition = Math.max(maxPosition, row.position());
            row.residualDots().forEach(this::addDot);
        }
        addLimits(settleFrontier, maxPosition);
    }

    void addContext(Context context) {
        addLimits(context, context.getTimestamp());
        context.getDots().forEach(this::addDot);
    }

    Dependencies toDependencies() {
        return new Dependencies(limits, List.copyOf(dots));
    }

    private void addDot(Dot dot) {
        if (state.coversDot(state.getFrontier(), dot)) {
            addLimits(state.getFrontier(), dot.position());
        } else {
            dots.add(dot);
        }
    }

    private void addLimits(Context context, long maxPosition) {
        limits = limits.uniteWith(context.truncateAt(maxPosition));
    }
}
