package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ExtensionRace;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import io.causalkv.simulator.support.WriteRace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a hundred {@link WriteRace}s and {@link ExtensionRace}s on one shard, each in a partition of its own, while its members fail. The
 * properties {@code firstRaceSeed} and {@code raceSeedCount} select the seeds.
 */
final class RaceSeedTest {
    private static final long RACE_INTERVAL_MICROS = 100 * MILLISECOND;
    private static final List<Integer> MEMBER_IDS = List.of(0, 1, 2);

    private final List<WriteRace> writeRaces = new ArrayList<>();
    private final List<ExtensionRace> extensionRaces = new ArrayList<>();
    private final List<String> faults = new ArrayList<>();
    private TransactionCluster cluster;
    private SeededRandom random;
    private boolean isStopping;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("firstRaceSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("raceSeedCount", 24));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void ordersTransactionsWithPlainWritesAndExpiries(long seed) {
        cluster = new TransactionCluster(ScriptedCluster.createMap(List.of(MEMBER_IDS)), ProtocolConfig.DEFAULT, seed);
        random = cluster.nodes.getEnvironment().random().splitSource();
        cluster.scheduleRepeating(RACE_INTERVAL_MICROS, this::startRaces);
        cluster.scheduleRepeating(5 * MILLISECOND, this::readIndeterminateWrite);

        for (int count = 0; count < 2; count++) {
            cluster.runFor(random.nextLong(SECOND / 2, 2 * SECOND));
            injectFault();
        }
        isStopping = true;
        cluster.runFor(8 * SECOND);
        cluster.runUntil(this::isQuiescent, 60 * SECOND);

        try {
            writeRaces.forEach(WriteRace::checkHistory);
            extensionRaces.forEach(ExtensionRace::checkHistory);
        } catch (AssertionError e) {
            throw new AssertionError("after " + faults + ": " + e.getMessage(), e);
        }
    }

    private void startRaces() {
        if (!isStopping) {
            writeRaces.add(new WriteRace(cluster, random, Key.of("k", "write" + writeRaces.size())));
            extensionRaces.add(new ExtensionRace(cluster, random, Key.of("k", "expiry" + extensionRaces.size())));
        }
    }

    private void readIndeterminateWrite() {
        WriteRace race = writeRaces.isEmpty() ? null : random.drawElement(writeRaces);
        if (race != null && race.hasIndeterminateWrite()) {
            race.startGet();
        }
    }

    private void injectFault() {
        List<Integer> nodeIds = random.drawSample(MEMBER_IDS, 2);
        int nodeId = nodeIds.getFirst();
        long durationMicros = random.drawBetween(200 * MILLISECOND, 5 * SECOND);
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> {
                // The node logs writes and decisions that no peer, or only one, receives.
                int spared = random.drawOne(-1, nodeIds.getLast());
                dropMessages(
                        "messages from " + nodeId + " except to " + spared,
                        random.drawBetween(20 * MILLISECOND, SECOND),
                        (senderId, receiverId, _) -> senderId == nodeId && receiverId != spared);
                stopNodes(
                        random.drawOne(NodeAction.KILL, NodeAction.POWER_LOSS, NodeAction.PAUSE, NodeAction.WIPE),
                        durationMicros,
                        nodeId);
            }
            case 3 -> stopNodes(NodeAction.KILL, durationMicros, nodeId, nodeIds.getLast());
            case 4 -> {
                Set<Integer> half = Set.of(nodeId, 4, 5);
                dropMessages(
                        "messages across the border of "
                                + half.stream().sorted().toList(),
                        durationMicros,
                        (senderId, receiverId, _) -> half.contains(senderId) != half.contains(receiverId));
            }
            case 5 ->
                dropMessages(
                        "rounds to " + nodeId,
                        durationMicros,
                        (_, receiverId, message) -> receiverId == nodeId && message instanceof PeerMessage.Consensus);
            case 6 -> stopNodes(NodeAction.DISK_STALL, durationMicros, nodeId);
            default -> startRestore();
        }
    }

    /** Its hold admits the timestamps of the writes that are in flight, although it is for another keyspace. */
    private void startRestore() {
        faults.add("a restore");
        PurgeHold hold = PurgeHold.createIngestion(
                "restore" + faults.size(), "", cluster.nodes.getClusterTimeMicros(), Set.of("other"));
        cluster.nodes
                .getNodes()
                .forEach(node ->
                        node.runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold)));
    }

    private void dropMessages(String description, long durationMicros, TransactionCluster.DropFilter filter) {
        recordFault("loss of " + description, durationMicros);
        cluster.setDropFilter(filter);
        cluster.runFor(durationMicros);
        cluster.setDropFilter((_, _, _) -> false);
    }

    private void stopNodes(NodeAction action, long durationMicros, int... nodeIds) {
        recordFault(action + " of " + Arrays.toString(nodeIds), durationMicros);
        cluster.injectFault(action, durationMicros, nodeIds);
        cluster.runFor(durationMicros);
    }

    private void recordFault(String description, long durationMicros) {
        faults.add("%s at %s for %s ms"
                .formatted(description, cluster.nodes.getClusterTimeMicros(), durationMicros / MILLISECOND));
    }

    private boolean isQuiescent() {
        return MEMBER_IDS.stream().map(cluster.nodes::getNode).allMatch(RaceSeedTest::hasSettled);
    }

    private static boolean hasSettled(SimulatedNode node) {
        return node.hasRebuiltReplicas() && node.getProtocol().listUnsettled().isEmpty();
    }
}
