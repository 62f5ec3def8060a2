package io.causalkv.protocol.backup;

import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.state.Replica;
import java.util.List;

/**
 * The replicas into which a node may ingest the rows of a restore.
 *
 * @param changeCount grows when one of {@code replicas} loses rows, or copies them from a peer
 */
public record IngestionScope(int epoch, LocatorSet locators, List<Replica> replicas, long changeCount) {
    /** Returns whether the replicas still have every row that was ingested under {@code earlier}. */
    public boolean hasSameReplicas(IngestionScope earlier) {
        return replicas.equals(earlier.replicas) && changeCount == earlier.changeCount;
    }
}
