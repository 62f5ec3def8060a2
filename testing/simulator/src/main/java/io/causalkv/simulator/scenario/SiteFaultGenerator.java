package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Draws faults of the lease grantors of {@link Scenario#SESSION_SITE_ID}. */
final class SiteFaultGenerator {
    private static final List<NodeAction> RESTART_ACTIONS =
            List.of(NodeAction.POWER_LOSS, NodeAction.WIPE, NodeAction.OLD_DISK, NodeAction.LOST_SITE_PASTS);

    private final SeededRandom random;
    private final ClusterMap map;
    private final List<Integer> leaseGrantorIds;
    private final List<Fault> faults = new ArrayList<>();

    SiteFaultGenerator(SeededRandom random, ClusterMap map) {
        this.random = random;
        this.map = map;
        leaseGrantorIds = LeaseGrantors.selectFor(map, Scenario.SESSION_SITE_ID).nodeIds().stream()
                .boxed()
                .toList();
    }

    List<Fault> drawFaults(long firstStartMicros) {
        long startMicros = firstStartMicros + random.nextLong(2 * SECOND);
        if (random.drawChance(0.3)) {
            addIsolation(startMicros);
        } else {
            startMicros = addStrandedWrites(startMicros);
        }
        if (random.drawChance(0.8)) {
            addRestarts(startMicros);
        }
        if (random.nextBoolean()) {
            addSuspensions(firstStartMicros);
        }
        return faults;
    }

    /** The suspensions do not overlap. Most outlast a lease, which the suspended clocks do not show. */
    private void addSuspensions(long firstStartMicros) {
        long endMicros = firstStartMicros;
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            var suspension = new Fault(
                    NodeAction.SUSPEND,
                    Scope.ofNodes(
                            random.drawSample(leaseGrantorIds, random.nextInt(1, (leaseGrantorIds.size() + 3) / 2))),
                    endMicros + random.drawBetween(MILLISECOND, 2 * SECOND),
                    random.drawBetween(500 * MILLISECOND, 4 * SECOND));
            faults.add(suspension);
            endMicros = suspension.getEndMicros();
        }
    }

    /** The site's initial nodes reach their clients and each other, but no other node, and so miss later maps. */
    private void addIsolation(long startMicros) {
        Scope siteNodes = Scope.ofNodes(map.getNodes().stream()
                .filter(node -> node.siteId() == Scenario.SESSION_SITE_ID)
                .map(Node::id)
                .toList());
        LinkAction action =
                LinkAction.dropMessages(siteNodes.invertScope(), Direction.BOTH).restrictToType(PeerMessage.class);
        faults.add(new Fault(action, siteNodes, startMicros, random.drawBetween(6 * SECOND, 14 * SECOND)));
    }

    /**
     * Two replicas acknowledge writes that reach no other, and then fail. One is at the session's site if possible, and no
     * reachable peer can expose a rollback of its disk. Returns the time of the failure.
     */
    private long addStrandedWrites(long startMicros) {
        List<Member> members = random.drawElement(map.getShards()).members();
        List<Integer> pairIds = random.drawSample(members, members.size()).stream()
                .map(Member::nodeId)
                .sorted(Comparator.comparing(nodeId -> map.getNode(nodeId).siteId() != Scenario.SESSION_SITE_ID))
                .limit(2)
                .toList();
        Scope pair = Scope.ofNodes(pairIds);
        long leadMicros = random.drawBetween(300 * MILLISECOND, 3 * SECOND);
        long failureMicros = startMicros + leadMicros;
        LinkAction action = LinkAction.dropMessages(pair.invertScope(), Direction.OUTBOUND)
                .restrictToType(PeerMessage.ShardMessage.class);
        faults.add(new Fault(action, pair, startMicros, leadMicros));
        faults.add(new Fault(NodeAction.COPY_DISK, Scope.ofNodes(leaseGrantorIds), startMicros, 1));
        faults.add(new Fault(
                random.drawElement(RESTART_ACTIONS),
                Scope.ofNodes(pairIds.getFirst()),
                failureMicros,
                random.drawBetween(MILLISECOND, random.drawOne(SECOND, 10 * SECOND))));
        faults.add(new Fault(
                NodeAction.POWER_LOSS,
                Scope.ofNodes(pairIds.getLast()),
                failureMicros,
                random.drawBetween(4 * SECOND, 12 * SECOND)));
        return failureMicros;
    }

    /** Some or all lease grantors restart repeatedly, each with its own loss. */
    private void addRestarts(long firstStartMicros) {
        long endMicros = firstStartMicros;
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            long startMicros = endMicros + random.nextLong(random.drawOne(100 * MILLISECOND, 3 * SECOND));
            long durationMicros = random.drawBetween(MILLISECOND, SECOND);
            int failedCount =
                    random.nextBoolean() ? leaseGrantorIds.size() : random.nextInt(1, leaseGrantorIds.size() + 1);
            for (int nodeId : random.drawSample(leaseGrantorIds, failedCount)) {
                faults.add(new Fault(
                        random.drawElement(RESTART_ACTIONS), Scope.ofNodes(nodeId), startMicros, durationMicros));
            }
            endMicros = startMicros + durationMicros;
        }
    }
}
