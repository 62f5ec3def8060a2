package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/** Raises the frontiers of random nodes to recent times with random caps, whatever the replicas hold. */
public final class FrontierAdversary {
    private final SimulatedCluster cluster;
    private final Environment environment;
    private final SeededRandom random;
    private final long maxLagMicros;
    private final long maxIntervalMicros;
    private final double capProbability;

    /** Whether a limit may pass the start of a founder's stream before its shard exists, which then counts as lost. */
    private final boolean passesUncreatedShards;
    /** The shards whose founders are capped to prevent that. */
    private final List<Shard> uncreatedShards;

    public FrontierAdversary(SimulatedCluster cluster, boolean startsCold) {
        this.cluster = cluster;
        environment = cluster.getEnvironment();
        random = environment.random().splitSource();
        maxLagMicros = random.drawOne(20, 200, 800) * MILLISECOND;
        maxIntervalMicros = random.drawOne(30, 200, 1000) * MILLISECOND;
        capProbability = random.drawOne(0.0, 0.2, 0.5);
        passesUncreatedShards = startsCold && random.nextBoolean();
        uncreatedShards = new ArrayList<>(
                startsCold && !passesUncreatedShards ? cluster.getMap().getShards() : List.of());
    }

    public void runUntil(long endMicros) {
        environment.events().scheduleAfter(random.drawBetween(1, maxIntervalMicros), () -> {
            if (environment.getNowMicros() < endMicros) {
                SimulatedNode node = random.drawElement(cluster.getNodes());
                node.runAction(protocol -> raiseFrontier(node, protocol));
                runUntil(endMicros);
            } else if (passesUncreatedShards) {
                startAcceptingLosses();
            }
        });
    }

    /** Creates the shards that a forged frontier has passed. This excuses no write. */
    private void startAcceptingLosses() {
        new SimulatedOperator(cluster).startAcceptingLosses(List.of(), _ -> {
            environment.counters().incrementSum("oracle.acceptances_after_forged_frontier");
            return true;
        });
    }

    private void raiseFrontier(SimulatedNode node, ProtocolNode protocol) {
        long timestamp = cluster.getClusterTimeMicros() - random.nextLong(maxLagMicros);
        List<Cap> caps = new ArrayList<>();
        for (SimulatedNode origin : cluster.getNodes()) {
            if (random.drawChance(origin.isRunning() ? capProbability : 0.7)) {
                long lagMicros = random.nextLong(random.drawOne(maxLagMicros, 20 * maxLagMicros));
                caps.add(new Cap(timestamp - lagMicros, NodeSet.of(origin.getId())));
            }
        }
        uncreatedShards.removeIf(
                shard -> shard.members().stream().allMatch(member -> hasCreatedReplica(member, shard)));
        uncreatedShards.stream()
                .flatMap(shard -> shard.members().stream())
                .forEach(member -> caps.add(new Cap(member.startPosition(), NodeSet.of(member.nodeId()))));
        Context frontier = Context.of(protocol.getMap().getEpoch(), timestamp, caps);
        environment.traceOperation(() -> node + " has its frontier raised to " + frontier);
        environment.counters().incrementSum("fault.raise_frontier");
        protocol.raiseFrontier(frontier);
    }

    private boolean hasCreatedReplica(Member member, Shard shard) {
        SimulatedNode node = cluster.getNode(member.nodeId());
        return node.isRunning()
                && node.getProtocol().getDiagnostics().replicas().stream()
                        .anyMatch(replica -> replica.status().shardId() == shard.id()
                                && replica.status().initialized());
    }
}
