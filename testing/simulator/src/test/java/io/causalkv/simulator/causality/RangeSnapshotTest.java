package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a whole partition that take many pages. The oracle checks that each result is one snapshot. */
class RangeSnapshotTest {
    private static final List<Key> FIELDS = ScriptedCluster.PARTITION_KEYS;
    private static final Key MESSAGE = FIELDS.getFirst();
    private static final Key REPLY = FIELDS.getLast();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session writer = cluster.openSession(1);
    private final List<List<ReadResult>> results = new ArrayList<>();

    @Test
    void neverReturnsReplyWithoutItsMessageUnderConcurrentWrites() {
        FIELDS.forEach(writer::putValue);
        cluster.runFor(SECOND);

        for (int count = 1; count <= 5; count++) {
            startRead(5);
            while (results.size() < count) {
                writer.putValue(MESSAGE);
                writer.putValue(REPLY);
            }
        }

        assertThat(results).allSatisfy(items -> assertThat(items).hasSameSizeAs(FIELDS));
        assertThat(results).extracting(items -> items.getLast().version()).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void succeedsWhicheverReplicaStallsBetweenPages(int memberIndex) {
        FIELDS.forEach(writer::putValue);
        cluster.runFor(SECOND);

        int nodeId = ScriptedCluster.MAP
                .findShard(MESSAGE.getLocator())
                .members()
                .get(memberIndex)
                .nodeId();
        startRead(5);
        cluster.runFor(SECOND / 2);
        assertThat(results).isEmpty();
        cluster.injectFault(Fault.NodeAction.PAUSE, 30 * SECOND, nodeId);
        cluster.runUntil(() -> !results.isEmpty(), 4 * SECOND);

        assertThat(results.getFirst()).extracting(ReadResult::key).isEqualTo(FIELDS);
    }

    @Test
    void doublesThePagesOfALargeRange() {
        assertThat(listPageSizes(_ -> 0)).containsExactly(1, 1, 2, 4, 8, 8, 1);
    }

    @Test
    void keepsThePagesOfASlowClientSmall() {
        assertThat(listPageSizes(_ -> 2 * SECOND)).containsOnly(1);
    }

    @Test
    void keepsTheSnapshotWhileALargePageIsInTransit() {
        assertThat(listPageSizes(itemCount -> itemCount == 8 ? 16 * SECOND : 0)).startsWith(1, 1, 2, 4, 8, 1);
    }

    /** Reads 25 items of 1 MiB, and returns the item count of each page. */
    private List<Integer> listPageSizes(IntToLongFunction transferMicrosByItemCount) {
        for (int index = 0; index < 25; index++) {
            var versions = new ArrayList<Version>();
            writer.checked.putValue(
                    FIELDS.get(index),
                    1 << 20,
                    Callback.of(versions::add, failure -> assertThat(failure).isNull()));
            cluster.runUntil(() -> !versions.isEmpty(), 5 * SECOND);
        }
        cluster.runFor(2 * SECOND);
        int nodeId = ScriptedCluster.MAP
                .findShard(MESSAGE.getLocator())
                .members()
                .getFirst()
                .nodeId();
        var itemCounts = new ArrayList<Integer>();

        long snapshotId = Request.Scan.NEW_SNAPSHOT;
        for (byte[] sortKey = {}; sortKey != null; ) {
            var range = new KeyRange(MESSAGE.withSortKey(sortKey), null);
            var reply = (Reply.SnapshotPage) cluster.sendRequest(
                    nodeId, new Request.Scan(0, range, Limits.MAX_SCAN_ITEMS, Context.EMPTY, false, false, snapshotId));
            itemCounts.add(reply.page().items().size());
            snapshotId = reply.snapshotId();
            sortKey = reply.page().nextSortKey();
            cluster.runFor(transferMicrosByItemCount.applyAsLong(itemCounts.getLast()));
        }
        return itemCounts;
    }

    private void startRead(int siteId) {
        cluster.openSession(siteId)
                .checked
                .readRange(
                        new KeyRange(MESSAGE, null),
                        1,
                        Callback.of(results::add, failure -> assertThat(failure).isNull()));
    }
}
