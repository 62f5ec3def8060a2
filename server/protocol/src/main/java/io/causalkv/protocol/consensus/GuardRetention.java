package io.causalkv.protocol.consensus;

import io.causalkv.protocol.model.ClosedGuards;
import io.causalkv.protocol.model.Guard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** A leader's view of the {@link ClosedGuards} of its register. It collects their next change, and bounds their age and size. */
final class GuardRetention {
    /** Beyond it, the oldest guards give way to the floor, which refuses more writes. */
    static final int MAX_BYTES = 3 << 20;

    /** Moving the floor makes each member index all guards again. */
    private static final long MIN_FLOOR_STEP_MICROS = 1_000_000;

    private record Retained(long maxTimestamp, int byteCount) {}

    private final Queue<Retained> retained = new PriorityQueue<>(Comparator.comparingLong(Retained::maxTimestamp));
    private final List<Guard> added = new ArrayList<>();
    private long byteCount;
    private long floor;

    /** Continues with {@code recovered}, which the register has. */
    void recoverGuards(ClosedGuards recovered) {
        floor = recovered.floor();
        recovered.guards().forEach(this::countGuard);
    }

    void addGuard(Guard guard) {
        if (guard.computeMaxTimestamp() > floor) {
            added.add(guard);
            countGuard(guard);
        }
    }

    /** Returns the change since the last call. No guard is needed up to the timestamp {@code horizon}. */
    ClosedGuards takeChange(long horizon) {
        long previousFloor = floor;
        if (byteCount > MAX_BYTES
                || (!retained.isEmpty() && retained.element().maxTimestamp <= horizon - MIN_FLOOR_STEP_MICROS)) {
            while (!retained.isEmpty()
                    && (byteCount > MAX_BYTES * 3 / 4 || retained.element().maxTimestamp <= Math.max(floor, horizon))) {
                Retained oldest = retained.remove();
                byteCount -= oldest.byteCount;
                floor = Math.max(floor, oldest.maxTimestamp);
            }
        }
        var change = new ClosedGuards(floor == previousFloor ? 0 : floor, List.copyOf(added));
        added.clear();
        return change;
    }

    private void countGuard(Guard guard) {
        retained.add(new Retained(guard.computeMaxTimestamp(), guard.getByteCount()));
        byteCount += guard.getByteCount();
    }
}
