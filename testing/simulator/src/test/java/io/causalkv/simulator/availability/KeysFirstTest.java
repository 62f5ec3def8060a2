package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 2 has returned from an outage, and has the list of changed partitions, but its requests for the rows are lost. */
final class KeysFirstTest {
    private static final List<Key> KEYS = ScriptedCluster.getKeys(0);
    private static final List<Key> CHANGED_KEYS = KEYS.subList(0, 40);
    private static final Key CHANGED_KEY = KEYS.getFirst();
    private static final Key DELETED_KEY = KEYS.get(40);
    private static final Key CREATED_KEY = KEYS.get(41);
    private static final Key UNCHANGED_KEY = KEYS.getLast();

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1, 2));
    private final Map<Key, Version> versions = new HashMap<>();
    private Version oldVersion;
    private boolean holdsRows = true;

    @BeforeEach
    void returnFromOutage() {
        ScriptedCluster.Session session = cluster.openSession(0);
        KEYS.stream().filter(key -> !key.equals(CREATED_KEY)).forEach(key -> versions.put(key, session.putValue(key)));
        oldVersion = versions.get(CHANGED_KEY);
        cluster.awaitConvergence();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return holdsRows && message.unwrapContent() instanceof PeerMessage.RangeRequest ? null : message;
            }
        });

        cluster.getNode(2).killNode();
        CHANGED_KEYS.forEach(key -> versions.put(key, session.putValue(key)));
        versions.put(CREATED_KEY, session.putValue(CREATED_KEY));
        session.deleteValue(DELETED_KEY);
        cluster.runFor(10 * SECOND);
        cluster.getNode(2).startNode();
        cluster.runFor(2 * SECOND);
    }

    @AfterEach
    void convergeOnceTheRowsArrive() {
        holdsRows = false;
        cluster.runFor(20 * SECOND);
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    @Test
    void servesUnchangedKeysAndRefusesChangedOnesAcrossRestarts() {
        for (int round = 0; round < 3; round++) {
            assertThat(readKey(2, UNCHANGED_KEY)).isEqualTo(versions.get(UNCHANGED_KEY));
            assertRefusesChangedKeys(2);
            cluster.injectFault(NodeAction.KILL, MILLISECOND, 2);
            cluster.runFor(5 * SECOND);
        }
    }

    @Test
    void acknowledgesWritesAndServesTheKeysThatTheyReplace() {
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 1);
        Version version = cluster.openSession(0).putValue(CHANGED_KEY);
        cluster.runFor(4 * SECOND);

        Context frontier = cluster.getDiagnostics(2).frontier();
        var ordinaryRead = new Request.Get(0, CHANGED_KEY, frontier, Request.ReadMode.LATEST, false);
        // Such a read of a deferred partition is refused if the store's cache lacks the row, which the simulator draws.
        assertThat(Stream.generate(() -> cluster.sendRequest(2, ordinaryRead))
                        .limit(20)
                        .filter(reply -> !(reply instanceof Reply.Failure failure
                                && failure.message().contains("has yet to copy the key's partition")))
                        .toList())
                .isNotEmpty()
                .allSatisfy(reply -> assertThat(((Reply.Value) reply).version()).isEqualTo(version));
        assertThat(((Reply.Value) cluster.sendGet(2, CHANGED_KEY, frontier, Request.ReadMode.LATEST)).version())
                .isEqualTo(version);
    }

    @Test
    void answersAnOldContextAsTheLastResort() {
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 0, 1);
        cluster.runFor(4 * SECOND);

        assertThat(cluster.sendGet(2, CHANGED_KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(oldVersion));
        assertThat(readKey(2, UNCHANGED_KEY)).isEqualTo(versions.get(UNCHANGED_KEY));
        assertRefusesChangedKeys(2);
    }

    @Test
    void passesNoOldValueToAReplicaThatRebuildsFromIt() {
        cluster.injectFault(NodeAction.KILL, 15 * SECOND, 0, 1);
        cluster.getNode(1).wipeDisk();
        cluster.injectFault(NodeAction.KILL, 30 * SECOND, 0);
        holdsRows = false;
        cluster.runFor(25 * SECOND);

        assertThat(cluster.getNode(1).findRow(UNCHANGED_KEY)).isNotNull();
        assertThat(cluster.getNode(1).findRow(CHANGED_KEY)).isNull();
        assertThat(cluster.sendGet(1, CHANGED_KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void suppliesTheOldRowsOfADeferredRangeDespiteDamageInAnother() {
        long oldPosition = versions.get(UNCHANGED_KEY).timestamp() + MILLISECOND;
        cluster.getNode(0)
                .damageBlocks(LocatorRanges.between(CHANGED_KEY.getLocator(), CHANGED_KEY.getLocator()), oldPosition);
        cluster.getNode(2)
                .damageBlocks(
                        LocatorRanges.between(UNCHANGED_KEY.getLocator(), UNCHANGED_KEY.getLocator()), oldPosition);
        IntStream.of(0, 2).forEach(nodeId -> cluster.getNode(nodeId).discoverDamage());
        cluster.injectFault(NodeAction.KILL, SECOND, 1);
        cluster.getNode(1).wipeDisk();
        holdsRows = false;
        cluster.runFor(20 * SECOND);

        assertThat(cluster.getCount("event.ranges_lost")).isZero();
        assertThat(readKey(1, CHANGED_KEY)).isEqualTo(versions.get(CHANGED_KEY));
    }

    /** Nodes 0 and 1 have the only copies of the deferred rows. One is damaged below them, and the other is wiped. */
    @Test
    void combinesTheOldRowsOfOneReplicaWithTheDeferredRowsOfAnother() {
        long floor = cluster.getDiagnostics(2)
                .replicas()
                .getFirst()
                .missingParts()
                .getFirst()
                .getSincePosition();
        cluster.getNode(0).damageBlocks(LocatorRanges.FULL, floor);
        cluster.getNode(0).discoverDamage();
        wipeNode1AndReleaseRows();
        assertThat(cluster.getCount("event.ranges_lost")).isZero();
        for (Key key : List.of(UNCHANGED_KEY, CHANGED_KEY, CREATED_KEY)) {
            assertThat(readKey(1, key)).isEqualTo(versions.get(key));
        }
    }

    @Test
    void suppliesTheOldRowsOfADeferredRangeAlthoughNewerRowsOfAnotherAreDamaged() {
        damageKey(0, CHANGED_KEY, oldVersion.timestamp() + SECOND);
        damageKey(0, UNCHANGED_KEY, cluster.getCluster().getTrueTimeMicros());
        wipeNode1AndReleaseRows();
        assertThat(cluster.getCount("event.ranges_lost")).isZero();
        assertThat(readKey(1, CHANGED_KEY)).isEqualTo(versions.get(CHANGED_KEY));
    }

    @Test
    void refusesOnlyTheDeferredKeyWhoseTwoCopiesAreDestroyed() {
        damageKey(0, CREATED_KEY, cluster.getCluster().getTrueTimeMicros());
        wipeNode1AndReleaseRows();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(cluster.getNode(nodeId).findRow(CREATED_KEY)).isNull();
            assertThat(cluster.getDiagnostics(nodeId).replicas().getFirst().lostRangeCount())
                    .isEqualTo(1);
            assertThat(cluster.sendRequest(
                            nodeId, new Request.Get(0, CREATED_KEY, Context.EMPTY, Request.ReadMode.LATEST, true)))
                    .isInstanceOf(Reply.Failure.class);
            assertThat(readKey(nodeId, CHANGED_KEY)).isEqualTo(versions.get(CHANGED_KEY));
        }
        cluster.acceptLoss(0);
        cluster.openSession(0).putValue(CREATED_KEY);
    }

    @Test
    void answersNoOldContextOnceADeferredRangeIsLost() {
        damageKey(0, CHANGED_KEY, cluster.getCluster().getTrueTimeMicros());
        wipeNode1AndReleaseRows();

        assertThat(cluster.sendGet(2, CHANGED_KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);

        cluster.acceptLoss(0);
        cluster.openSession(0).putValue(CHANGED_KEY);
    }

    @Test
    void finishesTheAcceptanceOfARangeThatIsBothDeferredAndDamaged() {
        IntStream.of(0, 2)
                .forEach(nodeId ->
                        damageKey(nodeId, CHANGED_KEY, cluster.getCluster().getTrueTimeMicros()));
        wipeNode1AndReleaseRows();

        cluster.acceptLoss(0);
        cluster.openSession(0).putValue(CHANGED_KEY);
        cluster.runFor(10 * SECOND);

        assertThat(cluster.getDiagnostics(2).replicas().getFirst().missingParts())
                .isEmpty();
    }

    /** The simulator damages rows up to this position, on the assumption that every replica has them. */
    @Test
    void doesNotCountDeferredRowsAsReceivedOnceABlockIsDamagedToo() {
        damageKey(2, UNCHANGED_KEY, 0);
        assertThat(cluster.getNode(2).getMinCompletePosition())
                .isBetween(
                        oldVersion.timestamp(),
                        versions.get(CHANGED_KEYS.getLast()).timestamp());
    }

    @Test
    void holdsBackPurgesAndBackups() {
        cluster.runFor(30 * SECOND);

        assertThat(cluster.getNode(0).findRow(DELETED_KEY)).isNotNull();
        assertThatThrownBy(() -> cluster.getNode(2).getProtocol().openBackup(0, Set.of(0)))
                .hasMessageContaining("missing key ranges");
    }

    private Version readKey(int nodeId, Key key) {
        Reply reply = cluster.sendRequest(
                nodeId,
                new Request.Get(0, key, cluster.getDiagnostics(nodeId).frontier(), Request.ReadMode.LATEST, false));
        assertThat(reply).isInstanceOf(Reply.Value.class);
        return ((Reply.Value) reply).version();
    }

    private void damageKey(int nodeId, Key key, long maxPosition) {
        cluster.getNode(nodeId).damageBlocks(LocatorRanges.between(key.getLocator(), key.getLocator()), maxPosition);
        cluster.getNode(nodeId).discoverDamage();
    }

    private void wipeNode1AndReleaseRows() {
        cluster.injectFault(NodeAction.KILL, SECOND, 1);
        cluster.getNode(1).wipeDisk();
        holdsRows = false;
        cluster.runFor(30 * SECOND);
    }

    private void assertRefusesChangedKeys(int nodeId) {
        Context context = cluster.getDiagnostics(nodeId).frontier();
        for (Key key : List.of(CHANGED_KEY, DELETED_KEY, CREATED_KEY)) {
            assertThat(cluster.sendGet(nodeId, key, context, Request.ReadMode.LATEST))
                    .isInstanceOf(Reply.Failure.class);
            assertThat(cluster.sendRequest(nodeId, new Request.Scan(0, new KeyRange(key, null), 10, context, true)))
                    .isInstanceOf(Reply.Failure.class);
        }
    }
}
