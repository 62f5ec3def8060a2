package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.merge.ShardMerge;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.ConflictingDiskException;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.SimulatedOperator;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's merge of shard 0, which is on the nodes 0 to 2. The short version age lets tombstones be purged. */
class ShardMergeTest {
    private static final List<Key> KEYS = ScriptedCluster.getKeys(0);
    private static final Key EDITED = KEYS.get(0);
    private static final Key DELETED = KEYS.get(1);
    private static final Key LATER = KEYS.get(2);

    private ScriptedCluster cluster;
    private Version expected;

    /** The command dies when {@code operation} has reached only {@code reachedId}. A second one runs if the shard is still lost. */
    @ParameterizedTest
    @CsvSource({"Fill,0", "Prepare,0", "Prepare,2", "Commit,0", "Commit,1", "Commit,2"})
    void keepsAPurgedDeleteAgainstAnOldVolumeWhereverTheCommandIsInterrupted(String operation, int reachedId) {
        startCluster(5);
        restartNodes(SimulatedNode::takeVolumeBackup, 1);
        editAndPurge();
        restartNodes(
                node -> List.<Runnable>of(node::wipeDisk, node::restoreBackup, node::replaceHost)
                        .get(node.getId())
                        .run(),
                0,
                1,
                2);

        interruptMerge(operation, reachedId);
        cluster.acceptLoss(0);

        assertServesNewestWrites();
        assertThat(cluster.getCount("protocol.merge_tombstones")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void mergesAVolumeThatReturnsAfterAnAcceptanceWasPrepared(int featureLevel) {
        startCluster(featureLevel);
        editOnUnmountedVolumes();
        interruptMerge("Commit", -1);

        restartNodes(SimulatedNode::remountVolume, 0);
        assertThat(cluster.sendGet(2, EDITED, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        cluster.acceptLoss(0);

        assertServesNewestWrites();
    }

    @Test
    void fencesNoMemberIfOnlyOneGetsTheCommit() {
        startCluster(5);
        editOnUnmountedVolumes();
        Version later = cluster.openSession(2).putValue(LATER);

        interruptMerge("Commit", 0);

        cluster.testbed.awaitRecovery();
        assertThat(cluster.openSession(1).getValue(LATER).version()).isEqualTo(later);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void stopsAVolumeFromBeforeTheAcceptanceAndKeepsItsData(int featureLevel) {
        startCluster(featureLevel);
        editOnUnmountedVolumes();
        cluster.acceptLoss(0);
        cluster.testbed.awaitRecovery();

        assertThatThrownBy(() -> restartNodes(SimulatedNode::remountVolume, 0))
                .isInstanceOf(ConflictingDiskException.class);
        assertThatThrownBy(() -> restartNodes(_ -> {}, 0)).isInstanceOf(ConflictingDiskException.class);

        assertThat(cluster.getNode(0).findRow(EDITED).version()).isEqualTo(expected);
        assertThat(cluster.getNode(2).findRow(EDITED).version()).isNotEqualTo(expected);
    }

    /** No stream has opened on the temporary disks, and the only member that knows of the acceptance is down. */
    @Test
    void acknowledgesNoWriteOnTwoVolumesFromBeforeTheAcceptance() {
        startCluster(5);
        editOnUnmountedVolumes();
        cluster.cutLinks(25 * SECOND, 2, 0, 1);
        interruptMerge("Commit", 2);
        cluster.getNode(2).killNode();

        restartNodes(SimulatedNode::remountVolume, 0, 1);

        assertThat(cluster.sendRequest(0, cluster.createPut(LATER))).isInstanceOf(Reply.Failure.class);
        assertThat(cluster.sendGet(1, EDITED, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void acceptsNothingWhileAMemberIsDown() {
        startCluster(5);
        editOnUnmountedVolumes();
        cluster.getNode(2).killNode();

        assertThatThrownBy(() -> cluster.acceptLoss(0)).hasMessageContaining("n2 does not answer");

        cluster.getNode(2).startNode();
        restartNodes(SimulatedNode::remountVolume, 0, 1);
        assertServesNewestWrites();
    }

    @Test
    void acceptsNothingIfAMemberRestartsDuringTheMerge() {
        startCluster(5);
        editOnUnmountedVolumes();
        var restarted = new AtomicBoolean();
        var result = new SimulatedOperator(cluster.getCluster()).startMerge(0, List.of(), (node, operation) -> {
            if (node.getId() == 2 && operation instanceof MergeRequest.Prepare && !restarted.getAndSet(true)) {
                node.killNode();
                node.wipeDisk();
                node.startNode();
            }
            return true;
        });
        cluster.runFor(30 * SECOND);

        assertThatThrownBy(() -> result.getNow(null)).hasMessageContaining("n2 has restarted");
        assertThat(cluster.getNode(0).getProtocol().getInspector().listShardConditions())
                .allMatch(ShardCondition::lost);
    }

    /** The removed nodes have the only copies. With {@code wipesSurvivor}, no member has any data. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsEveryWriteAtTheRemovedNodes(boolean wipesSurvivor) {
        startCluster(5);
        cluster.getNode(2).killNode();
        cluster.runFor(3 * SECOND);
        editKeys();
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        if (wipesSurvivor) {
            cluster.getNode(2).wipeDisk();
        }
        cluster.getNode(2).startNode();
        replaceNodes0And1();
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(5 * SECOND);

        ShardMerge merge = cluster.acceptLoss(0, 0, 1);

        assertThat(merge.mayHaveLostWrites()).isFalse();
        cluster.runFor(5 * SECOND);
        for (int nodeId : List.of(2, 5)) {
            assertThat(cluster.getNode(nodeId).findRow(EDITED).version()).isEqualTo(expected);
        }
        assertThat(cluster.openSession(2).getValue(EDITED).version()).isEqualTo(expected);
        assertThat(cluster.openSession(2).getValue(DELETED).isFound()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 120})
    void waitsUntilASourceHasLearnedOfItsRemoval(int isolationSeconds) {
        startCluster(5);
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        replaceNodes0And1();
        cluster.cutLinks(isolationSeconds * SECOND, 0, 1, 2, 3, 4, 5);
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).startNode());

        var result = new SimulatedOperator(cluster.getCluster())
                .startMerge(0, List.of(cluster.getNode(0), cluster.getNode(1)), (_, _) -> true);
        cluster.runUntil(result::isDone, 100 * SECOND);

        if (isolationSeconds > 100) {
            assertThatThrownBy(result::join).hasMessageContaining("n0 has not received the map that removes it");
        } else {
            assertThat(result.join().getUnreadNodeIds()).isEqualTo(NodeSet.EMPTY);
            assertThat(result.join().mayHaveLostWrites()).isFalse();
        }
    }

    @Test
    void countsARemovedNodeWithoutItsVolumeAsUnread() {
        startCluster(5);
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        replaceNodes0And1();
        cluster.getNode(0).rebuildHost();
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(5 * SECOND);

        ShardMerge merge = cluster.acceptLoss(0, 0, 1);

        assertThat(merge.mayHaveLostWrites()).isTrue();
        assertThat(merge.getUnreadNodeIds()).isEqualTo(NodeSet.of(0));
    }

    /** An open gap would keep the tombstones of later sessions from being purged. */
    @Test
    void closesAGapThatARemovedNodePublishesAfterTheMapHasDroppedIt() {
        startCluster(5);
        cluster.getNode(5).killNode();
        ClusterMap map = cluster.getCluster().getMap();
        installMap(
                map.createSuccessor(
                        map.getSites(),
                        map.getNodes().subList(0, 5),
                        map.getKeyspaces(),
                        map.getShards(),
                        map.getRings()),
                5);
        var closedPositions = new ArrayList<Long>();
        cluster.getCluster().addObserver(new ClusterObserver() {
            @Override
            public void handleRecordDurable(SimulatedNode node, LogRecord record) {
                if (record instanceof LogRecord.GapsAdvanced advanced) {
                    advanced.changes().forEach(gaps -> closedPositions.add(gaps.closedThrough()));
                }
            }
        });
        var gaps = new GapTable.OriginGaps(5, 0, List.of(new GapTable.Range(0, 10, 10, 20, false, 5)));

        cluster.getNode(0)
                .runAction(protocol -> protocol.handleMessage(
                        5, new PeerMessage.GapEnvelope(0, 1, List.of(gaps), new PeerMessage.MapRequest())));
        cluster.runFor(3 * SECOND);

        assertThat(closedPositions).contains(Watermarks.SEALED);
    }

    private void replaceNodes0And1() {
        ClusterMap map = cluster.getCluster().getMap();
        List<Shard> shards = map.getShards().stream()
                .map(shard -> new Shard(
                        shard.id(),
                        Shard.NO_PARENT,
                        0,
                        Stream.concat(
                                        shard.members().stream()
                                                .map(member -> member.nodeId() > 1
                                                        ? member
                                                        : new Member(
                                                                member.nodeId(),
                                                                Member.Role.DEAD,
                                                                0,
                                                                member.startPosition())),
                                        Stream.of(new Member(5, Member.Role.JOINING, 1, 0)))
                                .toList()))
                .toList();
        installMap(
                map.createSuccessor(map.getSites(), map.getNodes(), map.getKeyspaces(), shards, map.getRings()), 0, 1);
    }

    private void installMap(ClusterMap map, int... deadNodeIds) {
        ClusterMap next = map.withProperties(map.getProperties().withDeadNodeIds(NodeSet.of(deadNodeIds)));
        cluster.getCluster().commitMap(next);
        cluster.getCluster().getNodes().forEach(node -> node.runAction(protocol -> protocol.installMap(next)));
        cluster.runFor(10 * SECOND);
    }

    private void startCluster(int featureLevel) {
        ClusterMap map = ScriptedCluster.MAP;
        cluster = ScriptedCluster.startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)),
                ScriptedCluster.createConfig(2 * SECOND, 1 << 16, 4));
        List.of(EDITED, DELETED).forEach(cluster.openSession(3)::putValue);
        cluster.awaitConvergence();
    }

    private void editKeys() {
        ScriptedCluster.Session session = cluster.openSession(3);
        expected = session.putValue(EDITED);
        session.deleteValue(DELETED);
    }

    private void editAndPurge() {
        editKeys();
        cluster.awaitConvergence();
        cluster.testbed.awaitPurge();
        cluster.runFor(5 * SECOND);
    }

    private void editOnUnmountedVolumes() {
        cluster.getNode(2).killNode();
        cluster.runFor(3 * SECOND);
        editKeys();
        cluster.runFor(3 * SECOND);
        restartNodes(SimulatedNode::unmountVolume, 0, 1);
        cluster.getNode(2).startNode();
        cluster.runFor(10 * SECOND);
    }

    private void interruptMerge(String operationName, int reachedId) {
        var result = new SimulatedOperator(cluster.getCluster())
                .startMerge(
                        0,
                        List.of(),
                        (node, operation) -> node.getId() == reachedId
                                || !operation.getClass().getSimpleName().equals(operationName));
        cluster.runUntil(result::isDone, 60 * SECOND);
        assertThat(result).isCompletedExceptionally();
        cluster.runFor(10 * SECOND);
    }

    private void restartNodes(Consumer<SimulatedNode> changeDisk, int... nodeIds) {
        List<SimulatedNode> nodes =
                IntStream.of(nodeIds).mapToObj(cluster::getNode).toList();
        nodes.forEach(SimulatedNode::killNode);
        nodes.forEach(changeDisk);
        cluster.runFor(SECOND);
        nodes.forEach(SimulatedNode::startNode);
        cluster.runFor(10 * SECOND);
    }

    private void assertServesNewestWrites() {
        cluster.awaitConvergence();
        assertThat(cluster.openSession(3).getValue(EDITED).version()).isEqualTo(expected);
        assertThat(cluster.openSession(3).getValue(DELETED).isFound()).isFalse();
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }
}
