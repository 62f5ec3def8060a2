package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.Workload;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.ScriptedCluster.Session;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted faults that have stalled visibility or broken causality in other stores. */
class CausalityTest {
    private static final Key MESSAGE = ScriptedCluster.getKeys(0).getFirst();
    private static final Key LISTING = ScriptedCluster.getKeys(1).getFirst();

    @Test
    void servesWritesThatDependOnWhatAFailedOriginSentToOnlyOnePeer() {
        var cluster = ScriptedCluster.startCluster();
        Session writer = cluster.openSession(0);
        cluster.cutLinks(20 * SECOND, 0, 2);
        Version message = writer.putValue(MESSAGE);
        cluster.injectFault(NodeAction.POWER_LOSS, 20 * SECOND, 0);

        Session relay = cluster.openSession(1);
        cluster.runUntil(() -> message.equals(relay.getValue(MESSAGE).version()), 3 * SECOND);
        Version listing = relay.putValue(LISTING);

        // Node 3 is no replica of the dependency, and node 2 never got it from its origin.
        Session reader = cluster.openSession(3);
        cluster.runUntil(() -> listing.equals(reader.getValue(LISTING).version()), 3 * SECOND);
        cluster.runFor(SECOND);
        assertThat(cluster.sendGet(2, MESSAGE, reader.checked.getState().getContext(), ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(message));
    }

    @Test
    void showsAWriteWhoseDependencyHasNoLiveReplicaAndRefusesTheDependency() {
        var cluster = ScriptedCluster.startCluster();
        Session writer = cluster.openSession(3);
        writer.putValue(MESSAGE);
        cluster.injectFault(NodeAction.POWER_LOSS, 20 * SECOND, 0, 1, 2);
        Version listing = writer.putValue(LISTING);

        Session reader = cluster.openSession(4);
        cluster.runUntil(() -> listing.equals(reader.getValue(LISTING).version()), 3 * SECOND);
        assertThat(reader.getRefusal(MESSAGE).code().isRetryable()).isTrue();

        cluster.runFor(20 * SECOND);
        cluster.awaitConvergence();
        assertThat(reader.getValue(MESSAGE).isFound()).isTrue();
    }

    @Test
    void drainsMutuallyDependentStreamsBehindIndependentlyDelayedLinks() {
        var cluster = ScriptedCluster.startCluster();
        Workload workload = cluster.startWorkload(ScriptedCluster.getKeys(0).subList(0, 4), 20);
        cluster.injectFault(
                LinkAction.delayMessages(Scope.ofNodes(0), Direction.INBOUND, 300 * MILLISECOND), 10 * SECOND, 2);
        cluster.injectFault(
                LinkAction.delayMessages(Scope.ofNodes(1), Direction.INBOUND, 700 * MILLISECOND), 10 * SECOND, 2);
        cluster.runFor(4 * SECOND);
        assertThat(cluster.getDiagnostics(2).getUnsettledCount()).isPositive();

        workload.stopUsers();

        cluster.runUntil(() -> cluster.getDiagnostics(2).getUnsettledCount() == 0, 5 * SECOND);
    }

    @Test
    void advancesTheFrontierWhileTheReplicasOfAnIdleShardRestart() {
        var cluster = ScriptedCluster.startCluster();
        cluster.startWorkload(ScriptedCluster.getKeys(1), 10);
        for (int nodeId : List.of(0, 2, 0, 2)) {
            cluster.injectFault(NodeAction.KILL, 1500 * MILLISECOND, nodeId);
            for (int step = 0; step < 6; step++) {
                cluster.runFor(500 * MILLISECOND);
                assertThat(cluster.getFrontierLagMicros(3)).isLessThan(3 * SECOND);
            }
        }
        assertThat(cluster.getDiagnostics(3).getUnsettledCount())
                .isLessThan(cluster.getCount("write.acknowledged") / 4);
    }

    @Test
    void hidesAWriteThatIsDurableAtOnlyOneSite() {
        var cluster = ScriptedCluster.startCluster();
        Session session = cluster.openSession(0);
        Version saved = session.putValue(MESSAGE);
        cluster.runFor(SECOND);
        cluster.cutLinks(SECOND, 0, 1, 2);
        Request.Write unsaved = cluster.createPut(MESSAGE);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(unsaved, _ -> {}));
        cluster.runFor(100 * MILLISECOND);
        assertThat(cluster.getDiagnostics(0).getUnsettledCount()).isPositive();

        assertThat(session.getValue(MESSAGE).version()).isEqualTo(saved);

        cluster.injectFault(NodeAction.POWER_LOSS, 5 * SECOND, 0);
        session.moveToSite(2);
        assertThat(session.getValue(MESSAGE).version()).isEqualTo(saved);
    }

    @Test
    void keepsAKeyDeletedWhenAReplicaReturnsAfterTheRetentionPeriod() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1 << 16, 4));
        Session session = cluster.openSession(0);
        session.putValue(MESSAGE);
        cluster.awaitConvergence();
        cluster.cutLinks(30 * SECOND, 2, 0, 1, 3, 4, 5);
        session.deleteValue(MESSAGE);
        cluster.runFor(30 * SECOND);
        assertThat(cluster.getCount("protocol.tombstones_purged")).isZero();

        cluster.awaitConvergence();
        cluster.testbed.awaitPurge();

        assertThat(List.of(0, 1, 2)).allMatch(nodeId -> cluster.getNode(nodeId).findRow(MESSAGE) == null);
    }

    @ParameterizedTest
    @CsvSource({"0,1,2", "0,2,1", "1,0,2", "1,2,0", "2,0,1", "2,1,0"})
    void resolvesEqualTimestampsAlikeInEveryOrder(int firstIndex, int secondIndex, int thirdIndex) {
        var cluster = ScriptedCluster.startCluster();
        long timestamp = cluster.getCluster().getTrueTimeMicros();
        List<Request.Write> writes = List.of(
                cluster.createWrite(MESSAGE, false, new Version(timestamp, -5)),
                cluster.createWrite(MESSAGE, true, new Version(timestamp, 3)),
                cluster.createWrite(MESSAGE, false, new Version(timestamp, 7)));

        int attemptCount = 0;
        for (int index : List.of(firstIndex, secondIndex, thirdIndex, secondIndex, firstIndex)) {
            assertThat(cluster.sendRequest(attemptCount++ % 3, writes.get(index)))
                    .isInstanceOf(Reply.Done.class);
            cluster.runFor(attemptCount % 2 * SECOND);
        }

        cluster.awaitConvergence();
        assertThat(cluster.getNode(0).findRow(MESSAGE)).extracting(Row::version).isEqualTo(new Version(timestamp, 7));
    }

    @Test
    void doesNotLetARetryOverwriteALaterWrite() {
        var cluster = ScriptedCluster.startCluster();
        Session first = cluster.openSession(0);
        Session second = cluster.openSession(3);
        Request.Write original = cluster.createPut(MESSAGE);
        assertThat(cluster.sendRequest(0, original)).isInstanceOf(Reply.Done.class);
        Version overwrite = second.putValue(MESSAGE);
        cluster.awaitConvergence();

        assertThat(cluster.sendRequest(2, original)).isInstanceOf(Reply.Done.class);

        cluster.awaitConvergence();
        assertThat(first.getValue(MESSAGE).version()).isEqualTo(overwrite);
    }

    @Test
    void repeatsTheVersionOfAWriteWhoseReplyIsLost() {
        var cluster = ScriptedCluster.startCluster();
        var committedVersions = new ArrayList<Version>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable Reply filterReply(int nodeId, Request request, Reply reply) {
                if (request instanceof Request.Write write && reply instanceof Reply.Done) {
                    committedVersions.add(write.version());
                    return committedVersions.size() == 1 ? null : reply;
                }
                return reply;
            }
        });

        Version version = cluster.openSession(0).putValue(MESSAGE);

        assertThat(committedVersions).hasSizeGreaterThan(1).containsOnly(version);
    }
}
