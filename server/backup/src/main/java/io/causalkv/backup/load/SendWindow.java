package io.causalkv.backup.load;

import io.causalkv.client.model.VersionedValue;
import java.util.List;

/**
 * Bounds the items in flight, with additive increase and multiplicative decrease. They are what an interruption makes a
 * load repeat. The weight of an item is 1, plus 1 for each KiB of its value.
 */
final class SendWindow {
    private static final int MIN_LIMIT = 256;
    private static final int INITIAL_LIMIT = 2048;

    /** Enough for 400,000 small items a second between continents, within an eighth of the heap. */
    private static final long MAX_LIMIT =
            Math.min(256 << 10, Runtime.getRuntime().maxMemory() / 8 / 1024);

    /** After the first overload, the limit grows by about this much in a round trip. Until then it doubles. */
    private static final int INCREMENT = 2048;

    private long limit = INITIAL_LIMIT;
    private long inFlightWeight;
    private int decreaseCount;

    /** Items in flight. {@code decreaseCount} is that of the window when they were sent. */
    record Permit(long weight, int decreaseCount) {}

    boolean isFull() {
        return inFlightWeight >= limit;
    }

    boolean isEmpty() {
        return inFlightWeight == 0;
    }

    Permit acquirePermit(List<VersionedValue> items) {
        long weight = items.size()
                + items.stream().mapToLong(item -> item.value().length).sum() / 1024;
        inFlightWeight += weight;
        return new Permit(weight, decreaseCount);
    }

    void releasePermit(Permit permit, boolean overloaded) {
        inFlightWeight -= permit.weight;
        if (permit.decreaseCount != decreaseCount) {
            return; // The outcome reflects an earlier limit.
        }
        if (overloaded) {
            decreaseCount++;
            limit = Math.max(MIN_LIMIT, limit * 3 / 4);
        } else {
            long increase = decreaseCount == 0 ? permit.weight : permit.weight * INCREMENT / Math.max(INCREMENT, limit);
            limit = Math.min(MAX_LIMIT, limit + Math.max(1, increase));
        }
    }
}
