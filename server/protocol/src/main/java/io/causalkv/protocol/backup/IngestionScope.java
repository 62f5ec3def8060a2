package io.causalkv.protocol.backup;

import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.state.Replica;
import java.util.List;
import java.util.Set;

/**
 * The replicas into which a node may ingest the rows of a restore.
 *
 * @param changeCount grows when one of {@code replicas} loses rows, or copies them from a peer
 */
public record IngestionScope(int epoch, LocatorSet locators, List<Replica> replicas, long changeCount) {
    /** Returns the locators of {@code keyspaces}, or all if that is empty. */
    public static LocatorRanges findKeyspaceRanges(Set<String> keyspaces) {
        return keyspaces.stream()
                .mapToInt(Locator::computeTag)
                .mapToObj(tag -> LocatorRanges.between(Locator.of(tag, 0, 0), Locator.of(tag + 1, 0, 0) - 1))
                .reduce(LocatorRanges::uniteWith)
                .orElse(LocatorRanges.FULL);
    }

    /** Returns whether the replicas still have every row that was ingested under {@code earlier}. */
    public boolean hasSameReplicas(IngestionScope earlier) {
        return replicas.equals(earlier.replicas) && changeCount == earlier.changeCount;
    }
}
