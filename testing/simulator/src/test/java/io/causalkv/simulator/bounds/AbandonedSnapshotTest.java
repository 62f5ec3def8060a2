package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client reads most of a snapshot that exceeds the shared pool without a delay, and then fails. */
final class AbandonedSnapshotTest {
    private static final List<Key> FIELDS = ScriptedCluster.PARTITION_KEYS;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2))),
            ProtocolConfig.DEFAULT.withMaxUnsettledBytes(32 << 20));

    @Test
    void releasesItsMemoryToAnotherReadAfterFiveSeconds() {
        for (Key field : FIELDS) {
            assertThat(cluster.sendRequest(0, cluster.createPut(field, 1 << 20)))
                    .isInstanceOf(Reply.Done.class);
            cluster.runFor(SECOND / 2);
        }
        var page = (Reply.SnapshotPage) readPage(new byte[0], Request.Scan.NEW_SNAPSHOT);
        for (int pageCount = 1; pageCount < 5; pageCount++) {
            page = (Reply.SnapshotPage) readPage(page.page().nextSortKey(), page.snapshotId());
        }
        assertThat(readPage(new byte[0], Request.Scan.NEW_SNAPSHOT)).isInstanceOf(Reply.Failure.class);

        cluster.runFor(5 * SECOND + MILLISECOND);

        assertThat(readPage(new byte[0], Request.Scan.NEW_SNAPSHOT)).isInstanceOf(Reply.SnapshotPage.class);
    }

    private Reply readPage(byte[] sortKey, long snapshotId) {
        var range = new KeyRange(FIELDS.getFirst().withSortKey(sortKey), null);
        return cluster.sendRequest(
                0, new Request.Scan(0, range, Limits.MAX_SCAN_ITEMS, Context.EMPTY, false, false, snapshotId));
    }
}
