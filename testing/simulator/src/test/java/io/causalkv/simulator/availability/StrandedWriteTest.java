package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.ScriptedCluster.PARTITION_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session depends on a write that only the failed nodes 0 and 1 hold, and reads at node 2. */
class StrandedWriteTest {
    private static final List<Key> COLLIDING_KEYS = PARTITION_KEYS.stream()
            .collect(Collectors.groupingBy(Key::getLocator, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .filter(keys -> keys.size() > 1)
            .findFirst()
            .orElseThrow();
    private static final Key STRANDED_KEY = COLLIDING_KEYS.get(0);
    private static final Key SAME_LOCATOR_KEY = COLLIDING_KEYS.get(1);
    private static final Key PARTITION_START = STRANDED_KEY.withSortKey(new byte[0]);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3))), ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @BeforeEach
    void strandWrite() {
        cluster.openSession(2).putValue(STRANDED_KEY);
        cluster.runFor(SECOND);
        cluster.cutLinks(60 * SECOND, 0, 2, 3, 4, 5);
        cluster.cutLinks(60 * SECOND, 1, 2, 3, 4, 5);
        writer.putValue(STRANDED_KEY);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0, 1);
        cluster.runFor(3 * SECOND);
    }

    @Test
    void servesOtherKeyWithSameLocator() {
        assertThat(cluster.sendGet(2, SAME_LOCATOR_KEY, getToken(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
        assertThat(cluster.sendGet(2, STRANDED_KEY, getToken(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void refusesStrandedKeyInOneRoundTrip() {
        writer.moveToSite(5);
        writer.getRefusal(STRANDED_KEY);
        long startMicros = cluster.getCluster().getTrueTimeMicros();

        writer.getRefusal(STRANDED_KEY);

        assertThat(cluster.getCluster().getTrueTimeMicros() - startMicros).isLessThan(60 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void asksEachSurvivorOnceWhicheverRefusesLast(int slowNodeId) {
        writer.moveToSite(5);
        writer.getRefusal(STRANDED_KEY);
        cluster.injectFault(LinkAction.holdMessages(Scope.EVERYTHING, Direction.INBOUND), 10 * MILLISECOND, slowNodeId);
        var askedNodeIds = new ArrayList<Integer>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public Request filterRequest(int nodeId, Request request) {
                if (request instanceof Request.Get) {
                    askedNodeIds.add(nodeId);
                }
                return request;
            }
        });

        writer.getRefusal(STRANDED_KEY);

        assertThat(askedNodeIds).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void servesScanOfOtherRange() {
        // The simulated store ends some pages early.
        for (int count = 0; count < 30; count++) {
            assertThat(scanFrom(SAME_LOCATOR_KEY, getToken())).isInstanceOf(Reply.Page.class);
        }
        assertThat(scanFrom(STRANDED_KEY, getToken())).isInstanceOf(Reply.Failure.class);
    }

    @Test
    void servesScanOnceThatKeyIsOverwritten() {
        cluster.openSession(2).putValue(SAME_LOCATOR_KEY);
        cluster.runFor(SECOND);
        assertThat(scanFrom(PARTITION_START, getToken())).isInstanceOf(Reply.Failure.class);

        Version newVersion = cluster.openSession(2).putValue(STRANDED_KEY);
        cluster.runFor(SECOND);

        assertThat(((Reply.Page) scanFrom(PARTITION_START, getToken())).items())
                .extracting(Reply.Item::version)
                .contains(newVersion);
    }

    @Test
    void dotWithoutDigestStandsForEveryKeyWithItsLocator() {
        Context releasedToken =
                getToken().removeDots().addDot(getToken().getDot(0).removeDigest());
        cluster.openSession(2).putValue(STRANDED_KEY);
        cluster.runFor(SECOND);

        assertThat(cluster.sendGet(2, STRANDED_KEY, releasedToken, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
        assertThat(cluster.sendGet(2, SAME_LOCATOR_KEY, releasedToken, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        assertThat(scanFrom(PARTITION_START, releasedToken)).isInstanceOf(Reply.Failure.class);
    }

    private Context getToken() {
        return writer.checked.getState().getContext();
    }

    private Reply scanFrom(Key start, Context token) {
        return cluster.sendRequest(
                2, new Request.Scan(0, new KeyRange(start, null), 100, token, true, false, Request.Scan.SINGLE_PAGE));
    }
}
