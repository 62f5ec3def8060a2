package io.causalkv.protocol.state;

import io.causalkv.core.context.Dot;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one stream that {@code decidedThrough} has passed without a decision. A busy shard has thousands while its gaps are open,
 * so reads use an index. A write that commits is removed lazily.
 */
public final class UndecidedGapWrites {
    private final List<UnsettledWrite> writes = new ArrayList<>();

    /** Both index {@link #writes}, unless {@link #dots} is null. */
    private final Long2ObjectOpenHashMap<UnsettledWrite> writesByPosition = new Long2ObjectOpenHashMap<>(0);

    private @Nullable ListedDots dots = ListedDots.EMPTY;

    /** The committed writes that {@link #isUndecided} has met. Once they are as many as the writes, they have paid for a new index. */
    private int committedVisitCount;

    /** Returns the undecided writes, in the order of their addition. The list is valid until the next change. */
    List<UnsettledWrite> listWrites() {
        if (!writes.isEmpty() && writes.removeIf(UnsettledWrite::isCommitted)) {
            discardIndex();
        }
        return Collections.unmodifiableList(writes);
    }

    public boolean isEmpty() {
        return writes.isEmpty()
                || (writes.getLast().isCommitted() && listWrites().isEmpty());
    }

    /** Returns the dots of all undecided writes, and of some committed ones, which {@link #isUndecided} tells apart. */
    public ListedDots getDots() {
        if (dots == null || committedVisitCount > writes.size()) {
            List<UnsettledWrite> undecided = listWrites();
            undecided.forEach(write -> writesByPosition.put(write.getPosition(), write));
            dots = ListedDots.EMPTY.addDots(
                    undecided.stream().map(UnsettledWrite::toDot).toList());
            committedVisitCount = 0;
        }
        return dots;
    }

    /** {@code dot} must be from the last result of {@link #getDots}. */
    public boolean isUndecided(Dot dot) {
        boolean isCommitted = writesByPosition.get(dot.position()).isCommitted();
        committedVisitCount += isCommitted ? 1 : 0;
        return !isCommitted;
    }

    void addWrite(UnsettledWrite write) {
        writes.add(write);
        discardIndex();
    }

    void removeWrite(UnsettledWrite write) {
        writes.remove(write);
        discardIndex();
    }

    private void discardIndex() {
        if (dots != null) {
            dots = null;
            writesByPosition.clear();
            writesByPosition.trim();
        }
    }
}
