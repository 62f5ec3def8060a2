package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.function.Consumer;

/**
 * Sends the transaction of a command. Its result cannot be backdated like a write of {@link MutationWriter}. If the client
 * may have left, a transaction that overwrites therefore requires that nobody else has written its items since the
 * {@link ClientPresence contact time}, or the {@link CallTime}.
 */
final class TransactionSender {
    private final Execution execution;
    private final ClientPresence presence;
    private final ContactWaiter waiter;
    private final Transaction transaction;
    private final Consumer<TransactionOutcome> onOutcome;
    private final Consumer<Failure> onFailure;

    /** The contact time must pass this before another attempt. */
    private long minContactMicros;

    private TransactionSender(
            Execution execution,
            Transaction transaction,
            Consumer<TransactionOutcome> onOutcome,
            Consumer<Failure> onFailure) {
        this.execution = execution;
        this.transaction = transaction;
        this.onOutcome = onOutcome;
        this.onFailure = onFailure;
        presence = execution.getPresence();
        waiter = new ContactWaiter(execution, this::attemptTransaction);
    }

    static void sendTransaction(
            Execution execution,
            Transaction transaction,
            Consumer<TransactionOutcome> onOutcome,
            Consumer<Failure> onFailure) {
        execution.checkRight(transaction.getKey(), transaction.isReadOnly() ? Right.READ : Right.WRITE);
        new TransactionSender(execution, transaction, onOutcome, onFailure).attemptTransaction();
    }

    private void attemptTransaction() {
        CallTime callTime = execution.findCallTime();
        if (callTime != null && !transaction.isReadOnly()) {
            attemptTransactionAt(callTime);
            return;
        }
        if (transaction.isReadOnly()
                || presence.checkConnected()
                || (!presence.hasExpired() && !overwritesItems(transaction))) {
            sendAttempt(transaction);
            return;
        }
        long contactMicros = presence.computeContactMicros();
        if (contactMicros == 0) {
            // The engine learns the time from its first request.
            execution
                    .getEngine()
                    .getUncachedValue(
                            new SessionState(), transaction.getKey(), execution.handleWith(_ -> waiter.awaitContact()));
        } else if (presence.hasExpired()) {
            waiter.awaitContact();
        } else if (contactMicros <= minContactMicros) {
            waiter.awaitLaterContactTime();
        } else {
            minContactMicros = contactMicros + MutationWriter.VERSION_RANGE_MICROS;
            sendBoundedAttempt(presence.createWriteBound(transaction.getKey(), minContactMicros));
        }
    }

    private void attemptTransactionAt(CallTime callTime) {
        if (callTime.isDryRun()) {
            onFailure.accept(new Failure(ErrorCode.INVALID_REQUEST, "SESSION PREPARE runs no transaction"));
        } else if (callTime.isRepeated()) {
            execution.recordPossibleWrite();
            onFailure.accept(CallTime.NOT_REPEATABLE);
        } else if (overwritesItems(transaction)) {
            sendBoundedAttempt(callTime.createWriteBound(transaction.getKey()));
        } else {
            sendAttempt(transaction);
        }
    }

    private void sendBoundedAttempt(Condition writeBound) {
        var conditions = new ArrayList<>(transaction.conditions());
        conditions.add(writeBound);
        sendAttempt(new Transaction(conditions, transaction.steps()));
    }

    /** Returns false if the steps only add, as a late command may in Redis too. A write of an absent item overwrites its delete. */
    static boolean overwritesItems(Transaction transaction) {
        return !transaction.steps().stream()
                .allMatch(step -> step instanceof Step.Try attempt
                        && (attempt.step() instanceof Step.Add || attempt.step() instanceof Step.AddDecimal));
    }

    private void sendAttempt(Transaction attempt) {
        execution
                .getEngine()
                .runTransaction(execution.getSession(), attempt, execution.handleWith(this::handleOutcome, failure -> {
                    if (failure.isIndeterminate()) {
                        execution.recordPossibleWrite();
                    }
                    onFailure.accept(failure);
                }));
    }

    private void handleOutcome(TransactionOutcome outcome) {
        if (outcome.falseConditionIndex() == transaction.conditions().size()) {
            if (execution.findCallTime() == null) {
                waiter.awaitLaterContactTime();
            } else {
                onFailure.accept(CallTime.KEY_CHANGED);
            }
            return;
        }
        if (outcome.isApplied() && !transaction.isReadOnly()) {
            execution.recordPossibleWrite();
            presence.recordOwnTransaction(execution.getSession().getContext().getMaxPosition());
        }
        onOutcome.accept(outcome);
    }
}
