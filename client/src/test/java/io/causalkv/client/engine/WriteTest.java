package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteTest extends EngineFixture {
    @Test
    void takesVersionsFromClusterTimeAndAboveTheSessionsPast() {
        long startTime = cluster.getClusterTime();
        assertThat(runPut().getResult().timestamp()).isBetween(startTime - 1000, startTime);

        long aheadTime = startTime + 500_000;
        session.mergeState(new SessionState(Context.of(0, aheadTime), 0));
        assertThat(runPut().getResult().timestamp()).isEqualTo(aheadTime + 1);
    }

    @Test
    void keepsAMappedVersionWhenTheCompactionBeforeABatchRaisesItsContext() {
        long mappedTime = cluster.getClusterTime() - 2_000_000;
        Dot[] dots = IntStream.rangeClosed(1, Limits.MAX_WRITE_DOTS + 1)
                .mapToObj(index -> new Dot(0, mappedTime - index, index))
                .toArray(Dot[]::new);
        session.mergeState(new SessionState(Context.EMPTY.addDots(dots), 0));
        session.setVersionTimeMapper(nowMicros -> mappedTime);

        cluster.<List<WriteOutcome>>runOperation(
                callback -> engine.writeBatch(session, List.of(new Mutation(KEY, VALUE)), callback));

        assertThat(cluster.listRequests(Request.Write.class))
                .isNotEmpty()
                .allMatch(write -> write.backdated() && write.version().timestamp() == mappedTime);
    }

    @Test
    void repeatsATransactionThatMayHaveRunOnlyWithAReceipt() {
        refuseEverywhere(ErrorCode.WRITE_ABORTED);
        Transaction increment = Transaction.of(new Step.Add(KEY, 1));

        Failure failure = cluster.<TransactionOutcome>runOperation(
                        callback -> engine.runTransaction(session, increment, callback))
                .getFailure();

        assertThat(failure.isIndeterminate()).isTrue();
        assertThat(cluster.listRequests(Request.Transact.class)).hasSize(1);
        Transaction withReceipt = increment.withReceipt(new Receipt(KEY.withSortKey(VALUE), Expiration.NEVER));
        cluster.<TransactionOutcome>runOperation(callback -> engine.runTransaction(session, withReceipt, callback));
        assertThat(cluster.listRequests(Request.Transact.class)).hasSizeGreaterThan(2);
    }

    @Test
    void repeatsTheVersionAndContextAfterAnAbort() {
        cluster.refuseRequests(0, ErrorCode.WRITE_ABORTED);
        cluster.refuseRequests(1, ErrorCode.ORIGIN_CAPPED);

        Version version = runPut().getResult();

        assertThat(cluster.listRequests(Request.Write.class))
                .hasSize(3)
                .allMatch(write -> write.version().equals(version));
    }

    @Test
    void withdrawsItsUnsentAttemptsWhenItEnds() {
        cluster.nodes.forEach(node -> node.blocksBulkSocket = true);
        var outcome = new Outcome<Version>();
        engine.putValue(session, KEY, new byte[1 << 20], outcome);
        cluster.runFor(4_000_000);
        assertThat(cluster.unsentRequestIds).hasSize(3);

        cluster.runFor(1_100_000);

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(cluster.unsentRequestIds).isEmpty();
    }

    @Test
    void repeatsTheVersionInAHedge() {
        cluster.nodes.get(0).serviceMicros = 1_000_000;

        Version version = runPut().getResult();
        cluster.runFor(2_000_000);

        assertThat(cluster.listReceivers(Request.Write.class)).containsExactly(0, 1);
        assertThat(cluster.listRequests(Request.Write.class))
                .allMatch(write -> write.version().equals(version));
    }

    @Test
    void sendsAnImportedWriteOnceIfAPauseEndsBeforeTheConnectionTimeout() {
        restartEngine(CONFIG.withSite("s3"));
        cluster.nodes.get(2).serviceMicros = 1_500_000;

        runImport().getResult();

        assertThat(cluster.listReceivers(Request.Write.class)).containsExactly(2);
    }

    @Test
    void sendsAnImportedWriteOnceIfAPauseOfTheBoundSiteEndsBeforeARebind() {
        cluster.nodes.get(0).serviceMicros = 400_000;

        runImport().getResult();

        assertThat(cluster.listReceivers(Request.Write.class)).containsExactly(0);
    }

    @Test
    void retriesAnImportedWriteAtAnotherReplicaAfterTheConnectionTimeout() {
        cluster.nodes.get(0).mode = Mode.SILENT;

        runImport().getResult();

        assertThat(cluster.listReceivers(Request.Write.class)).containsExactly(1);
    }

    @Test
    void assignsANewVersionIfNoAttemptStoredTheOldOne() {
        cluster.refuseRequests(0, ErrorCode.VERSION_EXPIRED);

        Version version = runPut().getResult();

        assertThat(cluster.listRequests(Request.Write.class).get(0).version()).isNotEqualTo(version);
    }

    @Test
    void isRejectedIfEveryAttemptWasRefused() {
        cluster.nodes.get(2).mode = Mode.STOPPED;
        refuseEverywhere(ErrorCode.STORAGE_UNAVAILABLE);

        Failure failure = runPut().getFailure();

        assertThat(failure.code()).isEqualTo(ErrorCode.STORAGE_UNAVAILABLE);
        assertThat(failure.isIndeterminate()).isFalse();
        assertThat(session.getVersionFloor()).isZero();
    }

    @Test
    void isRejectedIfItsHedgeIsAlsoRefusedPermanently() {
        refuseEverywhere(ErrorCode.FORBIDDEN);
        cluster.nodes.get(0).extraDelayMicros = 100_000;

        Failure failure = runPut().getFailure();

        assertThat(cluster.listReceivers(Request.Write.class)).containsExactly(0, 1);
        assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(failure.isIndeterminate()).isFalse();
    }

    @Test
    void succeedsIfItsHedgeDoesAfterAPermanentRefusal() {
        cluster.refuseRequests(0, ErrorCode.FORBIDDEN);
        cluster.nodes.get(0).extraDelayMicros = 100_000;

        assertThat(runPut().getResult()).isNotNull();
    }

    @Test
    void isIndeterminateIfOneAttemptHadNoReply() {
        refuseEverywhere(ErrorCode.STORAGE_UNAVAILABLE);
        cluster.nodes.get(1).mode = Mode.SILENT;

        Version version = Objects.requireNonNull(runPut().getFailure().indeterminateVersion());

        assertThat(session.getVersionFloor()).isEqualTo(version.timestamp());
    }

    @Test
    void supersedesAnIndeterminateWriteEvenIfTheClockIsBehindIt() {
        long floor = cluster.getClusterTime() + 500_000;
        session.mergeState(new SessionState(Context.EMPTY, floor));

        assertThat(runPut().getResult().timestamp()).isGreaterThan(floor);
    }

    @Test
    void failsWithoutFurtherAttemptsIfOnlyOneReplicaStaysUp() {
        stopAllButOneReplica();

        Outcome<Version> outcome = runPut();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
        assertThat(outcome.getFailure().isIndeterminate()).isFalse();
        assertThat(outcome.latencyMicros).isLessThan(2_200_000);
        // One attempt before the other replicas have been probed, and one after.
        assertThat(cluster.listRequests(Request.Write.class)).hasSize(2);
    }

    @Test
    void succeedsIfASecondReplicaReturnsSoon() {
        stopAllButOneReplica();
        var outcome = new Outcome<Version>();
        engine.putValue(session, KEY, VALUE, outcome);
        cluster.runFor(1_000_000);

        cluster.nodes.get(1).mode = Mode.UP;
        cluster.runFor(1_000_000);

        assertThat(runGet().getResult().version()).isEqualTo(outcome.getResult());
    }

    @Test
    void waitsForTheFrontierAtTheDotLimit() {
        Dot[] dots = IntStream.range(0, Limits.MAX_WRITE_DOTS)
                .mapToObj(index -> new Dot(0, cluster.getClusterTime(), index))
                .toArray(Dot[]::new);
        session.mergeState(new SessionState(Context.EMPTY.addDots(dots), 0));

        runPut().getResult();

        assertThat(session.getContext().getDotCount()).isEqualTo(1);
    }

    @Test
    void coversAllWritesOfALargeBatchWithAShortContext() {
        List<Mutation> mutations = IntStream.range(0, 40_000)
                .mapToObj(index -> new Mutation(Key.of("carts", "user" + index), VALUE))
                .toList();

        List<WriteOutcome> outcomes = cluster.<List<WriteOutcome>>runOperation(
                        callback -> engine.writeBatch(session, mutations, callback))
                .getResult();

        assertThat(outcomes)
                .hasSize(40_000)
                .allMatch(outcome -> outcome.version() != null
                        && outcome.version().timestamp() < session.getContext().getTimestamp());
        assertThat(session.getContext().getDotCount()).isLessThan(Limits.MAX_WRITE_DOTS);
        assertThat(cluster.listRequests(Request.Write.class))
                .allMatch(write -> write.context().equals(Context.EMPTY));
        assertThat(cluster.listRequests(Request.Compact.class))
                .allMatch(compact -> compact.context().getDotCount() <= Limits.MAX_CONTEXT_DOTS);
    }

    @Test
    void dropsTheReplicatedWritesOfEarlierBatches() {
        for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
            String prefix = batchIndex + "-";
            List<Mutation> mutations = IntStream.range(0, 100)
                    .mapToObj(index -> new Mutation(Key.of("carts", prefix + index), VALUE))
                    .toList();

            cluster.<List<WriteOutcome>>runOperation(callback -> engine.writeBatch(session, mutations, callback));

            assertThat(session.getContext().getDotCount()).isEqualTo(100);
            cluster.runFor(2 * FakeCluster.FRONTIER_LAG_MICROS);
        }
    }

    @Test
    void reportsEachWriteOfABatchSeparately() {
        List<Mutation> mutations =
                List.of(new Mutation(Key.of("carts", "mars", "bob", ""), VALUE), new Mutation(KEY, null));

        List<WriteOutcome> outcomes = cluster.<List<WriteOutcome>>runOperation(
                        callback -> engine.writeBatch(session, mutations, callback))
                .getResult();

        assertThat(outcomes.get(0).failure()).extracting(Failure::code).isEqualTo(ErrorCode.UNKNOWN_HOME);
        assertThat(runGet().getResult().version())
                .isNotNull()
                .isEqualTo(outcomes.get(1).version());
    }

    @Test
    void endsOperationsInProgressOnClose() {
        cluster.nodes.get(0).mode = Mode.SILENT;
        var write = new Outcome<Version>();
        var batch = new Outcome<List<WriteOutcome>>();
        engine.putValue(session, KEY, VALUE, write);
        engine.writeBatch(session, List.of(new Mutation(KEY, VALUE)), batch);

        engine.close();

        assertThat(write.getFailure().code()).isEqualTo(ErrorCode.CLOSED);
        assertThat(write.getFailure().isIndeterminate()).isTrue();
        assertThat(batch.getResult().get(0).failure())
                .extracting(Failure::isIndeterminate)
                .isEqualTo(true);
        assertThat(runPut().getFailure().isIndeterminate()).isFalse();
    }

    private void stopAllButOneReplica() {
        cluster.nodes.get(1).mode = Mode.STOPPED;
        cluster.nodes.get(2).mode = Mode.STOPPED;
        cluster.liveNodes = NodeSet.of(0, 3);
        cluster.refuseRequests(0, ErrorCode.NOT_ENOUGH_REPLICAS);
        cluster.runFor(200_000);
    }

    @Test
    void writeIsIndeterminateIfOnlyTheSecondSocketWasRefused() {
        cluster.refuseRequests(0, ErrorCode.RECOVERING);
        cluster.refuseRequests(2, ErrorCode.RECOVERING);
        cluster.nodes.get(1).refusesBulkSocket = true;
        var small = new Outcome<Version>();
        engine.putValue(session, KEY, VALUE, small);
        engine.putValue(session, Key.of("carts", "large"), new byte[1 << 20], new Outcome<>());

        cluster.runFor(30_000);
        assertThat(cluster.listReceivers(Request.Write.class)).contains(1);
        cluster.nodes.get(1).mode = FakeCluster.Mode.STOPPED;
        cluster.runFor(2 * CONFIG.timeoutMicros());

        assertThat(small.getFailure().isIndeterminate()).isTrue();
    }

    private Outcome<Version> runImport() {
        var item = new VersionedValue(KEY, new Version(cluster.getClusterTime(), 1), VALUE);
        return cluster.runOperation(callback -> engine.importValue(item, callback));
    }
}
