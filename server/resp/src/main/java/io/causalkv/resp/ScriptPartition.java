package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionEvaluator;
import io.causalkv.core.wire.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A copy of the partition of a script, on which its commands run. It collects their steps for the transaction that commits them. */
final class ScriptPartition {
    private final byte @Nullable [] redisKey;
    private final long nowMicros;
    private final ClusterTime time;
    private final SortedMap<Key, WriteItem> rows = new TreeMap<>();
    private final List<Step> writeSteps = new ArrayList<>();
    private long stepBytes;

    /** {@code snapshot} has the results of {@link #createRead}, or is empty for a script without a key. */
    ScriptPartition(byte @Nullable [] redisKey, List<StepResult> snapshot, ClusterTime currentTime) {
        this.redisKey = redisKey;
        List<WriteItem> items = snapshot.isEmpty() ? List.of() : snapshot.get(1).items();
        items.forEach(item -> rows.put(item.key(), item));
        WriteItem first = items.isEmpty() ? null : snapshot.get(2).findItem();
        if (first != null && PartitionHeader.isFieldKey(first.key()) && first.expiry() != Versioned.NO_EXPIRY) {
            Key headerKey = PartitionHeader.createHeaderKey(first.key());
            byte[] header = PartitionHeader.encodeHeader(0, first.expiry());
            rows.put(headerKey, new WriteItem(headerKey, first.version(), header, Versioned.NO_EXPIRY));
        }
        // The leader found these items live, and the commit fails if one has expired since.
        nowMicros = Stream.concat(items.stream(), Stream.ofNullable(first))
                .mapToLong(item -> item.expiry() - 1)
                .reduce(currentTime.clock().getAsLong(), Math::min);
        time = new ClusterTime(currentTime.wallOffsetMicros(), () -> nowMicros);
    }

    /** Returns the transaction whose first result is the partition's digest. */
    static Transaction createRead(Key key) {
        return Transaction.of(
                new Step.DigestPartition(key), new Step.ReadPartition(key, true), new Step.DescribePartition(key));
    }

    List<Step> getWriteSteps() {
        return writeSteps;
    }

    /**
     * Returns the earliest absolute expiry that the script has set and then found pending, or {@link Versioned#NO_EXPIRY}. After
     * it, the steps would have other results.
     */
    long findFirstPendingExpiry() {
        return writeSteps.subList(0, Math.max(0, writeSteps.size() - 1)).stream()
                .map(ScriptPartition::findExpiration)
                .filter(expiration -> !expiration.isRelative() && expiration.micros() > nowMicros)
                .mapToLong(Expiration::micros)
                .reduce(Versioned.NO_EXPIRY, Math::min);
    }

    /**
     * Returns the reply to a command of the script, which may be an error that Redis gives too.
     *
     * @throws InvalidInputException if Redis would run the command, so that the script has no meaning without it
     */
    RespValue runCommand(List<byte[]> arguments) {
        Call call = CommandTable.createCall(arguments);
        if (call.command() instanceof Command.Refused refused) {
            if (CommandTable.findEntry(call.name()) == null) {
                throw Fields.createMalformed(refused.error().text().replaceFirst("^ERR ", ""));
            }
            return refused.error();
        }
        if (call.name().equals("TIME")) {
            long unixMicros = nowMicros - time.wallOffsetMicros();
            return RespValue.ofArray(List.of(
                    RespValue.ofText(Long.toString(unixMicros / 1_000_000)),
                    RespValue.ofText(Long.toString(unixMicros % 1_000_000))));
        }
        CommandTable.Entry entry = Objects.requireNonNull(CommandTable.findEntry(call.name()));
        Plan.Factory factory = entry.planFactory();
        if (factory == null) {
            throw Fields.createMalformed(call.name().replace('|', ' ') + " is not supported in a script");
        }
        if (!entry.keys().selectKeys(arguments).stream().allMatch(key -> Arrays.equals(key, redisKey))) {
            throw Fields.createMalformed(
                    "a script can use only one key, which must be KEYS[1]; use the fields of one hash");
        }
        Plan plan;
        try {
            plan = factory.createPlan(arguments, time);
        } catch (InvalidInputException e) {
            if (e.getCode() != ErrorCode.INVALID_REQUEST || RedisKeys.EMPTY_FIELD_MESSAGE.equals(e.getMessage())) {
                throw e;
            }
            return RespErrors.createError(e, false);
        }
        return plan.replyBuilder()
                .apply(plan.steps().isEmpty() ? List.of() : runSteps(new Transaction(List.of(), plan.steps())));
    }

    /**
     * Returns {@code step}, which has written. A relative expiry that it has compared with the old one would have another value
     * and another result at the commit, so it becomes absolute and unconditional.
     */
    private Step fixComparedExpiry(Step step) {
        return step instanceof Step.Try(List<Condition> conditions, Step.ExpirePartition change)
                        && conditions.stream()
                                .anyMatch(condition -> condition instanceof Condition.PartitionExpiryCompares compared
                                        && !compared.bound().equals(Expiration.NEVER))
                ? new Step.ExpirePartition(
                        change.key(),
                        new Expiration(change.expiration().computeExpiry(nowMicros), false),
                        change.readsWholePartition())
                : step;
    }

    private static Expiration findExpiration(Step step) {
        return switch (step) {
            case Step.Try attempt -> findExpiration(attempt.step());
            case Step.Put put -> Objects.requireNonNullElse(put.expiration(), Expiration.NEVER);
            case Step.SetExpiry change -> change.expiration();
            case Step.ExpirePartition change -> change.expiration();
            default -> Expiration.NEVER;
        };
    }

    private List<StepResult> runSteps(Transaction transaction) {
        TransactionEvaluator.Evaluation evaluation =
                TransactionEvaluator.evaluateTransaction(transaction, rows, nowMicros, _ -> new Version(nowMicros, 0));
        if (!evaluation.writes().isEmpty()) {
            Limits.checkTransactionSize(
                    writeSteps.size() + transaction.steps().size(), stepBytes + transaction.countBytes());
            transaction.steps().forEach(step -> writeSteps.add(fixComparedExpiry(step)));
            stepBytes += transaction.countBytes();
            evaluation.writes().forEach(item -> rows.put(item.key(), item));
        }
        return evaluation.outcome().results();
    }
}
