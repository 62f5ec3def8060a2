package io.causalkv.client;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Expiration;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Fields;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The transaction behind a method of {@link Session}.
 *
 * @param converter returns the method's result, or throws {@link InvalidInputException}
 */
record TransactionCall<T>(Transaction transaction, Function<TransactionOutcome, T> converter) {
    static TransactionCall<TransactionOutcome> of(Transaction transaction) {
        return new TransactionCall<>(Objects.requireNonNull(transaction, "transaction"), Function.identity());
    }

    static TransactionCall<ReadResult> getLatest(Key key) {
        return new TransactionCall<>(
                Transaction.of(new Step.Read(key)),
                outcome -> ReadResult.of(key, outcome.getLastResult().findItem()));
    }

    static TransactionCall<Boolean> compareAndSet(
            Key key, byte @Nullable [] expected, byte @Nullable [] value, @Nullable Expiration expiration) {
        Condition condition =
                expected == null ? new Condition.Absent(key) : new Condition.ValueEquals(key, expected.clone());
        Step step = value == null ? new Step.Delete(key) : new Step.Put(key, value.clone(), expiration);
        return new TransactionCall<>(new Transaction(List.of(condition), List.of(step)), TransactionOutcome::isApplied);
    }

    static TransactionCall<OptionalLong> addToCounter(Key key, long delta, long minimum) {
        return new TransactionCall<>(Transaction.of(new Step.Add(key, delta, minimum)), outcome -> {
            StepResult result = outcome.getLastResult();
            return switch (result.status()) {
                case DONE -> OptionalLong.of(result.number());
                case BELOW_MINIMUM, SKIPPED -> OptionalLong.empty();
                case NOT_AN_INTEGER, NOT_A_DECIMAL ->
                    throw Fields.createMalformed("the value of key " + key + " is not a decimal 64-bit integer");
                case OVERFLOW ->
                    throw Fields.createMalformed("adding delta=" + delta + " to the value " + result.number()
                            + " of key " + key + " overflows 64 bits");
            };
        });
    }

    static TransactionCall<Boolean> setExpiry(Key key, Expiration expiration) {
        return new TransactionCall<>(
                Transaction.of(new Step.SetExpiry(key, expiration)),
                outcome -> outcome.getLastResult().number() > 0);
    }

    Callback<TransactionOutcome> adaptCallback(Callback<T> callback) {
        return Callback.of(outcome -> reportOutcome(outcome, callback), callback::handleFailure);
    }

    private void reportOutcome(TransactionOutcome outcome, Callback<T> callback) {
        T result;
        try {
            result = converter.apply(outcome);
        } catch (InvalidInputException e) {
            callback.handleFailure(new Failure(e.getCode(), String.valueOf(e.getMessage())));
            return;
        }
        callback.handleSuccess(result);
    }
}
