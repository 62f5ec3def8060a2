package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.WriteRecord;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules E1 to E6 of docs/protocol.md, and the effect of wrong clocks. */
class ExpiryTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long HOUR = 3600 * SECOND;

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(2 * SECOND, 256 << 10, 16));
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @ParameterizedTest
    @ValueSource(longs = {0, HOUR, -HOUR})
    void expiresAfterItsTimeToLiveWhateverTheWallClockOfItsOrigin(long wallErrorMicros) {
        cluster.getNode(0).getClock().stepWallClock(wallErrorMicros);
        long startMicros = cluster.getCluster().getTrueTimeMicros();
        putValue(KEY, 2 * SECOND);

        for (int pollCount = 0; pollCount < 1000 && writer.getValue(KEY).isFound(); pollCount++) {
            cluster.runFor(5 * MILLISECOND);
        }

        assertThat(cluster.getCluster().getTrueTimeMicros() - startMicros).isBetween(2 * SECOND, 2500 * MILLISECOND);
    }

    /** E1 and E3. */
    @Test
    void staysExpiredAtAReplicaWhoseFrontierHasStalled() {
        long expiry = putValue(KEY, 2 * SECOND).getExpiry();
        cluster.runFor(SECOND);
        cluster.cutLinks(20 * SECOND, 2, 0, 1, 3, 4, 5);
        awaitFrontier(0, expiry);

        Reply.Value expired = readAtNode(0, Context.EMPTY, Request.ReadMode.LATEST);

        assertThat(expired.value()).isNull();
        assertThat(readAtNode(2, Context.EMPTY, Request.ReadMode.LATEST).value())
                .isNotNull();
        assertThat(cluster.sendGet(2, KEY, expired.context(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
    }

    /** E1 and E3: the context has reached the expiry, and the replica's frontier has not. */
    @Test
    void passesAnExpiryToAStableReaderOnlyThroughTheFrontier() {
        long expiry = putValue(KEY, 2 * SECOND).getExpiry();
        stallFrontierBelow(expiry);
        Context context = readAtNode(0, Context.EMPTY, Request.ReadMode.LATEST).context();
        var request = new Request.Get(0, KEY, context, Request.ReadMode.LATEST, true, true);
        assertThat(cluster.sendRequest(2, request)).isInstanceOf(Reply.Failure.class);
        awaitFrontier(2, expiry);

        var reply = (Reply.Value) cluster.sendRequest(2, request);

        assertThat(reply.value()).isNull();
        assertThat(reply.inherited().getTimestamp()).isGreaterThanOrEqualTo(expiry);
    }

    /** E2. */
    @Test
    void hidesAnOlderPermanentValue() {
        writer.putValue(KEY);
        cluster.runFor(2 * SECOND);

        WriteRecord expired = putValue(KEY, Expiration.ofTime(Instant.ofEpochSecond(1)));

        ReadResult result = writer.getValue(KEY);
        assertThat(result.isFound()).isFalse();
        assertThat(result.version()).isEqualTo(expired.getVersion());
    }

    /** E2. */
    @Test
    void losesToALateWriteFromBeforeTheExpiry() {
        WriteRecord expiring = putValue(KEY, 500 * MILLISECOND);
        Request.Write lateWrite = cluster.createWrite(KEY, false, new Version(expiring.getExpiry() - 1, 0));
        awaitFrontier(0, expiring.getExpiry());
        assertThat(writer.getValue(KEY).isFound()).isFalse();

        assertThat(cluster.sendRequest(1, lateWrite)).isInstanceOf(Reply.Done.class);
        cluster.runFor(30 * SECOND);

        assertThat(writer.getValue(KEY).value()).isEqualTo(lateWrite.value());
    }

    /** E4. */
    @Test
    void limitsTheValidityOfALiveValue() {
        long expiry = putValue(KEY, 2 * SECOND).getExpiry();
        stallFrontierBelow(expiry);

        Reply.Value reply = readAtNode(2, Context.EMPTY, Request.ReadMode.CACHE_REFRESH);

        assertThat(reply.value()).isNotNull();
        assertThat(reply.validUntil()).isEqualTo(expiry - 1);
    }

    /** E4. */
    @Test
    void limitsTheCappedValidityOfALiveValue() {
        long expiry = putValue(KEY, 8 * SECOND).getExpiry();
        cluster.runFor(SECOND);
        cluster.getNode(0).killNode();
        cluster.getNode(1).killNode();
        stallFrontierBelow(expiry);

        Reply.Value reply = readAtNode(2, Context.EMPTY, Request.ReadMode.CACHE_REFRESH);

        assertThat(reply.value()).isNotNull();
        assertThat(reply.cappedValidity().limits().getTimestamp()).isEqualTo(expiry - 1);
    }

    /** E5. */
    @Test
    void purgesARowOnlyAfterTheHorizonHasPassedItsExpiry() {
        long expiry = putValue(KEY, 30 * SECOND).getExpiry();
        cluster.runFor(2 * SECOND);

        cluster.runUntil(() -> cluster.getNode(0).findRow(KEY) == null, 60 * SECOND);

        Reply.Value absent = readAtNode(0, Context.EMPTY, Request.ReadMode.LATEST);
        assertThat(absent.version()).isNull();
        assertThat(absent.context().getTimestamp()).isGreaterThanOrEqualTo(expiry);
    }

    /** E5: node 1 also has a shard whose horizon advances. */
    @Test
    void keepsAnExpiredRowWhileAReplicaOfItsShardIsDown() {
        putValue(KEY, 30 * SECOND);
        cluster.runFor(25 * SECOND);
        cluster.getNode(2).killNode();

        cluster.runFor(30 * SECOND);

        assertThat(writer.getValue(KEY).isFound()).isFalse();
        assertThat(cluster.getNode(1).findRow(KEY)).isNotNull();
    }

    /** E6. The wall clocks keep the other replicas from purging the row. */
    @Test
    void doesNotRepairARowThatOnlyOneReplicaHasPurged() {
        putValue(KEY, SECOND);
        stepWallClocks(-HOUR);
        cluster.runFor(30 * SECOND);

        cluster.getNode(0).removeRow(KEY);
        cluster.runFor(60 * SECOND);

        assertThat(cluster.getNode(1).findRow(KEY)).isNotNull();
        assertThat(cluster.getNode(0).findRow(KEY)).isNull();
    }

    @Test
    void purgesNothingByATimeThatTheWallClocksHaveNotReached() {
        long expiry = putValue(KEY, HOUR / 2).getExpiry();
        cluster.runFor(2 * SECOND);
        cluster.getCluster().getNodes().forEach(SimulatedNode::cutPower);
        stepWallClocks(HOUR);
        cluster.getCluster().getNodes().forEach(SimulatedNode::startNode);
        awaitFrontier(0, expiry);
        stepWallClocks(-HOUR);

        cluster.runFor(60 * SECOND);

        assertThat(cluster.getCluster().getReplicas(KEY)).allMatch(replica -> replica.findRow(KEY) != null);
    }

    /** Nodes 0 and 1 are a majority of the key's replicas, and a minority of the cluster. */
    @ParameterizedTest
    @CsvSource({"1, 0", "-1, 0", "1, 5", "-1, 5"})
    void keepsAValueThroughARebootOfAllNodesWithAMinorityOfWrongClocks(int errorHours, int lateStartSeconds) {
        putValue(KEY, 50 * SECOND);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(new Fault.ClockSkew(errorHours * HOUR), HOUR, 0, 1);

        cluster.injectFault(Fault.NodeAction.POWER_LOSS, SECOND, 0, 1, 2);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, (1 + lateStartSeconds) * SECOND, 3, 4, 5);
        cluster.runFor(20 * SECOND);

        assertThat(writer.getValue(KEY).isFound()).isTrue();
        assertThat(cluster.getFrontierLagMicros(0)).isBetween(0L, SECOND);
    }

    /** Only node 5 has a correct clock. */
    @ParameterizedTest
    @CsvSource({"3600, 0", "3600, 8", "120, 0"})
    void keepsAValueThroughARebootOfAllNodesWithMostClocksAhead(int errorSeconds, int lateStartSeconds) {
        putValue(KEY, 50 * SECOND);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(new Fault.ClockSkew(errorSeconds * SECOND), HOUR, 0, 1, 2, 3, 4);

        cluster.injectFault(Fault.NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, (1 + lateStartSeconds) * SECOND, 5);
        cluster.runFor(20 * SECOND);

        assertThat(writer.getValue(KEY).isFound()).isTrue();
        assertThat(cluster.getFrontierLagMicros(0)).isBetween(0L, SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void addsTheMarginOnceAfterARebootWithClocksBehindTheLogs(int seed) {
        putValue(KEY, HOUR);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(new Fault.ClockSkew(-40 * SECOND), HOUR, 0, 1, 2, 3, 4, 5);
        var random = new Random(seed);
        for (int id = 0; id < 6; id++) {
            cluster.injectFault(Fault.NodeAction.POWER_LOSS, SECOND + random.nextInt(2500) * MILLISECOND, id);
        }
        cluster.runFor(10 * SECOND);

        assertThat(cluster.getDiagnostics(0).timeMicros() - cluster.getCluster().getTrueTimeMicros())
                .isLessThan(60 * SECOND);
    }

    @Test
    void ignoresAMinorityOfClocksThatAreAheadWhenItSlews() {
        cluster.injectFault(new Fault.ClockSkew(HOUR), HOUR, 0, 1);

        cluster.runFor(100 * SECOND);

        assertThat(cluster.getDiagnostics(0).timeMicros() - cluster.getCluster().getTrueTimeMicros())
                .isLessThan(20 * MILLISECOND);
    }

    /** A known issue: journal/bugs/reboot_with_fast_clocks_expires_values.md. Only node 5 has a correct clock. */
    @ParameterizedTest
    @CsvSource({"3600, 15", "120, 4"})
    void isExpectedToFailToKeepAValueIfTheOnlyCorrectClockStartsLate(int errorSeconds, int lateStartSeconds) {
        putValue(KEY, 50 * SECOND);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(new Fault.ClockSkew(errorSeconds * SECOND), HOUR, 0, 1, 2, 3, 4);

        cluster.injectFault(Fault.NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, (1 + lateStartSeconds) * SECOND, 5);
        cluster.runFor(20 * SECOND);

        assertThat(writer.getValue(KEY).isFound()).isFalse();
    }

    /** The same known issue. Cluster time restarts a minute above the logs. */
    @Test
    void isExpectedToFailToKeepAValueThroughARebootWithClocksBehindTheLogs() {
        putValue(KEY, 50 * SECOND);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(new Fault.ClockSkew(-40 * SECOND), HOUR, 0, 1, 2, 3, 4, 5);

        cluster.injectFault(Fault.NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(20 * SECOND);

        assertThat(writer.getValue(KEY).isFound()).isFalse();
    }

    /** In both executions the nodes have the same logs, and start with the same readings of all their clocks. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60 * SECOND})
    void countsAnErrorOfAllClocksAtARebootAsDowntime(long wallErrorMicros) {
        putValue(KEY, 30 * SECOND);
        Key laterKey = ScriptedCluster.getKeys(0).getLast();
        putValue(laterKey, 90 * SECOND);
        cluster.getCluster().getNodes().forEach(SimulatedNode::cutPower);
        stepWallClocks(wallErrorMicros);
        cluster.runFor(61 * SECOND - wallErrorMicros);

        cluster.getCluster().getNodes().forEach(SimulatedNode::startNode);
        cluster.runFor(15 * SECOND);

        assertThat(writer.getValues(List.of(KEY, laterKey)))
                .map(ReadResult::isFound)
                .containsExactly(false, true);
    }

    @Test
    void doesNotExpireAValueAtAReplicaThatHasMissedItsReplacement() {
        long expiry = putValue(KEY, 6 * SECOND).getExpiry();
        cluster.runFor(SECOND);
        cluster.cutLinks(20 * SECOND, 2, 0, 1);
        cluster.runFor(3 * SECOND);
        putValue(KEY, HOUR);
        awaitFrontier(2, expiry);

        assertThat(readAtNode(2, Context.EMPTY, Request.ReadMode.LATEST).value())
                .isNotNull();
    }

    /** The oracle checks that no snapshot has only some of them. */
    @Test
    void expiresAnItemTogetherWithTheOneWhoseExpiryItCopied() {
        List<Key> keys = List.of(KEY, ScriptedCluster.getKeys(1).getFirst());
        putValue(KEY, SECOND);
        putValue(
                keys.getLast(),
                Expiration.ofTime(writer.getValue(KEY).getExpiryTime().orElseThrow()));
        var foundCounts = new LinkedHashSet<Long>();

        for (int pollCount = 0; pollCount < 50; pollCount++) {
            foundCounts.add(
                    writer.getValues(keys).stream().filter(ReadResult::isFound).count());
            cluster.runFor(30 * MILLISECOND);
        }

        assertThat(foundCounts).containsExactly(2L, 0L);
    }

    @Test
    void skipsManyExpiredRowsInOneRequest() {
        List<Key> keys = ScriptedCluster.PARTITION_KEYS;
        keys.forEach(key -> putValue(key, key.equals(keys.getLast()) ? HOUR : SECOND));
        stepWallClocks(-HOUR);
        cluster.runFor(5 * SECOND);

        var page = (Reply.Page) cluster.sendRequest(
                0, new Request.Scan(0, new KeyRange(keys.getFirst(), null), 1, Context.EMPTY, false));

        assertThat(page.items())
                .map(Reply.Item::sortKey)
                .containsExactly(keys.getLast().getSortKey());
    }

    @Test
    void refusesAnExpiryBelowFeatureLevel5() {
        ClusterMap map = ScriptedCluster.MAP;
        var oldCluster = ScriptedCluster.startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(4)), ProtocolConfig.DEFAULT);
        var failures = new ArrayList<Failure>();
        Request.Write put = oldCluster.createPut(KEY);

        oldCluster
                .openSession(0)
                .checked
                .putValue(KEY, 0, Expiration.ofTimeToLive(Duration.ofHours(1)), Callback.of(_ -> {}, failures::add));
        oldCluster.runFor(SECOND);
        Reply reply = oldCluster.sendRequest(
                0, new Request.Write(0, KEY, put.value(), put.version(), Context.EMPTY, false, 1));

        assertThat(failures).singleElement().hasFieldOrPropertyWithValue("code", ErrorCode.FEATURE_NOT_ENABLED);
        assertThat(failures.getFirst().message()).contains("topology upgrade");
        assertThat(reply).hasFieldOrPropertyWithValue("code", ErrorCode.FEATURE_NOT_ENABLED);
    }

    /** Runs until node 2 has its live streams past {@code expiry}, but not its frontier. */
    private void stallFrontierBelow(long expiry) {
        cluster.runFor(expiry - cluster.getDiagnostics(2).timeMicros());
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND)
                        .restrictToType(PeerMessage.SiteReport.class),
                SECOND,
                2);
        cluster.runFor(400 * MILLISECOND);
        assertThat(cluster.getDiagnostics(2).frontier().getTimestamp()).isLessThan(expiry);
    }

    private void awaitFrontier(int nodeId, long timestamp) {
        cluster.runUntil(() -> cluster.getDiagnostics(nodeId).frontier().getTimestamp() >= timestamp, 20 * SECOND);
    }

    private void stepWallClocks(long deltaMicros) {
        cluster.getCluster().getNodes().forEach(node -> node.getClock().stepWallClock(deltaMicros));
    }

    private Reply.Value readAtNode(int nodeId, Context context, Request.ReadMode mode) {
        Reply reply = cluster.sendGet(nodeId, KEY, context, mode);
        assertThat(reply).isInstanceOf(Reply.Value.class);
        return (Reply.Value) reply;
    }

    private WriteRecord putValue(Key key, long timeToLiveMicros) {
        return putValue(key, Expiration.ofTimeToLive(Duration.ofMillis(timeToLiveMicros / MILLISECOND)));
    }

    private WriteRecord putValue(Key key, Expiration expiration) {
        WriteRecord write = writer.checked.putValue(key, 0, expiration, Callback.of(_ -> {}, _ -> {}));
        cluster.runUntil(() -> write.getOutcome() == WriteRecord.Outcome.ACKNOWLEDGED, 2 * SECOND);
        return write;
    }
}
