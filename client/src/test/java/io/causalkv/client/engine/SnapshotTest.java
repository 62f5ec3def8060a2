package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.context.Provenance;
import io.causalkv.core.context.Stamp;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotTest extends EngineFixture {
    private static final Key MESSAGE = Key.of("messages", "1");
    private static final Key LISTING = Key.of("listings", "1");
    private static final Dot MESSAGE_DOT = new Dot(1, 200, MESSAGE.getLocator());

    @Test
    void readsAgainAKeyThatAnotherResultDependsOn() {
        cluster.nodes.get(0).interceptor = request -> {
            if (!(request instanceof Request.Get get)) {
                return null;
            }
            boolean isNew = get.key().equals(LISTING) || get.context().listsDot(MESSAGE_DOT);
            return new Reply.Value(
                    get.id(),
                    isNew ? get.context().addDot(MESSAGE_DOT) : get.context(),
                    new Version(isNew ? 199 : 1, 0),
                    VALUE,
                    100);
        };

        List<ReadResult> results = runMultiGet().getResult();

        assertThat(results).extracting(ReadResult::version).containsOnly(new Version(199, 0));
        assertThat(cluster.listRequests(Request.Get.class))
                .extracting(Request.Get::mode)
                .containsExactly(
                        Request.ReadMode.SNAPSHOT_FIRST,
                        Request.ReadMode.SNAPSHOT_FIRST,
                        Request.ReadMode.SNAPSHOT_REPEAT);
        assertThat(session.getContext().listsDot(MESSAGE_DOT)).isTrue();
    }

    @Test
    void failsAfterEightRoundsAndLeavesTheSessionUnchanged() {
        cluster.nodes.get(0).interceptor = request -> request instanceof Request.Get get
                ? new Reply.Value(get.id(), Context.of(0, cluster.received.size()), null, null, 0)
                : null;

        assertThat(runMultiGet().getFailure().code()).isEqualTo(ErrorCode.SNAPSHOT_CONTENDED);
        assertThat(cluster.listRequests(Request.Get.class)).hasSize(9);
        assertThat(session.getContext()).isEqualTo(Context.EMPTY);
    }

    @Test
    void keepsConcurrentDotsButNotThoseThatTheNodeReplaced() {
        var handedOff = new Dot(1, 50, 1);
        var concurrent = new Dot(2, 300, 2);
        Context sent = Context.EMPTY.addDot(handedOff);
        Context received =
                Context.of(0, 100, List.of(new Cap(10, NodeSet.of(1)))).addDot(MESSAGE_DOT);
        var state = new SessionState(sent.addDot(concurrent), 0);

        state.applyReply(sent, received);

        assertThat(state.getContext()).isEqualTo(received.addDot(concurrent));
    }

    @Test
    void dropsTheStampsThatTheNodesHaveChecked() {
        for (int restartCount = 1; restartCount <= 3; restartCount++) {
            Context checked =
                    Context.of(0, 100L * restartCount).withProvenance(Provenance.of(new Stamp(2, restartCount)));
            cluster.nodes.get(0).interceptor = request -> request instanceof Request.Get get
                    ? new Reply.Value(get.id(), checked, null, null, Long.MAX_VALUE)
                    : null;

            assertThat(runMultiGet().getResult()).hasSize(2);
            assertThat(session.getContext()).isEqualTo(checked);
        }
    }

    @Test
    void compactsALongContextOnceForAllKeys() {
        addSessionDots(cluster.getClusterTime());

        Outcome<List<ReadResult>> outcome =
                cluster.runOperation(callback -> engine.getValues(session, createKeys(), callback));

        assertThat(outcome.getResult()).extracting(ReadResult::key).isEqualTo(createKeys());
        assertThat(cluster.listRequests(Request.Get.class).stream()
                        .mapToInt(get -> get.context().getDotCount())
                        .sum())
                .isZero();
        assertThat(session.getContext().getDotCount()).isZero();
    }

    @Test
    void boundsTheDotsInFlightIfNoNodeCanCompactThem() {
        addSessionDots(cluster.getClusterTime() + 60_000_000);
        var outcome = new Outcome<List<ReadResult>>();

        engine.getValues(session, createKeys(), outcome);
        while (cluster.listRequests(Request.Get.class).isEmpty() && !outcome.isDone()) {
            cluster.runFor(100);
        }
        int firstRequestCount = cluster.listRequests(Request.Get.class).size();
        cluster.runFor(1_000_000);

        assertThat(firstRequestCount).isEqualTo(256);
        assertThat(outcome.getResult()).extracting(ReadResult::key).isEqualTo(createKeys());
        assertThat(session.getContext().getDotCount()).isEqualTo(4096);
    }

    private void addSessionDots(long firstPosition) {
        session.applyReply(
                Context.EMPTY,
                Context.EMPTY.addDots(IntStream.range(0, 4096)
                        .mapToObj(index -> new Dot(1, firstPosition + index, KEY.getLocator()))
                        .toArray(Dot[]::new)));
    }

    private static List<Key> createKeys() {
        return IntStream.range(0, 1000)
                .mapToObj(index -> Key.of("carts", "user" + index))
                .toList();
    }

    private Outcome<List<ReadResult>> runMultiGet() {
        return cluster.runOperation(callback -> engine.getValues(session, List.of(MESSAGE, LISTING), callback));
    }
}
