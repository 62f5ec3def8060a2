package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.oracle.PurgeChecker;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules under which an import writes versions that exceed the maximum age. */
class PurgeHoldTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(0).getLast();

    /** Longer than a tombstone lives without a hold. */
    private static final long PURGE_MICROS = 30 * SECOND;

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1 << 16, 4));
    private final long startTimestamp = cluster.getCluster().getTrueTimeMicros();
    private final PurgeHold hold = PurgeHold.createActive("catalog", "", startTimestamp, startTimestamp, 1);
    private long importedCount;

    @BeforeEach
    void addChecker() {
        cluster.getCluster().addObserver(new PurgeChecker(cluster.getCluster()));
    }

    @Test
    void keepsALaterDeleteUntilTheHoldEndsAlthoughEveryReplicaLosesItsDiskInTurn() {
        sendHold(0, hold);
        cluster.runFor(SECOND);
        Version deleteVersion = cluster.openSession(0).deleteValue(KEY);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.injectFault(NodeAction.WIPE, MILLISECOND, nodeId);
            cluster.runFor(PURGE_MICROS);
        }
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4);
        cluster.runFor(PURGE_MICROS);

        assertThat(importKey(0, KEY)).isInstanceOf(Reply.Done.class);
        cluster.awaitConvergence();
        assertThat(listRows(KEY)).extracting(Row::version).containsOnly(deleteVersion);

        sendHold(2, hold.withFinishedPart(0));
        cluster.runFor(PURGE_MICROS);
        assertThat(listRows(KEY)).containsOnlyNulls();
        assertRefusal(importKey(0, KEY), ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void refusesAnImportWhoseVersionThePurgeHorizonHasPassed() {
        cluster.runFor(SECOND);
        cluster.openSession(0).deleteValue(KEY);
        cluster.runFor(PURGE_MICROS);

        sendHold(0, hold);
        cluster.runFor(SECOND);

        assertRefusal(importKey(0, KEY), ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void refusesAnOldVersionUntilASecondFailureGroupHasTheHold() {
        // A replica that is down stops the horizon.
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 2);
        cluster.runFor(5 * SECOND);

        sendHold(0, hold);
        cluster.runUntil(
                () -> !cluster.getNode(0)
                        .getProtocol()
                        .getPurgeHolds()
                        .listHolds()
                        .isEmpty(),
                SECOND);
        assertRefusal(importKey(0, KEY), ErrorCode.NOT_ENOUGH_REPLICAS);
        cluster.runFor(SECOND);
        assertThat(importKey(0, KEY)).isInstanceOf(Reply.Done.class);
    }

    @Test
    void transfersImportedRowsToAReplicaThatMissedTheirWrites() {
        sendHold(0, hold);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 2);
        cluster.runFor(3 * SECOND);

        assertThat(importKey(0, KEY)).isInstanceOf(Reply.Done.class);
        sendHold(0, hold.withFinishedPart(0));
        cluster.runFor(8 * SECOND);
        cluster.awaitConvergence();

        assertThat(listRows(KEY)).doesNotContainNull();
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    @Test
    void keepsTombstonesAfterTheEndUntilTheImportedWritesHaveSettled() {
        sendHold(0, hold);
        cluster.runFor(SECOND);
        cluster.openSession(0).deleteValue(KEY);
        cluster.runFor(PURGE_MICROS);

        assertThat(importKey(0, KEY)).isInstanceOf(Reply.Done.class);
        cluster.injectFault(
                new LinkAction(Scope.EVERYTHING, Direction.BOTH, PeerMessage.FrontierMessage.class, 1, 0),
                PURGE_MICROS,
                0,
                1,
                2);
        sendHold(0, hold.withFinishedPart(0));
        cluster.runFor(PURGE_MICROS - SECOND);

        assertThat(listRows(KEY)).doesNotContainNull().allMatch(Row::isTombstone);
    }

    @Test
    void keepsTombstonesAtAReplicaThatHasNotHeardOfTheHold() {
        hideHoldsFromNode2();
        sendHold(0, hold);
        cluster.runFor(SECOND);
        cluster.openSession(0).deleteValue(KEY);
        cluster.runFor(PURGE_MICROS);

        assertRefusal(importKey(2, KEY), ErrorCode.VERSION_EXPIRED);
        assertThat(importKey(0, KEY)).isInstanceOf(Reply.Done.class);
        cluster.awaitConvergence();

        assertThat(listRows(KEY)).doesNotContainNull().allMatch(Row::isTombstone);
    }

    @Test
    void comparesAndRepairsNewerRowsDuringAHold() {
        sendHold(0, hold);
        cluster.runFor(5 * SECOND);
        cluster.openSession(0).putValue(KEY);
        importKey(0, OTHER_KEY);
        cluster.awaitConvergence();

        cluster.getNode(2).removeRow(KEY);
        cluster.getNode(2).removeRow(OTHER_KEY);

        cluster.runUntil(() -> cluster.getNode(2).getRows().size() == 2, 60 * SECOND);
    }

    @Test
    void keepsAnImportedRowInARepairFromAReplicaThatHasNeitherTheHoldNorTheRow() {
        hideHoldsFromNode2();
        sendHold(0, hold);
        cluster.runFor(PURGE_MICROS);
        cluster.injectFault(
                new LinkAction(Scope.EVERYTHING, Direction.BOTH, PeerMessage.FrontierMessage.class, 1, 0),
                10 * SECOND,
                2);
        cluster.injectFault(
                new LinkAction(Scope.EVERYTHING, Direction.INBOUND, PeerMessage.RangeRequest.class, 1, 0),
                10 * SECOND,
                0);
        assertThat(importKey(0, KEY)).isInstanceOf(Reply.Done.class);
        cluster.runUntil(() -> cluster.getNode(1).findRow(KEY) != null, 5 * SECOND);

        cluster.getNode(1).damageBlocks(LocatorRanges.FULL, startTimestamp);
        cluster.getNode(1).discoverDamage();
        cluster.runFor(10 * SECOND);

        assertThat(listRows(KEY)).doesNotContainNull();
        cluster.awaitConvergence();
    }

    @ParameterizedTest(name = "wipesDisks={0}")
    @ValueSource(booleans = {false, true})
    void keepsTombstonesAfterBothHoldersCopyFromAReplicaWhoseHorizonHasPassedTheHold(boolean wipesDisks) {
        hideHoldsFromNode2();
        sendHold(0, hold);
        cluster.runFor(SECOND);
        cluster.openSession(0).deleteValue(KEY);
        cluster.runFor(PURGE_MICROS);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                boolean isBetweenHolders = senderId < 2 && receiverId < 2;
                return isBetweenHolders && message instanceof PeerMessage.TransferChunk ? null : message;
            }
        });
        assertThat(importKey(0, KEY)).isInstanceOf(Reply.Done.class);
        for (int nodeId = 0; nodeId < 2; nodeId++) {
            if (wipesDisks) {
                cluster.injectFault(NodeAction.WIPE, MILLISECOND, nodeId);
            } else {
                cluster.getNode(nodeId).damageBlocks(LocatorRanges.FULL, startTimestamp);
                cluster.getNode(nodeId).discoverDamage();
            }
            cluster.runFor(PURGE_MICROS);
            assertThat(cluster.getDiagnostics(nodeId).replicas().getFirst().purgeHorizon())
                    .isGreaterThan(startTimestamp);
        }
        assertThat(listRows(KEY)).doesNotContainNull().allMatch(Row::isTombstone);

        sendHold(0, hold.withFinishedPart(0));
        cluster.runFor(PURGE_MICROS);
        assertThat(listRows(KEY)).containsOnlyNulls();
    }

    @Test
    void remembersAFinishedImportAfterEveryNodeHasLostItsDiskInTurn() {
        sendHold(0, hold.withFinishedPart(0));
        cluster.runFor(PURGE_MICROS);

        // Node 5 has no replica, and so no peer.
        for (int nodeId = 0; nodeId < 5; nodeId++) {
            cluster.injectFault(NodeAction.WIPE, MILLISECOND, nodeId);
            cluster.runFor(5 * SECOND);
            assertThat(cluster.getNode(nodeId).getProtocol().getPurgeHolds().listHolds())
                    .as("node %d", nodeId)
                    .singleElement()
                    .matches(PurgeHold::isFinished);
        }
    }

    @Test
    void countsRequestsThatAreNotDurableTowardTheLimitOfUnfinishedImports() {
        assertThat(countAcceptedHolds(
                        100, index -> PurgeHold.createActive("import" + index, "", startTimestamp, startTimestamp, 1)))
                .isEqualTo(64);
    }

    @Test
    void limitsTheEndedHoldsThatTheHorizonHasNotPassed() {
        assertThat(countAcceptedHolds(
                        5000,
                        index -> PurgeHold.createActive("import" + index, "", startTimestamp, startTimestamp, 1)
                                .withEnd(0)))
                .isEqualTo(4096);
    }

    @Test
    void limitsTheDigestsThatStatusesCarry() {
        Map<Integer, Long> digests =
                IntStream.range(0, 2000).boxed().collect(Collectors.toMap(index -> index, _ -> 1L));

        assertThat(countAcceptedHolds(
                        3,
                        index -> PurgeHold.createActive("import" + index, "", startTimestamp, startTimestamp, 2000)
                                .withAbsentDigests(digests)))
                .isEqualTo(2);
    }

    @Test
    void keepsTheFirstOfTwoDigestsThatArriveInOneBatch() {
        countAcceptedHolds(2, index -> hold.withAbsentDigests(Map.of(0, 7L + index)));
        cluster.runFor(SECOND);

        assertThat(cluster.getNode(1)
                        .getProtocol()
                        .getPurgeHolds()
                        .findHold(hold.name())
                        .digestsByPart())
                .isEqualTo(Map.of(0, 7L));
    }

    /** Sends all requests to node 0 before its next commit. */
    private int countAcceptedHolds(int requestCount, IntFunction<PurgeHold> createHold) {
        var acceptedCount = new AtomicInteger();
        cluster.getNode(0)
                .runAction(protocol -> IntStream.range(0, requestCount).forEach(index -> {
                    if (catchThrowableOfType(
                                    InvalidInputException.class,
                                    () -> protocol.getPurgeHolds().changeHold(createHold.apply(index), true, () -> {}))
                            == null) {
                        acceptedCount.incrementAndGet();
                    }
                }));
        return acceptedCount.get();
    }

    private void hideHoldsFromNode2() {
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return receiverId == 2 && message instanceof PeerMessage.Status status
                        ? new PeerMessage.Status(
                                status.epoch(),
                                status.clusterTimeMicros(),
                                status.clockEpochMicros(),
                                status.wallClockMicros(),
                                status.incarnation(),
                                status.echoedIncarnation(),
                                status.frontierLimit(),
                                status.acknowledges(),
                                status.replicas(),
                                List.of())
                        : message;
            }
        });
    }

    private void sendHold(int nodeId, PurgeHold update) {
        cluster.getNode(nodeId).runAction(protocol -> protocol.getPurgeHolds().mergeHold(update));
    }

    private Reply importKey(int nodeId, Key key) {
        return cluster.sendRequest(
                nodeId, cluster.createWrite(key, false, new Version(startTimestamp, ++importedCount)));
    }

    private List<Row> listRows(Key key) {
        return Stream.of(0, 1, 2)
                .map(nodeId -> cluster.getNode(nodeId).findRow(key))
                .toList();
    }

    private static void assertRefusal(Reply reply, ErrorCode expectedCode) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
