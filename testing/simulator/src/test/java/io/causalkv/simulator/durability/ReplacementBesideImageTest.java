package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The automatic replacement of node 1, which shares the shard of {@link #key} with node 0. Its site has a spare. */
class ReplacementBesideImageTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2)));

    private ScriptedCluster cluster;
    private ScriptedCluster.Session writer;

    /** The addition of the spare moves shards, so this is selected afterwards. */
    private Key key;

    private void startCluster(ClusterMap map) {
        cluster = ScriptedCluster.startCluster(map, ProtocolConfig.DEFAULT);
        writer = cluster.openSession(0);
        var changer = new TopologyChanger(cluster.getCluster(), cluster.testbed.faults());
        changer.startReplacingDeadNodes(10);
        changer.submitChange(planner -> planner.addSpare("site1", SimulatedClient.ADDRESSES));
        cluster.runFor(15 * SECOND);
        key = ScriptedCluster.KEYS.stream()
                .filter(candidate -> cluster.getCluster()
                        .getReplicas(candidate)
                        .containsAll(List.of(cluster.getNode(0), cluster.getNode(1))))
                .findFirst()
                .orElseThrow();
        writer.putValue(key);
        cluster.runFor(SECOND);
    }

    /** No other node hears from the two holders after the image, so no frontier exposes it. */
    @Test
    void keepsTheNodeThatHasTheLastCopyOfAWriteThatAnImageLacks() {
        startCluster(MAP);
        Version lastVersion = writeAndRestoreImage();
        cluster.runFor(40 * SECOND);

        assertThat(cluster.getCount("replacement.started")).isZero();
        assertThat(cluster.testbed.environment().counters().getSums()).containsKey("replacement.unverified_restart");
        cluster.getNode(1).startNode();
        cluster.awaitConvergence();
        assertThat(cluster.openSession(2).getValue(key).version()).isEqualTo(lastVersion);
    }

    /** Node 1 returns for one write, and only node 0 hears it. */
    @Test
    void acknowledgesNoWriteWithANodeWhoseReturnNoThirdNodeHasLogged() {
        startCluster(MAP);
        returnNodeUnnoticed();
        cluster.runFor(SECOND / 5);
        cluster.getNode(0).takeBackup();

        assertThat(cluster.sendRequest(0, cluster.createPut(key))).isInstanceOf(Reply.Failure.class);
    }

    /** A known issue: journal/bugs/replacement_removes_last_copy.md. Among three groups, two nodes alone must take writes. */
    @Test
    void isExpectedToFailToKeepTheNodeThatHasReturnedUnnoticedAmongThreeGroups() {
        startCluster(ScriptedCluster.groupSites(MAP, "a", "b", "c", "c", "c", "c"));
        returnNodeUnnoticed();
        writeAndRestoreImage();

        assertThatThrownBy(() -> cluster.runFor(40 * SECOND))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("the drop of n1 left the acknowledged");
    }

    /** The other nodes hear only the notice of node 0. */
    @Test
    void keepsTheNodeThatHasReturnedForOneWrite() {
        startCluster(MAP);
        cluster.injectFault(Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.BOTH), 5 * SECOND, 1);
        cluster.runFor(5 * SECOND - SECOND / 4);
        Set<Integer> pairIds = Set.of(0, 1);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return pairIds.contains(senderId) == pairIds.contains(receiverId)
                                || message instanceof PeerMessage.LivenessNotice
                                || message instanceof PeerMessage.LivenessLogged
                        ? message
                        : null;
            }
        });
        cluster.runFor(SECOND / 5);
        cluster.getNode(0).takeBackup();
        Version lastVersion = writer.putValue(key);
        restoreImage();
        cluster.getCluster().setFilter(MessageFilter.NONE);
        cluster.runFor(40 * SECOND);

        assertThat(cluster.getCount("replacement.started")).isZero();
        cluster.getNode(1).startNode();
        cluster.awaitConvergence();
        assertThat(cluster.openSession(2).getValue(key).version()).isEqualTo(lastVersion);
    }

    @Test
    void replacesANodeThatWasSilentBeforeBothPeersRebooted() {
        startCluster(MAP);
        cluster.getNode(1).cutPower();
        cluster.runFor(5 * SECOND);
        Version lastVersion = writer.putValue(key);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, 10 * SECOND, 0);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, 20 * SECOND, 2);

        cluster.runUntil(
                () -> !cluster.getCluster().getMap().findParticipantIds().contains(1), 60 * SECOND);

        cluster.runFor(5 * SECOND);
        assertThat(writer.getValue(key).version()).isEqualTo(lastVersion);
    }

    private void returnNodeUnnoticed() {
        cluster.injectFault(Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.BOTH), 5 * SECOND, 1);
        cluster.runFor(5 * SECOND - SECOND / 4);
        int[] otherIds =
                IntStream.range(2, cluster.getCluster().getNodes().size()).toArray();
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(otherIds), Fault.Direction.BOTH), 2 * SECOND, 0, 1);
    }

    private Version writeAndRestoreImage() {
        int[] otherIds =
                IntStream.range(2, cluster.getCluster().getNodes().size()).toArray();
        cluster.cutDirectLinks(2 * SECOND, 0, otherIds);
        cluster.cutDirectLinks(2 * SECOND, 1, otherIds);
        cluster.runFor(SECOND / 5);
        cluster.getNode(0).takeBackup();
        Version version = writer.putValue(key);
        restoreImage();
        return version;
    }

    private void restoreImage() {
        cluster.getNode(0).cutPower();
        cluster.getNode(1).cutPower();
        cluster.getNode(0).restoreBackup();
        cluster.runFor(3 * SECOND);
        cluster.getNode(0).startNode();
    }
}
