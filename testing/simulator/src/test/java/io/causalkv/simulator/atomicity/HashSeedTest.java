package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.HashUser;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.SimulatedSweeper;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link HashUser}s beside faults, sweeps and purges. The property {@code hashSeedCount} sets the number of seeds. */
final class HashSeedTest {
    private static final List<Key> SHARED_HASHES = List.of(Key.of("k", "shared0"), Key.of("k", "shared1"));
    private static final int FAULT_COUNT = 5;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("hashSeedCount", 6));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void hashesKeepTheirMeaningUnderFaults(long seed) {
        var cluster =
                new TransactionCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(6 * SECOND, 1 << 16, 4), seed);
        SimulatedSweeper.startSweeps(cluster);
        List<ClientEngine> engines = cluster.nodes.getMap().getSites().stream()
                .map(site -> new SimulatedClient(
                                cluster.nodes,
                                site,
                                EngineConfig.DEFAULT.withCacheMode(
                                        site.id() % 3 == 0 ? CacheMode.ALL_KEYS : CacheMode.OFF))
                        .getEngine())
                .toList();
        List<HashUser> users = IntStream.range(0, 6)
                .mapToObj(index -> new HashUser("user" + index, cluster.nodes, engines, SHARED_HASHES))
                .toList();

        SeededRandom random = cluster.nodes.getEnvironment().random().splitSource();
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
            cluster.runFor(random.nextLong(5 * SECOND, 15 * SECOND));
            long durationMicros = random.nextLong(SECOND / 2, 5 * SECOND);
            cluster.injectFault(drawFault(random), durationMicros, random.nextInt(5));
            cluster.runFor(durationMicros);
        }
        users.forEach(HashUser::stopWrites);
        cluster.runUntil(() -> cluster.nodes.getNodes().stream().allMatch(HashSeedTest::isSwept), 120 * SECOND);
        cluster.runFor(5 * SECOND);

        assertThat(users).allMatch(user -> user.getCheckCount() > 50);
    }

    private static Fault.Action drawFault(SeededRandom random) {
        return random.<Fault.Action>drawOne(
                Fault.NodeAction.KILL,
                Fault.NodeAction.POWER_LOSS,
                Fault.NodeAction.PAUSE,
                Fault.NodeAction.WIPE,
                Fault.NodeAction.DAMAGED_BLOCKS,
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.BOTH),
                Fault.LinkAction.delayMessages(Scope.EVERYTHING, Fault.Direction.BOTH, SECOND / 2));
    }

    /** Returns whether the node has no partition tombstone and no expired field left. */
    private static boolean isSwept(SimulatedNode node) {
        if (!node.isRunning()) {
            return false;
        }
        long timeMicros = node.getProtocol().getClock().getTimeMicros();
        for (Row row : node.getRows()) {
            if (PartitionHeader.isTombstoneKey(row.key())
                    || (PartitionHeader.isHeaderKey(row.key())
                            && PartitionMask.computeMask(row, null, timeMicros).clearedThrough() > 0)) {
                return false;
            }
        }
        return true;
    }
}
