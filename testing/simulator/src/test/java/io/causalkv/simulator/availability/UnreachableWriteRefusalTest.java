package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Known issues: docs/guarantees.md#known-avoidable-refusals. Only the failed nodes 0 and 1 have a write. Each test ends with the
 * refusal of a request that node 2 could serve without breaking causality. With a fix, that request succeeds.
 */
class UnreachableWriteRefusalTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5)));
    private static final long OUTAGE_MICROS = 60 * SECOND;
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key ABSENT_KEY = ScriptedCluster.getKeys(0).getLast();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    private ScriptedCluster cluster;

    @Test
    void isExpectedToFailToAnswerNotFoundToASessionWithoutAPast() {
        cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        writeBeforeOverlappingOutages();

        assertThat(cluster.openSession(2).getValue(ABSENT_KEY).isFound()).isFalse();
        assertThat(cluster.openSession(2).getRefusal(KEY).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void isExpectedToFailToServeASessionWhoseLimitsCoverAWriteThatItDoesNotDependOn() {
        cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        Version olderVersion = cluster.openSession(0).putValue(KEY);
        cluster.awaitConvergence();
        writeBeforeOverlappingOutages();
        ScriptedCluster.Session session = cluster.openSession(2);
        assertThat(session.getValue(KEY).version()).isEqualTo(olderVersion);

        session.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        session.getValue(OTHER_SHARD_KEY);

        assertThat(session.getRefusal(KEY).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    /** {@link StrandedWriteTest#servesScanOfOtherRange} shows that the scan succeeds if the item existed before. */
    @Test
    void isExpectedToFailToServeAScanOfARangeAboveACreatedItem() {
        cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2))), ProtocolConfig.DEFAULT);
        Key scannedKey = ScriptedCluster.PARTITION_KEYS.getLast();
        cluster.openSession(0).putValue(scannedKey);
        cluster.awaitConvergence();
        Context token = strandWrite(ScriptedCluster.PARTITION_KEYS.getFirst());
        var scan =
                new Request.Scan(0, new KeyRange(scannedKey, null), 100, token, true, false, Request.Scan.SINGLE_PAGE);

        assertThat(cluster.sendGet(2, scannedKey, token, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
        assertThat(cluster.sendRequest(2, scan))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REPLICA_BEHIND));
    }

    /** A node refuses the token of another user with REPLICA_BEHIND while no part of its frontier covers it (docs/security.md#tokens). */
    @Test
    void isExpectedToFailToFindTheFrontierThatReplacesTheTokenOfAnotherUser() {
        cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        Context token = strandWrite(KEY);
        assertThat(cluster.sendGet(2, ABSENT_KEY, token, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Value.class);
        assertThat(findCoveringFrontier(token.removeDots())).isNotNull();

        for (int attemptCount = 0; attemptCount < 10; attemptCount++) {
            assertThat(findCoveringFrontier(token)).isNull();
            cluster.runFor(SECOND);
        }
    }

    private @Nullable Context findCoveringFrontier(Context token) {
        var results = new ArrayList<@Nullable Context>();
        cluster.getNode(2).runAction(protocol -> results.add(protocol.findCoveringFrontier(token, 0)));
        return results.getFirst();
    }

    /** Writes {@link #KEY} while node 2 is down. It returns as its peers fail, and a witness tells it which key has changed. */
    private void writeBeforeOverlappingOutages() {
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 2);
        cluster.cutLinks(10 * SECOND, 2, 0, 1);
        cluster.runFor(5 * SECOND);
        cluster.openSession(0).putValue(KEY);
        cluster.runUntil(cluster.getNode(2)::isRunning, 10 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0, 1);
        cluster.runFor(10 * SECOND);
    }

    /** Returns the token of a session that has written {@code key}, of which node 2 knows nothing. */
    private Context strandWrite(Key key) {
        ScriptedCluster.Session writer = cluster.openSession(0);
        writer.getValue(key);
        cluster.cutLinks(OUTAGE_MICROS, 0, 2, 3, 4, 5);
        cluster.cutLinks(OUTAGE_MICROS, 1, 2, 3, 4, 5);
        writer.putValue(key);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0, 1);
        cluster.runFor(10 * SECOND);
        return writer.checked.getState().getContext();
    }
}
