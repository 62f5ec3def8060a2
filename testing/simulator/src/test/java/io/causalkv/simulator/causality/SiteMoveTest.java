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

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final CheckedSiteSession session = new CheckedSiteSession(
            cluster.getCluster(), cluster.testbed.ledger(), OperationListener.NONE, cluster.testbed.faults(), 0);
    private final List<SimulatedClient> clients = ScriptedCluster.MAP.getSites().stream()
            .map(site -> new SimulatedClient(cluster.getCluster(), site, EngineConfig.DEFAULT.withRebindEnabled(false)))
            .toList();

    @BeforeEach
    void recoverSessions() {
        cluster.runFor(5 * SECOND);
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

    /** See journal/bugs/move_drops_stranded_dependency.md. */
    @Test
    void isExpectedToFailToKeepADependencyThatWasUnreachableWhenItWasRead() {
        ScriptedCluster.Session writer = cluster.openSession(3);
        writer.getValue(MESSAGE);
        cluster.cutLinks(60 * SECOND, 2, 0, 1);
        writer.putValue(MESSAGE);
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0, 1);
        Version listing = writer.putValue(LISTING);
        cluster.runFor(6 * SECOND);
        assertThat(getVersion(5, LISTING)).contains(listing);
        cluster.runFor(MOVE_MICROS);

        assertThatThrownBy(() -> getVersion(4, MESSAGE))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("its causal past includes");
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
