package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.List;

/**
 * Checks that the key of an acknowledged write which no disk holds is refused, even to a new session. That the other
 * writes survive is checked by {@link CopyChecker} and {@link ConvergenceChecker}.
 *
 * <p>Use it only when every node that still has a disk is running, and has heard from the others.
 */
public record LossChecker(SimulatedCluster cluster, WriteLedger ledger) {
    /** Sends the reads. A wrong reply throws when the simulation delivers it. */
    public void probeLostWrites() {
        for (WriteRecord write : listLostWrites()) {
            if (write.wasAcknowledged() && !isPurged(write)) {
                cluster.getEnvironment().counters().incrementSum("oracle.lost_writes_probed");
                cluster.getReplicas(write.getKey()).forEach(replica -> probeReplica(replica, write));
            }
        }
    }

    /** Exempts the writes that are lost by now from the final check, because the operator accepts their loss. */
    public void excuseLostWrites() {
        // A range that is damaged on every replica can bring back a value whose tombstone was purged.
        boolean hasLostRanges = cluster.getEnvironment().counters().getSum("event.ranges_lost") > 0;
        listLostWrites().stream()
                .filter(write -> hasLostRanges || !isPurged(write))
                .forEach(write -> write.lossAccepted = true);
    }

    private void probeReplica(SimulatedNode replica, WriteRecord write) {
        var request = new Request.Get(0, write.getKey(), Context.EMPTY, Request.ReadMode.LATEST, true);
        replica.runAction(protocol -> protocol.handleRequest(request, reply -> {
            if (reply instanceof Reply.Value value
                    && (value.version() == null || write.getVersion().isNewerThan(value.version()))) {
                throw new Violation(
                        Violation.Kind.STALE_READ,
                        "no disk holds %s, but %s answers %s".formatted(write, replica, reply));
            }
        }));
    }

    private List<WriteRecord> listLostWrites() {
        List<NodeCopies> disks = cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .map(NodeCopies::readCopies)
                .toList();
        return ledger.getKeys().stream()
                .flatMap(key -> ledger.getWrites(key).stream())
                .filter(write -> write.wasAcknowledged() || write.wasRead)
                .filter(write -> disks.stream().noneMatch(disk -> disk.holdsWrite(write)))
                .toList();
    }

    private boolean isPurged(WriteRecord write) {
        Key key = write.getKey();
        return ledger.getWrites(key).stream()
                .anyMatch(other -> !other.purgingNodeIds.isEmpty() && !write.isNewerThan(other));
    }
}
