package io.causalkv.simulator.seeds;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.ScriptedCluster.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The faults that seeds have found, reduced to scripts; journal/simulator-findings.md describes each. */
class RegressionTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    @Test
    void returnsASnapshotReadThatIsCorrectUnderItsOwnContext() {
        var cluster = ScriptedCluster.startCluster();
        Session writer = cluster.openSession(0);
        writer.putValue(KEY);
        cluster.awaitConvergence();
        // From now on node 0 settles a second behind the frontier.
        cluster.sendGet(0, KEY, Context.EMPTY, ReadMode.SNAPSHOT_FIRST);
        Version newest = writer.putValue(KEY);
        cluster.runFor(500 * MILLISECOND);

        var reply = (Reply.Value) cluster.sendGet(0, KEY, Context.EMPTY, ReadMode.SNAPSHOT_REPEAT);

        assertThat(reply.context().getTimestamp())
                .isGreaterThan(writer.checked.getState().getMaxTimestamp());
        assertThat(reply.version()).isEqualTo(newest);
    }

    @Test
    void keepsTheContextOfARepeatedReadWhileACapRises() {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND), 20 * SECOND, 2);
        // A stream that trails by less than half a timeout holds the timestamp back, and gets no cap.
        cluster.injectFault(
                LinkAction.delayMessages(Scope.EVERYTHING, Direction.OUTBOUND, 900 * MILLISECOND), 20 * SECOND, 2);
        cluster.runFor(4 * SECOND);
        Context context = cluster.getDiagnostics(0).frontier();
        assertThat(context.getLimit(2)).isLessThan(context.getTimestamp());
        cluster.runFor(200 * MILLISECOND);
        // The cap rises with the next delayed message.
        cluster.runUntil(() -> cluster.getDiagnostics(0).frontier().getLimit(2) > context.getLimit(2), SECOND);

        var reply = (Reply.Value) cluster.sendGet(0, KEY, context, ReadMode.SNAPSHOT_REPEAT);

        assertThat(reply.context().withProvenance(Provenance.NONE)).isEqualTo(context);
    }

    @Test
    void isolatesASiteThatReceivesButCannotSend() {
        var cluster = ScriptedCluster.startCluster();

        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND), 20 * SECOND, 0);

        cluster.runUntil(() -> !cluster.getDiagnostics(0).connected(), 2 * SECOND);
    }

    @Test
    void catchesUpFromAnotherPeerWhenTheOneFurthestAheadGetsNoRequest() {
        var cluster = ScriptedCluster.startCluster();

        cluster.injectFault(NodeAction.KILL, 2 * SECOND, 0);
        cluster.runFor(SECOND);
        Version version = cluster.openSession(1).putValue(KEY);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(0), Direction.INBOUND)
                        .restrictToType(PeerMessage.ShardMessage.class),
                60 * SECOND,
                1);
        cluster.injectFault(
                LinkAction.delayMessages(Scope.ofNodes(0), Direction.OUTBOUND, 300 * MILLISECOND), 60 * SECOND, 2);

        cluster.runUntil(
                () -> cluster.getNode(0).isRunning() && cluster.getNode(0).findRow(KEY) != null, 6 * SECOND);

        assertThat(cluster.getNode(0).findRow(KEY)).extracting(Row::version).isEqualTo(version);
    }

    @Test
    void abandonsASourceWhoseDiskStallsDuringTheTransfer() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(30 * SECOND, 1, 2));
        ScriptedCluster.getKeys(0).forEach(cluster.openSession(0)::putValue);
        cluster.awaitConvergence();
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 2);
        cluster.runFor(MILLISECOND);
        cluster.runUntil(() -> !cluster.getNode(2).getRows().isEmpty(), 2 * SECOND);

        cluster.injectFault(
                NodeAction.DISK_STALL,
                60 * SECOND,
                cluster.getDiagnostics(2).replicas().getFirst().transferSourceId());

        cluster.runUntil(
                () -> cluster.getDiagnostics(2).replicas().getFirst().status().isWholeCopy(), 5 * SECOND);
    }

    @Test
    void doesNotJoinTheChunksOfTwoSnapshotsWhenTheSourceRestarts() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(30 * SECOND, 1, 2));
        ScriptedCluster.getKeys(0).forEach(cluster.openSession(0)::putValue);
        cluster.awaitConvergence();
        // Node 2 copies the shard from node 0, whose first chunks arrive only after its restart.
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1), Direction.INBOUND).restrictToType(PeerMessage.Status.class),
                10 * SECOND,
                2);
        cluster.injectFault(
                LinkAction.holdMessages(Scope.ofNodes(0), Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                2 * SECOND,
                2);
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 2);
        cluster.runFor(MILLISECOND);
        cluster.runUntil(
                () -> cluster.getDiagnostics(2).replicas().stream()
                        .anyMatch(replica -> replica.transferSourceId() == 0),
                2 * SECOND);
        cluster.runFor(100 * MILLISECOND);

        cluster.injectFault(NodeAction.KILL, MILLISECOND, 0);

        cluster.runUntil(
                () -> cluster.getDiagnostics(2).replicas().getFirst().status().isWholeCopy(), 10 * SECOND);
        assertThat(cluster.getNode(2).getRows()).hasSameSizeAs(ScriptedCluster.getKeys(0));
    }

    @Test
    void letsANodeWithASlowClockRejoinTheFrontier() {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(new Fault.ClockSkew(-220 * MILLISECOND), 60 * SECOND, 0);
        // The rebuild takes long enough for the node to learn the current frontier.
        cluster.injectFault(NodeAction.WIPE, 3 * SECOND, 0);
        cluster.runFor(3 * SECOND);

        cluster.runUntil(() -> cluster.getDiagnostics(0).available(), 6 * SECOND);
    }

    @Test
    void ignoresARelayedSummaryOfAnAggregatorsPreviousTerm() {
        var cluster = ScriptedCluster.startCluster();
        var reports = new ArrayList<PeerMessage.SiteReport>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (senderId == 5 && receiverId == 3 && message instanceof PeerMessage.SiteReport report) {
                    reports.add(report);
                }
                return message;
            }
        });
        cluster.cutDirectLinks(20 * SECOND, 0, 3);
        cluster.runFor(20 * SECOND);
        PeerMessage.SiteReport delayedReport = reports.getLast();
        assertThat(delayedReport.summaries()).anyMatch(summary -> summary.aggregatorId() == 0);
        cluster.injectFault(NodeAction.KILL, 3 * SECOND, 0);
        cluster.runFor(3 * SECOND);
        cluster.testbed.awaitRecovery();

        for (int step = 0; step < 10; step++) {
            cluster.getNode(3).runAction(protocol -> protocol.handleMessage(5, delayedReport));
            cluster.runFor(200 * MILLISECOND);
            assertThat(cluster.getFrontierLagMicros(3)).isLessThan(400 * MILLISECOND);
        }
    }

    @Test
    void keepsHealthyNodesInTheFrontierWhenADelayedSummaryListsADeadOriginAsLive() {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(LinkAction.holdMessages(Scope.EVERYTHING, Direction.OUTBOUND), 8 * SECOND, 0);
        cluster.runFor(200 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 20 * SECOND, 0);
        cluster.runFor(7 * SECOND);

        for (int step = 0; step < 100; step++) {
            cluster.runFor(20 * MILLISECOND);
            assertThat(List.of(1, 2))
                    .allMatch(nodeId -> cluster.getDiagnostics(nodeId).available());
        }
    }

    @Test
    void doesNotCommitWithAcknowledgmentsOfTheShardThatItWasSplitFrom() {
        List<Integer> nodeIds = List.of(0, 1, 2, 3);
        var cluster = ScriptedCluster.startCluster(ScriptedCluster.createMap(List.of(nodeIds)), ProtocolConfig.DEFAULT);
        List<Member> founders = nodeIds.stream().map(Member::createFounder).toList();
        installSplitMap(cluster, founders, founders);
        // The peers acknowledge the sealed stream of shard 0 up to the highest position.
        installSplitMap(cluster, replaceRole(founders, 0, Member.Role.LEAVING), founders);
        installSplitMap(cluster, founders.subList(1, 4), replaceRole(founders, 3, Member.Role.LEAVING));
        cluster.cutLinks(5 * SECOND, 0, 1, 2, 3);

        Reply reply = cluster.sendRequest(
                0, cluster.createPut(ScriptedCluster.getKeys(1).getFirst()));

        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.WRITE_ABORTED));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endsATransferWhoseReplicaANewMapHasReplaced(int confirmedChunkCount) {
        List<Integer> nodeIds = List.of(0, 1, 2, 3);
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(nodeIds)), ScriptedCluster.createConfig(30 * SECOND, 1, 2));
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 0);
        ScriptedCluster.KEYS.subList(0, 6).forEach(cluster.openSession(1)::putValue);
        var heldAcknowledgments = new TreeMap<Integer, PeerMessage>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.TransferAcknowledge acknowledge
                        && acknowledge.nextSequence() >= confirmedChunkCount) {
                    heldAcknowledgments.put(receiverId, message);
                    return null;
                }
                return message;
            }
        });
        cluster.runUntil(() -> !heldAcknowledgments.isEmpty(), 20 * SECOND);
        cluster.runFor(100 * MILLISECOND);
        int sourceId = heldAcknowledgments.firstKey();
        ClusterMap old = cluster.getCluster().getMap();
        List<Member> members = replaceRole(old.getShards().getFirst().members(), 3, Member.Role.LEAVING);
        var map = new ClusterMap(
                old.getClusterId(),
                old.getEpoch() + 1,
                old.getSites(),
                old.getNodes(),
                old.getKeyspaces(),
                List.of(new Shard(0, Shard.NO_PARENT, 0, members)),
                old.getRings());
        cluster.getCluster().commitMap(map);
        cluster.getNode(sourceId).runAction(protocol -> protocol.installMap(map));
        cluster.runUntil(() -> cluster.getDiagnostics(sourceId).epoch() == 1, SECOND);

        // The next tick would close the transfer.
        cluster.getNode(sourceId)
                .runAction(protocol -> protocol.handleMessage(
                        0, heldAcknowledgments.firstEntry().getValue()));
        cluster.getCluster().setFilter(MessageFilter.NONE);

        cluster.runUntil(() -> cluster.getNode(0).getRows().size() == 6, 30 * SECOND);
    }

    @Test
    void startsANewNodeWhoseIdFollowsAGap() {
        var cluster = ScriptedCluster.startCluster();
        ClusterMap old = cluster.getCluster().getMap();
        var nodes = new ArrayList<>(old.getNodes());
        nodes.add(SimulatedClient.ADDRESSES
                .allocateAddress(7, old.getSites().get(5), 1)
                .toNode(7, 5, 1));

        cluster.getCluster()
                .commitMap(new ClusterMap(
                        old.getClusterId(),
                        1,
                        old.getSites(),
                        nodes,
                        old.getKeyspaces(),
                        old.getShards(),
                        old.getRings()));

        assertThat(cluster.getNode(7).isRunning()).isTrue();
    }

    private static List<Member> replaceRole(List<Member> members, int nodeId, Member.Role role) {
        return members.stream()
                .map(member -> member.nodeId() == nodeId ? new Member(nodeId, role, 0, 0) : member)
                .toList();
    }

    /** Installs the next map, in which shard 1 has been split from shard 0 since epoch 1. */
    private static void installSplitMap(
            ScriptedCluster cluster, List<Member> parentMembers, List<Member> childMembers) {
        ClusterMap old = cluster.getCluster().getMap();
        var map = new ClusterMap(
                old.getClusterId(),
                old.getEpoch() + 1,
                old.getSites(),
                old.getNodes(),
                old.getKeyspaces(),
                List.of(new Shard(0, Shard.NO_PARENT, 1, parentMembers), new Shard(1, 0, 1, childMembers)),
                ScriptedCluster.MAP.getRings());
        cluster.getCluster().commitMap(map);
        cluster.getNode(0).runAction(protocol -> protocol.installMap(map));
        cluster.runFor(2 * SECOND);
    }
}
