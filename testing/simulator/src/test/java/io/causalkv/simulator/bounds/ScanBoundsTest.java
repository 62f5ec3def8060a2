package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.support.ScriptedCluster;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The memory and the time that scans of one wide partition take at node 0. */
final class ScanBoundsTest {
    private static final int KEY_COUNT = 4000;
    private static final Key START = Key.of("k", "queue");
    private static final List<Key> KEYS = IntStream.range(0, KEY_COUNT)
            .mapToObj(index ->
                    START.withSortKey(ByteBuffer.allocate(1000).putInt(index).array()))
            .toList();

    /** Snapshots have 1 MiB, which is a quarter of the partition's keys. */
    private static final ProtocolConfig SMALL_CONFIG = ProtocolConfig.DEFAULT.withMaxUnsettledBytes(2 << 20);

    private ScriptedCluster cluster;
    private long versionCount;

    @Test
    void servesConcurrentReadsOfARangeWhoseTombstonesExceedTheMemory() {
        startCluster(SMALL_CONFIG);
        settleWrites(KEYS.subList(0, KEY_COUNT - 1), true);
        settleWrites(List.of(KEYS.getLast()), false);

        List<Reply> replies = sendRequests(Collections.nCopies(4, createRangeRead(Context.EMPTY, 10)));

        assertThat(replies)
                .allSatisfy(reply -> assertThat(getPage(reply).items())
                        .extracting(Reply.Item::sortKey)
                        .containsExactly(KEYS.getLast().getSortKey()));
    }

    @Test
    void makesTheReaderDependOnTheDiscardedTombstones() {
        startCluster(SMALL_CONFIG);
        settleWrites(KEYS.reversed().subList(0, KEY_COUNT - 500), true);
        settleWrites(KEYS.subList(0, 499), true);
        settleWrites(List.of(KEYS.get(499)), true);

        Reply reply = cluster.sendRequest(0, createRangeRead(Context.EMPTY, 10));

        assertThat(getPage(reply).context().getTimestamp())
                .isGreaterThanOrEqualTo(
                        cluster.getNode(0).findRow(KEYS.get(499)).position());
    }

    @Test
    void hidesALateWriteOnlyIfItLostToADiscardedTombstone() {
        startCluster(SMALL_CONFIG);
        Key deletedKey = KEYS.get(500);
        Key unusedKey = KEYS.get(1500);
        long oldTimestamp = cluster.getCluster().getTrueTimeMicros();
        settleWrites(KEYS.stream().filter(key -> !key.equals(unusedKey)).toList(), true);
        delaySettling();
        Context context = Context.EMPTY;
        for (Key key : List.of(deletedKey, unusedKey)) {
            Reply reply = cluster.sendRequest(0, cluster.createWrite(key, false, createVersion(oldTimestamp)));
            context = context.uniteWith(((Reply.Done) reply).context());
        }

        Reply reply = cluster.sendRequest(0, createRangeRead(context, 10));

        assertThat(cluster.getNode(0).findRow(unusedKey)).isNull();
        assertThat(getPage(reply).items()).extracting(Reply.Item::sortKey).containsExactly(unusedKey.getSortKey());
    }

    @Test
    void refusesARangeForItsSizeOnlyUntilItsItemsAreDeleted() {
        List<Key> keys = startWithOversizedRange();
        delaySettling();
        sendWrites(keys, true);

        Reply reply = cluster.sendRequest(0, createRangeRead(Context.EMPTY, 10));

        assertThat(((Reply.Failure) reply).code().isRetryable()).isTrue();
        cluster.runUntil(() -> cluster.getDiagnostics(0).getUnsettledBytes() == 0, 5 * SECOND);
        assertThat(getPage(cluster.sendRequest(0, createRangeRead(Context.EMPTY, 10)))
                        .items())
                .isEmpty();
    }

    @Test
    void refusesNoRangeForItsSizeWhileItLacksAWriteOfTheSession() {
        Key deletedKey = startWithOversizedRange().getFirst();
        cluster.cutLinks(30 * SECOND, 0, 1, 2, 3, 4, 5);
        var deletion = (Reply.Done) cluster.sendRequest(
                1,
                cluster.createWrite(
                        deletedKey, true, createVersion(cluster.getCluster().getTrueTimeMicros())));
        cluster.runFor(2 * SECOND);

        Reply reply = cluster.sendRequest(0, createRangeRead(deletion.context(), 10));

        assertThat(((Reply.Failure) reply).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
        assertThat(((Reply.Failure) reply).message()).contains("has not received a write");
    }

    /** Returns the keys of the range. */
    private List<Key> startWithOversizedRange() {
        startCluster(ProtocolConfig.DEFAULT);
        List<Key> keys = KEYS.subList(0, 18);
        WriteLedger ledger = cluster.testbed.ledger();
        for (Key key : keys) {
            byte[] value = ledger.beginPut(ledger.createEmptyPast(), key, Limits.MAX_VALUE_BYTES)
                    .getValue();
            var put = new Request.Write(
                    0, key, value, createVersion(cluster.getCluster().getTrueTimeMicros()), Context.EMPTY);
            ledger.handleWriteSent(put);
            assertThat(cluster.sendRequest(0, put)).isInstanceOf(Reply.Done.class);
            cluster.runUntil(() -> cluster.getDiagnostics(0).getUnsettledBytes() == 0, 5 * SECOND);
        }
        assertThat(((Reply.Failure) cluster.sendRequest(0, createRangeRead(Context.EMPTY, 10))).code())
                .isEqualTo(ErrorCode.FRAME_TOO_LARGE);
        return keys;
    }

    @Test
    void examinesOnlyTheUnsettledWritesOfItsPage() {
        startWithUnsettledPartition();
        var scan = new Request.Scan(0, new KeyRange(START, null), 10, Context.EMPTY, true);
        cluster.sendRequest(0, scan);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        List<Reply> replies = sendRequests(Collections.nCopies(100, scan));

        // A scan that visits every key allocates at least one entry of a set for each.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(100L * KEY_COUNT * 40);
        assertThat(replies)
                .allSatisfy(reply -> assertThat(((Reply.Page) reply).items())
                        .extracting(item -> START.withSortKey(item.sortKey()))
                        .isEqualTo(KEYS.subList(0, 10)));
    }

    @Test
    void shedsCostlyScansButServesCheapOnesAndALoneOne() {
        startWithUnsettledPartition();
        var requests = new ArrayList<Request>(Collections.nCopies(
                100, new Request.Scan(0, new KeyRange(START, null), Limits.MAX_SCAN_ITEMS, Context.EMPTY, true)));
        requests.add(new Request.Scan(1, new KeyRange(START, null), 10, Context.EMPTY, true));

        List<Reply> replies = sendRequests(requests);

        assertThat(replies)
                .filteredOn(Reply.Failure.class::isInstance)
                .hasSizeBetween(50, 99)
                .allMatch(reply -> reply.id() == 0 && ((Reply.Failure) reply).code() == ErrorCode.OVERLOADED);
        assertThat(cluster.sendRequest(0, requests.getFirst())).isInstanceOf(Reply.Page.class);
    }

    @Test
    void evictsASnapshotWhoseClientReadsSlowlyOnlyWhenMemoryIsShort() {
        startCluster(SMALL_CONFIG);
        settleWrites(KEYS.subList(0, 800), false);
        long snapshotId = ((Reply.SnapshotPage) cluster.sendRequest(0, createRangeRead(Context.EMPTY, 1))).snapshotId();
        assertThat(cluster.sendRequest(0, createRangeRead(Context.EMPTY, 1))).isInstanceOf(Reply.Failure.class);
        for (int index = 1; index <= 8; index++) {
            cluster.runFor(SECOND);
            assertThat(readItem(snapshotId, index)).isInstanceOf(Reply.SnapshotPage.class);
        }

        assertThat(cluster.sendRequest(0, createRangeRead(Context.EMPTY, 1))).isInstanceOf(Reply.SnapshotPage.class);

        assertThat(((Reply.Failure) readItem(snapshotId, 9)).code()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void servesAnotherPartitionWhileTheSnapshotOfOneExceedsTheMemory() {
        Key otherStart = Key.of("k", "other");
        List<Key> otherKeys = List.of(otherStart.withSortKey(new byte[] {1}), otherStart.withSortKey(new byte[] {2}));
        cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2))),
                SMALL_CONFIG,
                Stream.concat(KEYS.stream(), otherKeys.stream()).toList());
        settleWrites(KEYS.subList(0, 1500), false);
        settleWrites(otherKeys, false);

        List<Reply> replies = sendRequests(List.of(createRangeRead(Context.EMPTY, 1)));
        var otherRead = new Request.Scan(
                0, new KeyRange(otherStart, null), 1, Context.EMPTY, true, false, Request.Scan.NEW_SNAPSHOT);
        Reply otherReply;
        long shortPageCount;
        // The reserved pool of this configuration admits no second page, which a read needs if the store cuts its first
        // one short.
        do {
            shortPageCount = cluster.getCount("store.short_pages");
            otherReply = cluster.sendRequest(0, otherRead);
        } while (cluster.getCount("store.short_pages") > shortPageCount
                && otherReply instanceof Reply.Failure failure
                && failure.code() == ErrorCode.OVERLOADED);

        assertThat(getPage(otherReply).nextSortKey())
                .isEqualTo(otherKeys.getLast().getSortKey());
        assertThat(readItem(((Reply.SnapshotPage) replies.getFirst()).snapshotId(), 1))
                .isInstanceOf(Reply.SnapshotPage.class);
    }

    /** A known issue, scaled down: journal/bugs/concurrent_range_reads_collapse.md. With a fix, the share is at least 90%. */
    @Test
    void isExpectedToFailToSpendItsPageReadsOnSuccessfulReadsOfALargeRange() {
        startCluster(SMALL_CONFIG);
        settleWrites(KEYS, false);
        Request read = createRangeRead(Context.EMPTY, 1);
        assertThat(cluster.sendRequest(0, read)).isInstanceOf(Reply.SnapshotPage.class);
        long pagesPerRead = cluster.getCount("store.scanned_pages");
        // The snapshot of that read expires.
        cluster.runFor(10 * SECOND);

        List<Reply> replies = sendRequests(Collections.nCopies(64, read));

        long successCount =
                replies.stream().filter(Reply.SnapshotPage.class::isInstance).count();
        long pageCount = cluster.getCount("store.scanned_pages") - pagesPerRead;
        assertThat((double) successCount * pagesPerRead / pageCount)
                .as("the share of pageCount=%d that successful reads used", pageCount)
                .isStrictlyBetween(0.0, 0.9);
        assertThat(replies)
                .filteredOn(Reply.Failure.class::isInstance)
                .extracting(reply -> ((Reply.Failure) reply).code())
                .containsOnly(ErrorCode.OVERLOADED);
    }

    private void startCluster(ProtocolConfig config) {
        cluster = ScriptedCluster.startCluster(ScriptedCluster.createMap(List.of(List.of(0, 1, 2))), config, KEYS);
    }

    private void startWithUnsettledPartition() {
        startCluster(ProtocolConfig.DEFAULT);
        delaySettling();
        sendWrites(KEYS, false);
        cluster.runFor(400 * MILLISECOND);
        assertThat(cluster.getNode(0).getRows()).isEmpty();
    }

    /** A node that has served a multi-get settles one second later. */
    private void delaySettling() {
        cluster.sendGet(0, KEYS.getFirst(), Context.EMPTY, Request.ReadMode.SNAPSHOT_REPEAT);
    }

    private void settleWrites(List<Key> keys, boolean isDelete) {
        for (int start = 0; start < keys.size(); start += 150) {
            sendWrites(keys.subList(start, Math.min(keys.size(), start + 150)), isDelete);
            cluster.runUntil(() -> cluster.getDiagnostics(0).getUnsettledBytes() == 0, 2 * SECOND);
        }
    }

    private void sendWrites(List<Key> keys, boolean isDelete) {
        long timestamp = cluster.getCluster().getTrueTimeMicros();
        assertThat(sendRequests(keys.stream()
                        .map(key -> cluster.createWrite(key, isDelete, createVersion(timestamp)))
                        .toList()))
                .hasOnlyElementsOfType(Reply.Done.class);
    }

    private Version createVersion(long timestamp) {
        return new Version(timestamp, ++versionCount);
    }

    private List<Reply> sendRequests(List<? extends Request> requests) {
        var replies = new ArrayList<Reply>();
        cluster.getNode(0)
                .runAction(protocol -> requests.forEach(request -> protocol.handleRequest(request, replies::add)));
        cluster.runUntil(() -> replies.size() == requests.size(), 5 * SECOND);
        return replies;
    }

    private Reply readItem(long snapshotId, int index) {
        return cluster.sendRequest(
                0, new Request.Scan(0, new KeyRange(KEYS.get(index), null), 1, Context.EMPTY, true, false, snapshotId));
    }

    private static Request createRangeRead(Context context, int limit) {
        return new Request.Scan(0, new KeyRange(START, null), limit, context, true, false, Request.Scan.NEW_SNAPSHOT);
    }

    private static Reply.Page getPage(Reply reply) {
        assertThat(reply).isInstanceOf(Reply.SnapshotPage.class);
        return ((Reply.SnapshotPage) reply).page();
    }
}
