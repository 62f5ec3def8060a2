package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.oracle.WriteRecord;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One script for each rule of atomic batches. The partition is on nodes 0, 1 and 2, and node 0 is the origin. */
class AtomicBatchTest {
    private static final Key PARTITION = ScriptedCluster.getKeys(0).getFirst();
    /** More keys than a multi-get or a scan shows ahead of the frontier. None has the locator of the partition dot. */
    private static final List<Key> KEYS = IntStream.range(1, 100)
            .mapToObj(number -> PARTITION.withSortKey(new byte[] {(byte) number}))
            .filter(key -> key.getLocator() != PARTITION.getLocator())
            .limit(40)
            .toList();

    private ScriptedCluster cluster = startCluster(ScriptedCluster.MAP);
    private ScriptedCluster.Session writer = cluster.openSession(0);

    @Test
    void refusesEveryKeyAtAReplicaThatLacksTheBatch() {
        cluster.cutLinks(5 * SECOND, 2, 0, 1);
        writeBatch(KEYS);

        assertThat(cluster.sendGet(2, KEYS.getLast(), getWriterContext(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void getsAnItemOfANamedBatchBeforeItsDecision() {
        Version version = writeUndecidedBatch();

        var reply = (Reply.Value) cluster.sendGet(2, KEYS.getLast(), getWriterContext(), Request.ReadMode.LATEST);

        assertThat(reply.version()).isEqualTo(version);
    }

    @Test
    void finishesAMultiGetOfANamedBatchBeforeItsDecision() {
        Version version = writeUndecidedBatch();
        writer.moveToSite(2);

        assertThat(writer.getValues(KEYS)).extracting(ReadResult::version).containsOnly(version);
    }

    @Test
    void suppliesEveryItemInACatchUpByKey() {
        cluster = ScriptedCluster.startCluster(ScriptedCluster.MAP, ProtocolConfig.DEFAULT, KEYS);
        writer = cluster.openSession(0);
        cluster.injectFault(NodeAction.KILL, 6 * SECOND, 2);
        cluster.runFor(2 * SECOND);
        Version version = writeBatch(KEYS);
        cluster.runFor(7 * SECOND);
        writer.moveToSite(2);

        assertThat(writer.getValues(KEYS)).extracting(ReadResult::version).containsOnly(version);
    }

    @Test
    void scansANamedBatchBeforeItsDecision() {
        writeUndecidedBatch();

        var page = (Reply.Page) cluster.sendRequest(
                2, new Request.Scan(0, new KeyRange(PARTITION, null), 100, getWriterContext(), true));

        assertThat(page.items()).hasSameSizeAs(KEYS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsAllItemsOrNoneWhileTheBatchReplicates(boolean scans) {
        List<Long> foundCounts = startReads(scans, SECOND);
        cluster.runFor(300 * MILLISECOND);
        writeBatch(KEYS);
        cluster.runFor(2 * SECOND);

        assertThat(foundCounts).containsOnly(0L, (long) KEYS.size());
    }

    @Test
    void servesNoOlderItemFromTheCache() {
        ScriptedCluster.Session session = cluster.openSession(startClient(0, CacheMode.ALL_KEYS));
        session.putValue(KEYS.getLast());
        session.getValue(KEYS.getLast());
        cluster.runFor(SECOND);
        session.getValue(KEYS.getLast());
        assertThat(cluster.getCount("read.cached")).isOne();

        Version version = writeBatch(KEYS);
        session.checked.importToken(writer.checked);

        assertThat(session.getValue(KEYS.getLast()).version()).isEqualTo(version);
    }

    @Test
    void showsNoPartOfABatchWhoseRowsArriveOneByOne() {
        cluster.injectFault(NodeAction.KILL, 6 * SECOND, 2);
        cluster.runFor(2 * SECOND);
        Version version = writeBatch(KEYS);
        cluster.runUntil(
                () -> cluster.getNode(2).isRunning() && cluster.getNode(2).findRow(KEYS.getFirst()) != null,
                20 * SECOND);
        cluster.cutLinks(3 * SECOND, 2, 0, 1);

        var first = (Reply.Value) cluster.sendGet(2, KEYS.getFirst(), Context.EMPTY, Request.ReadMode.LATEST);

        assertThat(first.version()).isEqualTo(version);
        assertThat(cluster.sendGet(2, KEYS.getLast(), first.context(), Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        cluster.runFor(3 * SECOND);
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    @Test
    void storesTheOtherItemsIfOneIsOverwrittenBeforeItSettles() {
        Request.Write batch = createBatch(new Version(cluster.getCluster().getTrueTimeMicros() - MILLISECOND, 1));
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(batch, _ -> {}));
        assertThat(cluster.sendRequest(0, cluster.createPut(KEYS.getFirst()))).isInstanceOf(Reply.Done.class);
        cluster.runFor(SECOND);

        assertThat(cluster.getNode(0).findRow(KEYS.get(1)))
                .extracting(Row::version)
                .isEqualTo(batch.version());
    }

    @Test
    void resubmitsTheWholeBatchOfAFailedOrigin() {
        Version version = writeUndecidedBatch();
        cluster.runFor(4 * SECOND);

        assertThat(cluster.openSession(2).getValues(KEYS))
                .extracting(ReadResult::version)
                .containsOnly(version);
    }

    /** The survivors cannot resubmit the acknowledged batch, because they exchange no entries. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void fencesAnUndecidedBatchOnlyIfEveryItemIsOverwritten(int overwrittenCount, boolean expectedFence) {
        Request.Write batch = createBatch(new Version(cluster.getCluster().getTrueTimeMicros() - SECOND, 1));
        KEYS.subList(0, overwrittenCount).forEach(writer::putValue);
        cluster.runFor(2 * SECOND);
        var done = (Reply.Done) cluster.sendRequest(0, batch);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.runFor(100 * MILLISECOND);
        for (Class<?> type : List.of(PeerMessage.Append.class, PeerMessage.TransferChunk.class)) {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH).restrictToType(type), 60 * SECOND, 2);
        }
        cluster.runFor(8 * SECOND);

        long fenceEnd = cluster.getDiagnostics(2)
                .replicas()
                .getFirst()
                .status()
                .getFence(0)
                .end();
        assertThat(fenceEnd >= done.context().getMaxPosition()).isEqualTo(expectedFence);
    }

    @Test
    void refusesABatchBelowFeatureLevel5() {
        ScriptedCluster older = startCluster(ScriptedCluster.MAP.withProperties(
                ScriptedCluster.MAP.getProperties().withFeatureLevel(4)));

        assertThat(older.sendRequest(
                        0, createBatch(new Version(older.getCluster().getTrueTimeMicros(), 1))))
                .asString()
                .contains("FEATURE_NOT_ENABLED");
    }

    private static ScriptedCluster startCluster(ClusterMap map) {
        return ScriptedCluster.startCluster(map, ScriptedCluster.createConfig(30 * SECOND, 100, 2), KEYS);
    }

    private SimulatedClient startClient(int siteId, CacheMode cacheMode) {
        return new SimulatedClient(
                cluster.getCluster(),
                ScriptedCluster.MAP.getSites().get(siteId),
                EngineConfig.DEFAULT.withCacheMode(cacheMode));
    }

    /** Reads the partition at node 2 in a new session every 5 ms. The result collects how many items each read finds. */
    private List<Long> startReads(boolean scans, long durationMicros) {
        var foundCounts = new ArrayList<Long>();
        SimulatedClient client = startClient(2, CacheMode.OFF);
        Callback<List<ReadResult>> callback = expectSuccess(results ->
                foundCounts.add(results.stream().filter(ReadResult::isFound).count()));
        for (long delayMicros = 0; delayMicros < durationMicros; delayMicros += 5 * MILLISECOND) {
            CheckedSession session = cluster.openSession(client).checked;
            cluster.testbed
                    .environment()
                    .events()
                    .scheduleAfter(
                            delayMicros,
                            scans
                                    ? () -> session.readRange(new KeyRange(PARTITION, null), 100, callback)
                                    : () -> session.getValues(KEYS, callback));
        }
        return foundCounts;
    }

    private Version writeBatch(List<Key> keys) {
        var versions = new ArrayList<Version>();
        writer.checked.writeAtomically(
                keys.stream().map(key -> new Mutation(key, new byte[0])).toList(), expectSuccess(versions::add));
        cluster.runUntil(() -> !versions.isEmpty(), 5 * SECOND);
        return versions.getFirst();
    }

    /** The origin's decision does not leave it. */
    private Version writeUndecidedBatch() {
        writer.getValue(KEYS.getFirst());
        cluster.testbed
                .faults()
                .scheduleFault(new Fault(
                        LinkAction.dropMessages(Scope.ofNodes(1, 2, 3, 4, 5), Direction.OUTBOUND),
                        Scope.ofNodes(0),
                        35 * MILLISECOND,
                        60 * SECOND));
        Version version = writeBatch(KEYS);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.runFor(100 * MILLISECOND);
        assertThat(cluster.getNode(2).getProtocol().listUnsettled())
                .hasSameSizeAs(KEYS)
                .noneMatch(HeldEntry::committed);
        return version;
    }

    /** Registers a batch of the first two keys. */
    private Request.Write createBatch(Version version) {
        WriteLedger ledger = cluster.testbed.ledger();
        List<WriteRecord> writes = KEYS.stream()
                .limit(2)
                .map(key -> ledger.beginPut(ledger.createEmptyPast(), key, 0))
                .toList();
        ledger.joinBatch(writes);
        List<WriteItem> items = writes.stream()
                .map(write -> new WriteItem(write.getKey(), version, write.getValue(), Versioned.NO_EXPIRY))
                .toList();
        items.forEach(item -> ledger.handleWriteSent(new Request.Write(0, List.of(item), Context.EMPTY, false)));
        return new Request.Write(0, items, Context.EMPTY, false);
    }

    private Context getWriterContext() {
        return writer.checked.getState().getContext();
    }

    private static <T> Callback<T> expectSuccess(Consumer<T> onSuccess) {
        return Callback.of(onSuccess, failure -> assertThat(failure).isNull());
    }
}
