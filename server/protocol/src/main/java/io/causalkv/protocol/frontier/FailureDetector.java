package io.causalkv.protocol.frontier;

import io.causalkv.protocol.node.LocalNode;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/** The failure detection of reports and summaries. */
final class FailureDetector {
    private FailureDetector() {}

    /**
     * Returns the elements that have not timed out. In the half timeout after one times out, those that have been
     * silent for almost as long are dropped with it, so that nodes which fail together are capped together.
     */
    static <T> List<T> selectCurrent(LocalNode node, Collection<T> elements, ToLongFunction<T> getHeardAtMicros) {
        long expiredBeforeMicros = node.getMonotonicMicros() - node.getTimeoutMicros();
        long lastExpiredMicros = elements.stream()
                .mapToLong(getHeardAtMicros)
                .filter(heardAtMicros -> heardAtMicros < expiredBeforeMicros)
                .max()
                .orElse(Long.MIN_VALUE);
        return elements.stream()
                .filter(element ->
                        getHeardAtMicros.applyAsLong(element) > lastExpiredMicros + node.getTimeoutMicros() / 2)
                .toList();
    }
}
