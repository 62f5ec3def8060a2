package io.causalkv.audit.check;

import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.FaultState.Outage;
import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Window;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which partitions of one cohort had to be served in a window, judged from the faults and the history alone. */
final class PartitionAvailability {
    /** A write that began this long before a fault has reached every replica. It exceeds the client's timeout. */
    private static final long REPLICATION_MICROS = 6_000_000;

    private final FaultState faults;
    private final List<List<String>> replicaSites;
    private final List<List<String>> liveReplicaSites;
    /** The partitions of which only failed replicas may hold a write, so that a read may be refused. */
    private final Set<Integer> partitionsInDoubt = new HashSet<>();

    PartitionAvailability(int cohort, List<Operation> operations, Window window) {
        faults = window.faults();
        replicaSites = window.replicaSites().get(cohort);
        liveReplicaSites = replicaSites.stream()
                .map(sites ->
                        sites.stream().filter(site -> !faults.isSiteDown(site)).toList())
                .toList();
        for (Operation operation : operations) {
            if (operation.kind() == Operation.Kind.WRITE && !faults.outages().isEmpty()) {
                operation.items().stream()
                        .map(Item::getPartition)
                        .filter(partition -> isWriteInDoubt(partition, operation.startMicros()))
                        .forEach(partitionsInDoubt::add);
            }
        }
    }

    boolean hasTwoLiveReplicas(Item item) {
        return liveReplicaSites.get(item.getPartition()).size() >= 2;
    }

    boolean canServeItem(Operation operation, Item item) {
        // The live sites are connected, and a node forwards the requests of a client that reaches no replica.
        return !liveReplicaSites.get(item.getPartition()).isEmpty()
                && (operation.kind() == Operation.Kind.WRITE
                        ? hasTwoLiveReplicas(item)
                        : !partitionsInDoubt.contains(item.getPartition()));
    }

    /** Returns whether the write was in transit when a replica failed, or each live replica was down during it. */
    private boolean isWriteInDoubt(int partition, long writeMicros) {
        List<Outage> concurrentOutages = faults.outages().stream()
                .filter(outage -> writeMicros >= outage.beginMicros() - REPLICATION_MICROS
                        && writeMicros - Window.DETECTION_MICROS < outage.healMicros()
                        && replicaSites.get(partition).contains(outage.site()))
                .toList();
        boolean wasInTransit = concurrentOutages.stream()
                .anyMatch(
                        outage -> outage.isActive() && writeMicros - Window.DETECTION_MICROS < outage.completeMicros());
        List<String> liveSites = liveReplicaSites.get(partition);
        return wasInTransit
                || (liveSites.size() < replicaSites.get(partition).size()
                        && concurrentOutages.stream().map(Outage::site).toList().containsAll(liveSites));
    }
}
