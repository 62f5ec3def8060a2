package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Version;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deadlines of transactions and of writes with a time to live. */
class AttemptDeadlineTest extends EngineFixture {
    private static final long TIME_TO_LIVE_MICROS = 15_000_000;
    private static final Transaction INCREMENT = Transaction.of(new Step.Add(KEY, 1));
    private static final Transaction WITH_RECEIPT =
            INCREMENT.withReceipt(new Receipt(KEY.withSortKey(VALUE), Expiration.NEVER));

    @Test
    void reportsAnIndeterminateTransactionOnlyAfterItsDeadline() {
        refuseEverywhere(ErrorCode.WRITE_ABORTED);

        assertThat(runTransaction(INCREMENT).getFailure().isIndeterminate()).isTrue();

        long deadlineMicros = listBounds().get(0).deadlineMicros();
        assertThat(deadlineMicros).isPositive().isLessThanOrEqualTo(cluster.getClusterTime());
        assertThat(session.getVersionFloor()).isEqualTo(deadlineMicros);
    }

    @Test
    void reportsARejectedTransactionAtOnce() {
        refuseEverywhere(ErrorCode.BATCH_TOO_LARGE);

        assertThat(runTransaction(INCREMENT).latencyMicros).isLessThan(100_000);
        assertThat(session.getVersionFloor()).isZero();
    }

    @Test
    void reportsTheRefusalThatHasUsedUpTheTimeOfATransaction() {
        refuseEverywhere(ErrorCode.DEADLINE_PASSED);
        cluster.refuseRequests(0, ErrorCode.REPLICA_BEHIND);

        assertThat(runTransaction(INCREMENT).getFailure().code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void givesNoAttemptADeadlineAfterTheTimeoutOfItsCall() {
        restartEngine(CONFIG.withTimeoutMicros(500_000));
        refuseEverywhere(ErrorCode.WRITE_ABORTED);

        assertThat(runTransaction(WITH_RECEIPT).latencyMicros).isLessThan(600_000);

        assertThat(listBounds()).allMatch(bounds -> bounds.deadlineMicros() <= cluster.getClusterTime());
    }

    @Test
    void keepsTheStartOfACallThatMayHaveRunAndStopsIfItsReceiptIsGone() {
        refuseEverywhere(ErrorCode.WRITE_CONFLICT);
        cluster.refuseRequests(0, ErrorCode.WRITE_ABORTED);

        assertThat(runTransaction(WITH_RECEIPT).getFailure().isIndeterminate()).isTrue();

        long startMicros = listBounds().get(0).callStartMicros();
        assertThat(startMicros).isPositive();
        assertThat(listBounds()).extracting(AttemptBounds::callStartMicros).containsExactly(startMicros, startMicros);
    }

    @Test
    void startsACallAgainThatHasNotRun() {
        refuseEverywhere(ErrorCode.BATCH_TOO_LARGE);
        cluster.refuseRequests(0, ErrorCode.WRITE_CONFLICT);

        assertThat(runTransaction(WITH_RECEIPT).getFailure().isIndeterminate()).isFalse();

        assertThat(listBounds().get(1).callStartMicros())
                .isGreaterThan(listBounds().get(0).callStartMicros());
    }

    @Test
    void isExpectedToFailToReportAConflictAfterAnIndeterminateAttemptBeforeTheTimeout() {
        refuseEverywhere(ErrorCode.WRITE_CONFLICT);
        cluster.refuseRequests(0, ErrorCode.WRITE_ABORTED);

        Outcome<Version> outcome = runExpiringPut();

        assertThat(outcome.getFailure().isIndeterminate()).isTrue();
        assertThat(outcome.latencyMicros).isGreaterThan(CONFIG.timeoutMicros() / 2);
    }

    @Test
    void countsATimeToLiveFromTheTrueTimeAfterASuspension() {
        enforceDeadlines();
        cluster.timeStepMicros = 20_000_000;
        long callMicros = cluster.getClusterTime();

        runExpiringPut().getResult();

        List<Request.Write> writes = cluster.listRequests(Request.Write.class);
        assertThat(writes.get(writes.size() - 1).expiry() - TIME_TO_LIVE_MICROS)
                .isBetween(callMicros, callMicros + 500_000);
    }

    @Test
    void repeatsNoExpiryFromBeforeASuspension() {
        enforceDeadlines();
        cluster.refuseRequests(0, ErrorCode.WRITE_ABORTED);
        cluster.timeStepMicros = 1_000_000;

        assertThat(runExpiringPut().getFailure().isIndeterminate()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionShortensNoTimeToLiveAfterASuspensionOfAnyLength(boolean isInsideNode) {
        cluster.isInsideNode = isInsideNode;
        enforceDeadlines();
        cluster.refuseRequests(0, ErrorCode.WRITE_ABORTED);
        for (long suspensionMicros = 0; suspensionMicros < 300_000; suspensionMicros += 10_000) {
            restartEngine(CONFIG);
            cluster.runFor(1_000_000);
            cluster.timeStepMicros += suspensionMicros;
            long callMicros = cluster.getClusterTime();

            Outcome<Version> put = runExpiringPut();

            if (put.isSuccess()) {
                List<Request.Write> writes = cluster.listRequests(Request.Write.class);
                assertThat(writes.get(writes.size() - 1).expiry())
                        .as("suspensionMicros=%d", suspensionMicros)
                        .isGreaterThanOrEqualTo(callMicros + TIME_TO_LIVE_MICROS);
            }
        }
    }

    @Test
    void repeatsAnExpiringWriteOfARedisPortAtADistantReplica() {
        cluster.isInsideNode = true;
        restartEngine(CONFIG);
        enforceDeadlines();
        cluster.refuseRequests(0, ErrorCode.WRITE_ABORTED);
        cluster.refuseRequests(1, ErrorCode.WRITE_ABORTED);

        Outcome<Version> put = runExpiringPut();

        assertThat(put.isSuccess()).isTrue();
        assertThat(put.latencyMicros).isLessThan(1_000_000);
        assertThat(cluster.listReceivers(Request.Write.class)).endsWith(2);
    }

    @Test
    void repeatsAnExpiringWriteAtADistantReplica() {
        enforceDeadlines();
        cluster.nodes.get(0).mode = FakeCluster.Mode.SILENT;
        cluster.refuseRequests(1, ErrorCode.WRITE_ABORTED);

        runExpiringPut().getResult();

        assertThat(cluster.listReceivers(Request.Write.class)).containsExactly(1, 2);
    }

    @Test
    void sendsNoDeadlineBelowFeatureLevel6() {
        cluster.map = cluster.map.withProperties(cluster.map.getProperties().withFeatureLevel(5));
        restartEngine(CONFIG);
        runExpiringPut().getResult();
        refuseEverywhere(ErrorCode.WRITE_ABORTED);

        runTransaction(INCREMENT);

        assertThat(cluster.listRequests(Request.Write.class).get(0).deadlineMicros())
                .isZero();
        assertThat(listBounds()).containsExactly(AttemptBounds.NONE);
    }

    private void enforceDeadlines() {
        cluster.nodes.forEach(node -> node.interceptor = request -> request instanceof Request.Write write
                        && write.deadlineMicros() != 0
                        && write.deadlineMicros() < cluster.getClusterTime()
                ? new Reply.Failure(request.id(), ErrorCode.DEADLINE_PASSED, "late")
                : null);
    }

    private Outcome<Version> runExpiringPut() {
        var put = new Mutation(KEY, VALUE, new Expiration(TIME_TO_LIVE_MICROS, true));
        return cluster.runOperation(callback -> engine.applyMutation(session, put, callback));
    }

    private Outcome<TransactionOutcome> runTransaction(Transaction transaction) {
        return cluster.runOperation(callback -> engine.runTransaction(session, transaction, callback));
    }

    private List<AttemptBounds> listBounds() {
        return cluster.listRequests(Request.Transact.class).stream()
                .map(Request.Transact::bounds)
                .toList();
    }
}
