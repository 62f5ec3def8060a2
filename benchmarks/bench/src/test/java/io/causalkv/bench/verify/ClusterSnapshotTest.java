package io.causalkv.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.ChangeCommands.TableState;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("process")
@Timeout(300)
final class ClusterSnapshotTest {
    private static final int KEY_COUNT = 100;
    /** Gives almost every key a range of its own. */
    private static final int DECLARED_KEY_COUNT = 1_000_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final AtomicInteger dumpedEntryCount = new AtomicInteger();

    @Test
    void findsTheSameDifferencesInSnapshotsAndInTrackedChanges() throws Exception {
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(64 << 20);
        try (var local = LocalCluster.startTemporary(options)) {
            TargetCluster cluster = TargetCluster.connect(ClusterAccess.ofLocal(local, TIMEOUT));
            ClusterChanges changes;
            try (CausalKvClient client = cluster.getAccess().connectClient("a")) {
                Session session = client.openSession();
                IntStream.range(0, KEY_COUNT).forEach(keyId -> session.putText(createKey(keyId), "old"));
                waitUntilReplicated(cluster);
                changes = new ClusterChanges(
                        cluster,
                        cluster.getMap(),
                        DECLARED_KEY_COUNT,
                        fetchState(cluster, 0).timeMicros());
                assertThat(countDifferentKeys(changes)).isZero();

                local.injectFaults(List.of(Fault.of(FaultAction.PARTITION, "site:c")));
                while (fetchState(cluster, 2).available()) {
                    Thread.sleep(50);
                }
                session.putText(createKey(0), "overwritten");
                session.deleteValue(createKey(1));
                session.putText(createKey(KEY_COUNT), "added");
            }
            // The origin answers before it has logged the commit, and only then is the write in its snapshots.
            try (AdminClient origin = cluster.connectNode(cluster.getMap().getNode(0), TIMEOUT)) {
                while (origin.fetchEntries(List.of(createKey(KEY_COUNT))).isEmpty()) {
                    Thread.sleep(10);
                }
            }
            long writeTime = fetchState(cluster, 0).timeMicros();
            ClusterSnapshot duringPartition = takeSnapshot(cluster);
            assertThat(countDifferentKeys(changes)).isEqualTo(3);
            local.healAll();
            waitUntilReplicated(cluster);
            assertThat(countDifferentKeys(changes)).isZero();
            ClusterSnapshot afterHeal = takeSnapshot(cluster);

            assertThat(afterHeal.isComplete(writeTime)).isTrue();
            assertThat(countDifferentKeys(afterHeal)).isZero();
            assertThat(dumpedEntryCount).hasValue(0);
            assertThat(duringPartition.isComplete(writeTime)).isFalse();
            assertThat(countDifferentKeys(duringPartition)).isEqualTo(3);
            // The added key is missing at c, and at b until it learns that the write is committed.
            assertThat(dumpedEntryCount).hasValueBetween(7, 8);

            // A restart discards the table, which the node must then load from its store.
            local.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:b")));
            local.healAll();
            assertThat(countDifferentKeys(changes)).isZero();
        }
    }

    private long countDifferentKeys(ClusterSnapshot snapshot) throws InterruptedException {
        var comparison = new ReplicaComparison(Long.MAX_VALUE);
        assertThat(snapshot.compareRanges(DECLARED_KEY_COUNT, this::findKeyId, comparison))
                .isTrue();
        return comparison.countDifferentKeys();
    }

    private static long countDifferentKeys(ClusterChanges changes) throws InterruptedException {
        while (changes.trackChanges(Duration.ofMinutes(5)) == TableState.LOADING) {
            Thread.sleep(50);
        }
        var comparison = new ReplicaComparison(Long.MAX_VALUE);
        assertThat(changes.compareRanges(comparison)).isTrue();
        return comparison.countDifferentKeys();
    }

    private int findKeyId(Key key) {
        dumpedEntryCount.incrementAndGet();
        return IntStream.rangeClosed(0, KEY_COUNT)
                .filter(keyId -> createKey(keyId).equals(key))
                .findFirst()
                .orElseThrow();
    }

    private static ClusterSnapshot takeSnapshot(TargetCluster cluster) throws InterruptedException {
        return new ClusterSnapshot(cluster, cluster.getMap(), cluster.getMap().getNodes());
    }

    private static void waitUntilReplicated(TargetCluster cluster) throws IOException, InterruptedException {
        long position = fetchState(cluster, 0).timeMicros();
        while (Collections.min(cluster.callAllNodes(
                        "read the position", TIMEOUT, (_, client) -> client.fetchCompletePosition()))
                < position) {
            Thread.sleep(50);
        }
    }

    private static Reply.NodeState fetchState(TargetCluster cluster, int nodeId) throws IOException {
        try (AdminClient client = cluster.connectNode(cluster.getMap().getNode(nodeId), TIMEOUT)) {
            return client.fetchState();
        }
    }

    private static Key createKey(int keyId) {
        return Key.of("items", "key" + keyId);
    }
}
