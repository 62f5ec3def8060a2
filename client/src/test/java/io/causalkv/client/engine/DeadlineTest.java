package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.model.Address;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every operation ends, and within its timeout. */
class DeadlineTest extends EngineFixture {
    private static final KeyRange RANGE = new KeyRange(KEY, null);

    @Test
    void appliesOneTimeoutToAllPagesOfARange() {
        restartEngine(CONFIG.withSite("s3"));
        serveEndlessRange();

        Outcome<List<ReadResult>> outcome = cluster.runOperation(callback -> engine.getRange(session, RANGE, callback));

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(outcome.latencyMicros).isBetween(5_000_000L, 5_020_000L);
    }

    @Test
    void awaitsASlowSnapshotOfResponsiveReplicasAndKeepsOnlyTheConvertedPages() {
        Outcome<List<Integer>> outcome = startSlowSnapshot(20_000_000);

        cluster.runFor(21_000_000);

        assertThat(outcome.getResult()).containsExactly(1);
    }

    @Test
    void endsASlowSnapshotAfterItsGracePeriod() {
        Outcome<List<Integer>> outcome = startSlowSnapshot(60_000_000);

        cluster.runFor(30_100_000);

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.TIMEOUT);
    }

    @Test
    void endsASlowSnapshotOnceItsReplicasAreSilent() {
        Outcome<List<Integer>> outcome = startSlowSnapshot(60_000_000);
        cluster.runFor(6_000_000);
        assertThat(outcome.isDone()).isFalse();

        cluster.nodes.forEach(node -> node.mode = FakeCluster.Mode.STOPPED);
        cluster.runFor(3_000_000);

        assertThat(outcome.getFailure().code().isRetryable()).isTrue();
    }

    @Test
    void appliesOneTimeoutToAllWritesOfABatch() {
        restartEngine(CONFIG.withTimeoutMicros(1_000_000).withMaxOperations(2));
        cluster.nodes.forEach(node -> node.extraDelayMicros = 50_000);
        List<Mutation> mutations = IntStream.range(0, 100)
                .mapToObj(index -> new Mutation(Key.of("carts", "user" + index), VALUE))
                .toList();

        Outcome<List<WriteOutcome>> outcome =
                cluster.runOperation(callback -> engine.writeBatch(session, mutations, callback));

        assertThat(outcome.latencyMicros).isBetween(1_000_000L, 1_020_000L);
        assertThat(outcome.getResult().get(0).version()).isNotNull();
        assertThat(outcome.getResult().get(99).failure())
                .extracting(Failure::code, Failure::isIndeterminate)
                .containsExactly(ErrorCode.TIMEOUT, false);
    }

    @Test
    void compactsTheDotsOfAnExpiredBatchBeforeTheWritesOfTheNext() {
        restartEngine(CONFIG.withTimeoutMicros(1_000_000));
        cluster.nodes.forEach(node -> node.extraDelayMicros = 50_000);
        List<Mutation> mutations = IntStream.range(0, 100_000)
                .mapToObj(index -> new Mutation(Key.of("carts", "user" + index), VALUE))
                .toList();
        cluster.<List<WriteOutcome>>runOperation(callback -> engine.writeBatch(session, mutations, callback));
        assertThat(session.getContext().getDotCount()).isGreaterThan(Limits.MAX_WRITE_DOTS);

        Outcome<List<WriteOutcome>> outcome =
                cluster.runOperation(callback -> engine.writeBatch(session, mutations.subList(0, 10), callback));

        assertThat(outcome.getResult()).allMatch(write -> write.version() != null);
        assertThat(cluster.listRequests(Request.Write.class).stream()
                        .mapToInt(write -> write.context().getDotCount())
                        .max()
                        .orElseThrow())
                .isLessThanOrEqualTo(Limits.MAX_WRITE_DOTS);
    }

    @Test
    void worksWithTheLargestDurations() {
        cluster.runFor(2_000_000); // Only a positive monotonic time overflows.
        restartEngine(CONFIG.withSeeds(List.of(new Address("host", 1)))
                .withTimeoutMicros(Long.MAX_VALUE)
                .withReturnPeriodMicros(Long.MAX_VALUE));
        cluster.nodes.get(0).extraDelayMicros = 15_000;

        assertThat(runPut().getResult()).isEqualTo(runGet().getResult().version());
    }

    @Test
    void failsAnOperationWhoseReplyExhaustsTheHeap() {
        serveEndlessRange();
        var outcome = new Outcome<List<ReadResult>>();
        engine.readRange(
                session,
                RANGE,
                Limits.MAX_SCAN_ITEMS,
                page -> {
                    throw new OutOfMemoryError("Java heap space");
                },
                outcome);

        assertThatThrownBy(() -> cluster.runFor(100_000)).isInstanceOf(OutOfMemoryError.class);

        assertThat(outcome.isDone()).isTrue();
        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void reportsARestartBeforeThePagesOfTheNextSnapshot() {
        var item = new Reply.Item(new byte[1], new Version(1, 0), VALUE);
        var events = new ArrayList<String>();
        cluster.nodes.forEach(node -> node.interceptor = request -> {
            if (!(request instanceof Request.Scan scan)) {
                return null;
            }
            return scan.snapshotId() == Request.Scan.NEW_SNAPSHOT
                    ? new Reply.SnapshotPage(
                            2,
                            new Reply.Page(
                                    scan.id(), Context.EMPTY, List.of(item), events.isEmpty() ? new byte[2] : null))
                    : new Reply.Failure(scan.id(), ErrorCode.OVERLOADED, "the snapshot is gone");
        });
        var outcome = new Outcome<List<ReadResult>>();

        engine.readRange(
                session,
                RANGE,
                Limits.MAX_SCAN_ITEMS,
                page -> {
                    events.add("page");
                    return page;
                },
                () -> events.add("restart"),
                outcome);
        cluster.runFor(1_000_000);

        assertThat(events).containsExactly("page", "restart", "page");
        assertThat(outcome.getResult()).hasSize(1);
    }

    @Test
    void endsAnOperationAlthoughATickThrows() {
        restartEngine(CONFIG.withTimeoutMicros(100_000).withSeeds(List.of(new Address("host", 1))));
        cluster.nodes.forEach(node -> node.mode = FakeCluster.Mode.STOPPED);
        cluster.runFor(10_000_000);
        cluster.ticksPaused = true;
        var outcome = new Outcome<ReadResult>();
        engine.getValue(session, KEY, outcome);
        cluster.runFor(3_000_000);
        assertThat(outcome.isDone()).isFalse();
        cluster.resolver = address -> {
            throw new IllegalStateException("no resolver");
        };

        assertThatThrownBy(engine::handleTick).hasMessage("no resolver");

        assertThat(outcome.isDone()).isTrue();
    }

    private Outcome<List<Integer>> startSlowSnapshot(long delayMicros) {
        var item = new Reply.Item(new byte[1], new Version(1, 0), VALUE);
        cluster.nodes.forEach(node -> node.interceptor = request -> {
            node.extraDelayMicros = request instanceof Request.Scan ? delayMicros : 0;
            return request instanceof Request.Scan
                    ? new Reply.SnapshotPage(2, new Reply.Page(request.id(), Context.EMPTY, List.of(item), null))
                    : null;
        });
        var outcome = new Outcome<List<Integer>>();
        engine.readRange(session, RANGE, Limits.MAX_SCAN_ITEMS, page -> List.of(page.size()), outcome);
        return outcome;
    }

    private void serveEndlessRange() {
        var item = new Reply.Item(new byte[1], new Version(1, 0), VALUE);
        cluster.nodes.forEach(node -> node.interceptor = request -> request instanceof Request.Scan
                ? new Reply.SnapshotPage(2, new Reply.Page(request.id(), Context.EMPTY, List.of(item), new byte[2]))
                : null);
    }
}
