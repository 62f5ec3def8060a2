package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.ShardCursor;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.SeedResult;
import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.RecordedSource;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.SimulatedBackups;
import io.causalkv.simulator.scenario.SimulatedOperator;
import io.causalkv.simulator.scenario.SimulatedRestore;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyspace is restored beside another one. The keys of both are in shard 0, on the nodes 0 to 2. */
class RepositoryRestoreTest {
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final List<Key> RESTORED_KEYS = IntStream.range(0, 30)
            .mapToObj(number -> Key.of("restored", "p" + number))
            .filter(key -> ScriptedCluster.MAP.findShard(key.getLocator()).id() == 0)
            .toList();
    private static final Key RESTORED_KEY = RESTORED_KEYS.getFirst();

    private ScriptedCluster cluster;
    private SimulatedBackups backups;

    @ParameterizedTest
    @CsvSource({"5,false", "5,true", "6,false", "6,true"})
    void keepsTheRestoredRowsInAMergeWithAnEarlierSource(int featureLevel, boolean isVolume) {
        startCluster(featureLevel, 0);
        cluster.runFor(20 * SECOND);
        RecordedSource source = isVolume ? recordVolume(0) : takeBackup();
        finishRestore(startRestore());
        List<Row> expected = listRestoredValues(2);

        wipeNodesAndMerge(source);

        assertThat(listRestoredValues(0))
                .isNotEmpty()
                .extracting(Row::version)
                .containsExactlyElementsOf(expected.stream().map(Row::version).toList());
    }

    /** The result has a purge horizon as its timestamp, and the backup lacks it although its position is below the cut. */
    @Test
    void keepsAResultThatABackupHasMissedWhileTwoReplicasWerePaused() {
        startCluster(6, 0);
        ScriptedCluster.Session session = cluster.openSession(0);
        runTransaction(session, new Step.Read(OTHER_KEY));
        cluster.runFor(20 * SECOND);
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(0, 1), Fault.Direction.INBOUND), 25 * SECOND, 2, 3, 4, 5);
        runTransaction(session, new Step.Add(OTHER_KEY, 7));
        cluster.injectFault(NodeAction.PAUSE, 25 * SECOND, 0, 1);
        RecordedSource backup = takeBackup();
        assertThat(backups.getLastRows()).isEmpty();
        cluster.runFor(25 * SECOND);
        cluster.awaitConvergence();

        wipeNodesAndMerge(backup);

        assertThat(cluster.openSession(0).getValue(OTHER_KEY).getText()).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheFeedDuringARestoreAndThenExpiresItsEarlierCursors(boolean isCancelled) {
        startCluster(6, 3600);
        ShardCursor cursor = openCursor(RESTORED_KEY);
        ShardCursor copy = cursor.withScan(new ShardCursor.Scan(0, Key.ofLocator("", 0)));
        ShardCursor otherCursor = openCursor(OTHER_KEY);
        SimulatedRestore restore = startRestore();
        restore.setSuspended(true);
        cluster.runFor(2 * SECOND);

        assertRefusal(readChanges(0, RESTORED_KEY, cursor), ErrorCode.REPLICA_BEHIND);
        assertRefusal(readChanges(0, RESTORED_KEY, null), ErrorCode.REPLICA_BEHIND);
        assertThat(readChanges(0, OTHER_KEY, otherCursor)).isInstanceOf(Reply.Changes.class);

        if (isCancelled) {
            restore.cancelRestore();
        }
        finishRestore(restore);

        assertRefusal(readChanges(1, RESTORED_KEY, cursor), ErrorCode.FEED_EXPIRED);
        assertRefusal(readChanges(1, RESTORED_KEY, copy), ErrorCode.FEED_EXPIRED);
        assertThat(readChanges(1, RESTORED_KEY, openCursor(RESTORED_KEY))).isInstanceOf(Reply.Changes.class);
        assertThat(readChanges(1, OTHER_KEY, otherCursor)).isInstanceOf(Reply.Changes.class);
    }

    /** The command line of release 0.4.0 ends the hold without an exchange of rows. */
    @Test
    void expiresTheCursorsFromBeforeTheRepairOfACancelledRestore() {
        SimulatedRestore restore = startRestoreThatOnlyNode2HasIngested();
        restore.endHold();
        finishRestore(restore);
        ShardCursor cursor = openCursor(RESTORED_KEY);

        cluster.runUntil(() -> !listRestoredValues(0).isEmpty(), 300 * SECOND);

        cluster.runFor(SECOND);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertRefusal(readChanges(nodeId, RESTORED_KEY, cursor), ErrorCode.FEED_EXPIRED);
        }
    }

    /** The wiped node has acknowledged the row, and may copy its replica from the node that lacks it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsReadsMonotonicAfterACancelledRestore(boolean hasFaults) {
        SimulatedRestore restore = startRestoreThatOnlyNode2HasIngested();
        restore.cancelRestore();
        if (hasFaults) {
            cluster.injectFault(
                    Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND)
                            .restrictToType(PeerMessage.RestoredRows.class),
                    5 * SECOND,
                    1);
            cluster.runUntil(() -> !listRestoredValues(0).isEmpty(), 4 * SECOND);
            cluster.injectFault(NodeAction.WIPE, MILLISECOND, 0);
        }
        finishRestore(restore);

        var first = (Reply.Value)
                cluster.sendRequest(2, new Request.Get(0, RESTORED_KEY, Context.EMPTY, Request.ReadMode.LATEST, false));
        var second = (Reply.Value) cluster.sendRequest(
                0, new Request.Get(0, RESTORED_KEY, first.context(), Request.ReadMode.LATEST, false));

        assertThat(first.value()).isNotNull();
        assertThat(second.value()).isEqualTo(first.value());
        assertThat(listRestoredValues(1)).hasSize(1);
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    /** See journal/bugs/restore_end_beside_damage_reports_loss.md. With a fix, no range is lost. */
    @Test
    void isExpectedToFailToRepairTheOnlyReplicaThatHasPassedTheEndOfARestore() {
        startCluster(6, 0);
        cluster.openSession(0).putValue(OTHER_KEY);
        SimulatedRestore restore = startRestore();
        restore.setSuspended(true);
        cluster.runFor(3 * SECOND);
        // Nodes 1 and 2 miss the streams at the end of the restore, and then catch up from node 0.
        dropMessages(PeerMessage.Append.class, 15 * SECOND, Scope.EVERYTHING);
        dropMessages(PeerMessage.TransferChunk.class, 20 * SECOND, Scope.ofNodes(1, 2));
        dropMessages(PeerMessage.TransferChunk.class, 10 * SECOND, Scope.ofNodes(0));
        finishRestore(restore);
        cluster.getNode(0).damageBlocks(LocatorRanges.FULL, cluster.getCluster().getClusterTimeMicros());
        cluster.getNode(0).discoverDamage();
        cluster.runFor(30 * SECOND);

        assertThat(cluster.getNode(1).findRow(OTHER_KEY)).isNotNull();
        assertThat(cluster.getCount("event.ranges_lost")).isPositive();
    }

    @Test
    void expiresTheCursorsOfAllKeyspacesBelowLevel6() {
        startCluster(5, 3600);
        ShardCursor cursor = openCursor(OTHER_KEY);
        finishRestore(startRestore());

        assertRefusal(readChanges(0, OTHER_KEY, cursor), ErrorCode.FEED_EXPIRED);
    }

    /** The wiped node misses its peers' first statuses, which have the history of the holds. */
    @Test
    void remembersARestoreAfterManyImportsAndOnAWipedNode() {
        startCluster(6, 3600);
        ShardCursor cursor = openCursor(RESTORED_KEY);
        finishRestore(startRestore());
        for (int index = 0; index < 300; index++) {
            long timestamp = cluster.getCluster().getClusterTimeMicros();
            PurgeHold hold = PurgeHold.createActive("import" + index, "", timestamp, timestamp, 1)
                    .withEnd(0);
            cluster.getCluster()
                    .getNodes()
                    .forEach(node ->
                            node.runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold)));
            cluster.runFor(index == 290 ? 30 * SECOND : MILLISECOND);
        }
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 1);
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND)
                        .restrictToType(PeerMessage.Status.class),
                12 * SECOND,
                1);
        cluster.runFor(12 * SECOND);
        cluster.runUntil(
                () -> cluster.getNode(1).hasRebuiltReplicas()
                        && cluster.getDiagnostics(1).available(),
                10 * SECOND);

        assertRefusal(readChanges(1, RESTORED_KEY, cursor), ErrorCode.FEED_EXPIRED);
        assertRefusal(readChanges(0, RESTORED_KEY, cursor), ErrorCode.FEED_EXPIRED);
    }

    /** No peer hears from node 1 after its image is taken, so nothing exposes the rollback. */
    @Test
    void copiesTheRestoredRowsToAnImageFromBeforeTheEnd() {
        startCluster(6, 0);
        SimulatedRestore restore = startRestore();
        restore.setSuspended(true);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.OUTBOUND), 8 * SECOND, 1);
        cluster.runFor(100 * MILLISECOND);
        cluster.getNode(1).takeBackup();
        finishRestore(restore);

        cluster.injectFault(NodeAction.OLD_DISK, 8 * SECOND, 1);
        cluster.runFor(8 * SECOND);
        cluster.testbed.awaitRecovery();
        cluster.awaitConvergence();

        assertThat(listRestoredValues(1)).isNotEmpty().hasSameSizeAs(listRestoredValues(0));
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    /** A replay of the map that drops its shard would also remove the rows that the node ingests after it has joined again. */
    @Test
    void ingestsNothingUntilACheckpointHasReplacedARemovalOfRows() {
        startCluster(6, 0);
        ClusterMap map = cluster.getCluster().getMap();
        Shard dropped = new Shard(1, Shard.NO_PARENT, 0, List.of(Member.createFounder(3), Member.createFounder(4)));
        ClusterMap next = map.createSuccessor(List.of(map.getShards().getFirst(), dropped));
        PurgeHold hold =
                PurgeHold.createIngestion("backup", "", cluster.getCluster().getClusterTimeMicros());
        ProtocolNode protocol = cluster.getNode(1).getProtocol();
        cluster.getNode(1).runAction(_ -> protocol.getPurgeHolds().mergeHold(hold));
        cluster.runFor(100 * MILLISECOND);
        ThrowingCallable getScope = () -> protocol.getIngestion().getIngestionScope(hold.name(), 0);

        cluster.getCluster().commitMap(next);
        cluster.getNode(1).runAction(_ -> protocol.installMap(next));
        cluster.runUntil(() -> protocol.getMap().getEpoch() == next.getEpoch(), SECOND);

        assertThatIllegalStateException().isThrownBy(getScope).withMessageContaining("checkpoint");
        cluster.runUntil(() -> catchThrowable(getScope) == null, SECOND);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void passesTheScenarioOfRestores(long seed) {
        SeedResult result = Simulation.runScenario(
                seed, ScenarioGenerator.drawScenario(seed, ScenarioKind.RESTORES), Trace.NONE, MessageFilter.NONE);

        assertThat(result.error()).isNull();
        assertThat(result.counters().getSum("event.loss_accepted")).isPositive();
    }

    @Test
    void addsTheRestoredRowsToAnEarlierChainOfBackups() {
        startCluster(6, 0);
        takeBackup();
        finishRestore(startRestore());

        takeBackup();

        assertThat(backups.getLastRows().values()).containsAll(listRestoredValues(0));
    }

    private void startCluster(int featureLevel, long retentionSeconds) {
        ClusterMap map = ScriptedCluster.MAP;
        if (retentionSeconds > 0) {
            Keyspace policy = map.getKeyspaces().getFirst();
            map = map.withKeyspaces(List.of(policy.withSettings(FeedRetention.createSettings(retentionSeconds))));
        }
        cluster = ScriptedCluster.startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)),
                ScriptedCluster.createConfig(SECOND, 1 << 16, 4),
                Stream.concat(Stream.of(OTHER_KEY), RESTORED_KEYS.stream()).toList());
        backups = new SimulatedBackups(
                cluster.getCluster(),
                cluster.testbed.ledger(),
                cluster.testbed.environment().random().splitSource());
    }

    private void dropMessages(Class<?> type, long durationMicros, Scope senders) {
        cluster.injectFault(
                Fault.LinkAction.dropMessages(senders, Fault.Direction.INBOUND).restrictToType(type),
                durationMicros,
                1,
                2);
    }

    private SimulatedRestore startRestore() {
        return new SimulatedRestore(
                cluster.getCluster(),
                cluster.testbed.ledger(),
                RESTORED_KEYS,
                cluster.testbed.environment().random().splitSource());
    }

    private SimulatedRestore startRestoreThatOnlyNode2HasIngested() {
        startCluster(6, 3600);
        long timestamp = cluster.getCluster().getClusterTimeMicros() - 3600 * SECOND;
        SimulatedRestore restore = startRestore();
        restore.setSuspended(true);
        cluster.runFor(2 * SECOND);
        Row row = cluster.testbed
                .ledger()
                .addRestoredWrite(RESTORED_KEY, false, new Version(timestamp, 0), timestamp + 1);
        cluster.getNode(2).ingestRows(List.of(row));
        cluster.testbed.ledger().recordIngestion(cluster.getNode(2), row);
        return restore;
    }

    private void finishRestore(SimulatedRestore restore) {
        restore.setSuspended(false);
        cluster.runUntil(() -> restore.findPendingStep().isEmpty(), 30 * SECOND);
        cluster.runFor(2 * SECOND);
    }

    private void runTransaction(ScriptedCluster.Session session, Step step) {
        var isDone = new AtomicBoolean();
        session.checked.runTransaction(Transaction.of(step), () -> isDone.set(true));
        cluster.runUntil(isDone::get, 10 * SECOND);
    }

    private RecordedSource takeBackup() {
        backups.requestBackup();
        cluster.runUntil(() -> backups.findPendingBackup().isEmpty(), 30 * SECOND);
        return backups.listSources().getLast();
    }

    private RecordedSource recordVolume(int nodeId) {
        RecordedSource volume = RecordedSource.recordVolume(cluster.getNode(nodeId));
        cluster.runFor(SECOND);
        return volume;
    }

    private void wipeNodesAndMerge(RecordedSource... sources) {
        List<SimulatedNode> nodes = List.of(cluster.getNode(0), cluster.getNode(1));
        nodes.forEach(SimulatedNode::killNode);
        nodes.forEach(SimulatedNode::wipeDisk);
        nodes.forEach(SimulatedNode::startNode);
        cluster.runFor(10 * SECOND);
        var result = new SimulatedOperator(cluster.getCluster())
                .setRecordedSources(List.of(sources))
                .startMerge(0, List.of(), (_, _) -> true);
        cluster.runUntil(result::isDone, 90 * SECOND);
        assertThat(result).isCompleted();
        cluster.awaitConvergence();
    }

    private List<Row> listRestoredValues(int nodeId) {
        return cluster.getNode(nodeId).getRows().stream()
                .filter(row -> RESTORED_KEYS.contains(row.key()) && !row.isTombstone())
                .toList();
    }

    private ShardCursor openCursor(Key key) {
        return ((Reply.Changes) readChanges(0, key, null)).cursor();
    }

    private Reply readChanges(int nodeId, Key key, ShardCursor cursor) {
        int epoch = cluster.getCluster().getMap().getEpoch();
        return cluster.sendRequest(
                nodeId, new Request.ReadChanges(0, key, epoch, cursor, 100, 1 << 20, Context.EMPTY, true));
    }

    private static void assertRefusal(Reply reply, ErrorCode expectedCode) {
        assertThat(reply).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(expectedCode);
            assertThat(failure.message()).contains("restore");
        });
    }
}
