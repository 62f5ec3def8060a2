package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.SiteCommandRunner;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load balancer moves a client without a token between sites. The oracle checks all its commands as one session. */
class SiteMoveTest {
    /** That of packaging/haproxy.cfg. */
    private static final long MOVE_MICROS = 3 * SECOND;

    private static final Key MESSAGE = ScriptedCluster.getKeys(0).getFirst();
    private static final Key LISTING = ScriptedCluster.getKeys(1).getFirst();

    private ScriptedCluster cluster;
    private CheckedSiteSession session;
    private List<SimulatedClient> clients;

    @BeforeEach
    void startDefaultCluster() {
        startCluster(ScriptedCluster.MAP);
    }

    @Test
    void readsItsWriteAfterItsSiteAndTheSecondCopyHaveFailed() {
        cluster.cutLinks(300 * MILLISECOND, 2, 0, 1);
        Version written = putValue(0, MESSAGE).orElseThrow();
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0, 1);
        cluster.runFor(MOVE_MICROS);

        assertThat(getVersion(5, MESSAGE)).contains(written);
        assertThat(putValue(5, LISTING)).isPresent();
    }

    @Test
    void isRefusedAtASiteThatWasCutOffBeforeItsWrite() {
        assertThat(putValue(2, MESSAGE)).isPresent();
        cluster.cutLinks(20 * SECOND, 2, 0, 1, 3, 4, 5);
        Version written = putValue(0, MESSAGE).orElseThrow();
        cluster.runFor(MOVE_MICROS);

        assertThat(getVersion(2, MESSAGE)).isEmpty();

        cluster.runFor(25 * SECOND);
        assertThat(getVersion(2, MESSAGE)).contains(written);
    }

    /** Two random nodes fail just after a command, and the client goes on at a random other site. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void keepsOneSessionThroughRandomOutages(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        int answeredCount = 0;
        int siteId = 0;
        for (int outageIndex = 0; outageIndex < 12; outageIndex++) {
            answeredCount += runRandomCommands(random, siteId);
            int[] nodeIds = random.ints(0, 6).distinct().limit(3).toArray();
            cluster.injectFault(
                    random.nextBoolean() ? NodeAction.KILL : NodeAction.PAUSE, 6 * SECOND, nodeIds[0], nodeIds[1]);
            siteId = nodeIds[2];
            cluster.runFor(MOVE_MICROS);
            answeredCount += runRandomCommands(random, siteId);
            cluster.runFor(10 * SECOND);
        }

        assertThat(answeredCount).isGreaterThan(150);
    }

    /** The next site may have been down during the read, and the first may restart after it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsADependencyThatWasUnreachableWhenItWasRead(boolean restartsSites) {
        ScriptedCluster.Session writer = cluster.openSession(3);
        Key otherKey = ScriptedCluster.getKeys(0).getLast();
        writer.putValue(otherKey);
        cluster.runFor(SECOND);
        writer.getValue(MESSAGE);
        cluster.cutLinks(40 * SECOND, 2, 0, 1);
        Version message = writer.putValue(MESSAGE);
        cluster.injectFault(NodeAction.POWER_LOSS, 40 * SECOND, 0, 1);
        Version listing = writer.putValue(LISTING);
        cluster.runFor(6 * SECOND);
        if (restartsSites) {
            cluster.injectFault(NodeAction.KILL, SECOND / 2, 4);
        }
        assertThat(getVersion(5, LISTING)).contains(listing);
        if (restartsSites) {
            cluster.injectFault(NodeAction.KILL, SECOND, 5);
            cluster.runFor(5 * SECOND);
        }
        cluster.runFor(MOVE_MICROS);

        assertThat(getVersion(4, MESSAGE)).isEmpty();
        assertThat(getVersion(4, otherKey)).isPresent();

        cluster.runFor(55 * SECOND);
        assertThat(getVersion(4, MESSAGE)).contains(message);
    }

    @Test
    void isRefusedInTheOtherHalfOfAPartition() {
        writeInOneHalf();

        assertThat(getVersion(2, MESSAGE)).isEmpty();
    }

    @Test
    void acknowledgesNoWriteThatOnlyTheFrontierOfOneHalfCovers() {
        assertThat(putValue(0, MESSAGE)).isPresent();
        for (int nodeId : List.of(0, 1, 5)) {
            cluster.cutLinks(30 * SECOND, nodeId, 2, 3, 4);
        }
        cluster.runFor(SECOND / 4);

        assertThat(putValue(0, MESSAGE)).isEmpty();
    }

    /** A known issue: journal/bugs/move_drops_stranded_dependency.md. Among four groups, either half must serve. */
    @Test
    void isExpectedToFailToKeepItsWriteInTheOtherHalfOfFourGroups() {
        startCluster(ScriptedCluster.groupSites(ScriptedCluster.MAP, "a", "b", "c", "d", "d", "a"));
        writeInOneHalf();

        assertThatThrownBy(() -> getVersion(2, MESSAGE))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("its causal past includes");
    }

    private void startCluster(ClusterMap map) {
        cluster = ScriptedCluster.startCluster(map, ProtocolConfig.DEFAULT);
        session = new CheckedSiteSession(
                cluster.getCluster(), cluster.testbed.ledger(), OperationListener.NONE, cluster.testbed.faults(), 0);
        clients = map.getSites().stream()
                .map(site ->
                        new SimulatedClient(cluster.getCluster(), site, EngineConfig.DEFAULT.withRebindEnabled(false)))
                .toList();
        cluster.runFor(5 * SECOND);
    }

    private void writeInOneHalf() {
        assertThat(putValue(0, MESSAGE)).isPresent();
        for (int nodeId : List.of(0, 1, 5)) {
            cluster.cutLinks(30 * SECOND, nodeId, 2, 3, 4);
        }
        cluster.runFor(5 * SECOND);
        putValue(0, MESSAGE);
        cluster.runFor(MOVE_MICROS);
    }

    private int runRandomCommands(RandomGenerator random, int siteId) {
        int answeredCount = 0;
        for (int index = 0; index < 8; index++) {
            Key key = ScriptedCluster.getKeys(random.nextInt(2)).get(random.nextInt(2));
            answeredCount +=
                    (random.nextBoolean() ? putValue(siteId, key) : getVersion(siteId, key)).isPresent() ? 1 : 0;
        }
        return answeredCount;
    }

    private Optional<Version> putValue(int siteId, Key key) {
        return runCommand(siteId, Access.WRITE, (checked, callback) -> checked.putValue(key, 0, callback));
    }

    private Optional<Version> getVersion(int siteId, Key key) {
        return this.<ReadResult>runCommand(siteId, Access.READ, (checked, callback) -> checked.getValue(key, callback))
                .map(ReadResult::version);
    }

    /** Returns the result, or nothing if the command got an error. */
    private <T> Optional<T> runCommand(int siteId, Access access, BiConsumer<CheckedSession, Callback<T>> operation) {
        cluster.getNode(siteId).runAction(protocol -> protocol.getSiteSession().recordHealthCheck());
        return new SiteCommandRunner(cluster, session, clients.get(siteId)).runCommand(siteId, access, operation);
    }
}
