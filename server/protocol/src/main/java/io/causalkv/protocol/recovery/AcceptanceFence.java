package io.causalkv.protocol.recovery;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.ShardLoss;
import io.causalkv.protocol.node.ConflictingDiskException;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Stops a node whose disk has missed an acceptance. Every member takes part in one, so the node had another disk then. This
 * one may have writes that were given up, and under clocks that were ahead they would supersede those made since.
 */
public final class AcceptanceFence {
    private AcceptanceFence() {}

    /**
     * Call it before {@code replica} adopts {@code peerLoss}. That peer has copied nothing from this disk, because it needs the
     * echo of its status first.
     *
     * @throws ConflictingDiskException if the node must stop, and keep its data
     */
    public static void checkAcceptance(LocalNode node, Replica replica, ShardLoss peerLoss) {
        ShardLoss loss = replica.getLoss();
        // Commit 448517e1 accepts a loss without a merge, and while members are down.
        boolean mayHaveBeenInUse =
                !FeatureLevels.hasLevel5(node.getMap()) && !loss.remount().retainsWrites();
        if (peerLoss.acceptedThrough() > Math.max(loss.acceptedThrough(), loss.filledThrough())
                && replica.hasContents()
                && !mayHaveBeenInUse) {
            throw new ConflictingDiskException(
                    "the loss of shard " + replica.getShard().id() + " was accepted at "
                            + Instant.EPOCH.plus(peerLoss.acceptedThrough(), ChronoUnit.MICROS)
                            + " without this data directory, whose values would overwrite those written since, or undo deletes; start the node with the"
                            + " directory that it has used meanwhile, or with an empty one. 'causalkv node --salvage' reads this one");
        }
    }
}
