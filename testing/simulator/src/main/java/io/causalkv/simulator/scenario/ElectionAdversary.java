package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.Key;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.List;

/** Makes random members of one key's shard start elections, while brief faults make their registers and streams differ. */
public final class ElectionAdversary {
    private static final long MAX_FAULT_MICROS = 1500 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final FaultInjector faults;
    private final SeededRandom random;
    private final Key key;

    public ElectionAdversary(SimulatedCluster cluster, FaultInjector faults, Key key) {
        this.cluster = cluster;
        this.faults = faults;
        this.key = key;
        random = cluster.getEnvironment().random().splitSource();
    }

    /** Schedules elections and faults, which all end within {@code windowMicros}. */
    public void scheduleElections(long windowMicros) {
        long maxIntervalMicros = random.drawOne(600 * MILLISECOND, 2 * SECOND);
        for (long startMicros = Scenario.FIRST_FAULT_MICROS;
                startMicros < windowMicros - MAX_FAULT_MICROS;
                startMicros += random.drawBetween(1, maxIntervalMicros)) {
            cluster.getEnvironment().events().scheduleAfter(startMicros, this::beginFault);
        }
    }

    private void beginFault() {
        Shard shard = cluster.getShard(key);
        List<Integer> memberIds = shard.members().stream()
                .filter(Member::isParticipant)
                .map(Member::nodeId)
                .toList();
        List<Integer> pair = random.drawSample(memberIds, 2);
        LinkAction cut = LinkAction.dropMessages(
                random.drawOne(Scope.ofNodes(pair.getLast()), Scope.EVERYTHING), random.drawOne(Direction.values()));
        Fault.Action action = random.drawChance(0.85)
                ? cut.restrictToType(
                        random.<Class<?>>drawOne(PeerMessage.Consensus.class, PeerMessage.ShardMessage.class))
                : random.drawOne(
                        NodeAction.PAUSE, NodeAction.KILL, NodeAction.POWER_LOSS, NodeAction.WIPE, NodeAction.OLD_DISK);
        long durationMicros = random.drawBetween(10 * MILLISECOND, random.drawOne(400 * MILLISECOND, MAX_FAULT_MICROS));
        faults.scheduleFault(new Fault(action, Scope.ofNodes(pair.getFirst()), 0, durationMicros));
        int candidateId = random.drawSample(pair, 2).getFirst();
        var request = new PeerMessage.Consensus(shard, new ConsensusMessage.LeaderRequest());
        // A candidate that hears a leader accepts only the request of that member.
        cluster.getEnvironment()
                .events()
                .scheduleAfter(
                        random.nextLong(durationMicros),
                        () -> memberIds.stream()
                                .filter(senderId -> senderId != candidateId)
                                .forEach(senderId -> cluster.getNode(candidateId)
                                        .runAction(protocol -> protocol.handleMessage(senderId, request))));
    }
}
