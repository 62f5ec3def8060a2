package io.causalkv.resp;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Right;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** The commands that change or report the expiry of a string or a hash. */
final class ExpiryCommands {
    private static final int MAX_ATTEMPT_COUNT = 5;

    private ExpiryCommands() {}

    /** Runs TTL, PTTL, EXPIRETIME or PEXPIRETIME. As in Redis, the expiry of a field is not that of its hash. */
    static void runTtl(ExpiryForm form, Execution execution, List<byte[]> arguments) {
        ScanCommands.readFirstItems(
                execution,
                arguments,
                items -> execution.queryTime(
                        form.isAbsolute(),
                        time -> execution.finishWith(form.createReply(
                                items.stream().mapToLong(ReadResult::expiry).findFirst(), addArrivalMargin(time)))));
    }

    /** The time to live of a put begins slightly after its reply, and TTL must not exceed what the client has set. */
    private static ClusterTime addArrivalMargin(ClusterTime time) {
        return new ClusterTime(
                time.wallOffsetMicros(), () -> time.clock().getAsLong() + Expiration.MIN_ARRIVAL_MARGIN_MICROS);
    }

    /** Plans EXPIRE, PEXPIRE, EXPIREAT or PEXPIREAT. */
    static Plan planExpire(ExpiryForm form, List<byte[]> arguments, ClusterTime time) {
        Set<String> options = parseExpireOptions(arguments);
        Expiration expiration = form.parseSignedTime(arguments, 2, time.wallOffsetMicros());
        return planChange(RedisKeys.toStringKey(arguments.get(1)), expiration, options);
    }

    static Plan planPersist(List<byte[]> arguments) {
        return planChange(RedisKeys.toStringKey(arguments.get(1)), Expiration.NEVER, Set.of("XX"));
    }

    static void runExpire(ExpiryForm form, Execution execution, List<byte[]> arguments) {
        execution.queryTime(
                form.isAbsolute(), time -> runChange(execution, arguments, planExpire(form, arguments, time)));
    }

    static void runGetex(Execution execution, List<byte[]> arguments) {
        execution.queryTime(
                true,
                time -> WritePlans.planGetex(arguments, time).runPlan(execution, List.of(), execution::finishWith));
    }

    static void runPersist(Execution execution, List<byte[]> arguments) {
        if (execution.hasLevel5()) {
            runChange(execution, arguments, planPersist(arguments));
        } else {
            // No key has an expiry.
            execution.checkRight(RedisKeys.toStringKey(arguments.get(1)), Right.WRITE);
            execution.finishWith(new RespValue.Numeric(0));
        }
    }

    /**
     * Runs {@code deletion}, which deletes fields of the hash of {@code key} and then runs its argument. At feature level 5,
     * a hash that has no field left loses its expiry before {@code continuation} runs. That needs a transaction, whose failure is
     * ignored. From level 6, the origin of the next put ends the expiry.
     */
    static void deleteFields(Execution execution, Key key, Consumer<Runnable> deletion, Runnable continuation) {
        if (!FieldReader.mustApplyHeader(execution, key) || execution.findBlock() != null) {
            deletion.accept(continuation);
            return;
        }
        var header = new AtomicReference<>(PartitionHeader.NONE);
        Consumer<Runnable> headerRead = onDone -> execution
                .getEngine()
                .getValue(
                        execution.getSession().copyState(),
                        PartitionHeader.createHeaderKey(key),
                        execution.handleWith(
                                row -> {
                                    header.set(PartitionHeader.decodeHeader(row.version(), row.value()));
                                    onDone.run();
                                },
                                _ -> onDone.run()));
        execution.runInParallel(
                List.of(deletion, headerRead),
                2,
                Consumer::accept,
                () -> removeExpiryIfEmpty(execution, key, Objects.requireNonNull(header.get()), continuation));
    }

    private static void removeExpiryIfEmpty(
            Execution execution, Key key, PartitionHeader header, Runnable continuation) {
        if (!header.hasExpiry()) {
            continuation.run();
            return;
        }
        ClientEngine engine = execution.getEngine();
        Consumer<ScanPage> onPage = page -> {
            if (page.items().stream()
                    .anyMatch(item -> PartitionHeader.isFieldKey(item.key())
                            && !header.clearsItem(item.key(), Objects.requireNonNull(item.version())))) {
                continuation.run();
            } else {
                engine.runTransaction(
                        execution.getSession(),
                        Transaction.of(new Step.DescribePartition(key)),
                        execution.handleWith(
                                _ -> {
                                    execution
                                            .getPresence()
                                            .recordOwnTransaction(execution
                                                    .getSession()
                                                    .getContext()
                                                    .getMaxPosition());
                                    continuation.run();
                                },
                                _ -> continuation.run()));
            }
        };
        engine.scanRange(
                execution.getSession().copyState(),
                new KeyRange(key.withSortKey(new byte[] {0}), null),
                1,
                execution.handleWith(onPage, _ -> continuation.run()));
    }

    private static Set<String> parseExpireOptions(List<byte[]> arguments) {
        var options = new TreeSet<String>();
        for (byte[] argument : arguments.subList(3, arguments.size())) {
            String name = Arguments.toName(argument);
            if (!Set.of("NX", "XX", "GT", "LT").contains(name)) {
                throw Fields.createMalformed(
                        "Unsupported option " + Arguments.toText(Arrays.copyOf(argument, name.length())));
            }
            options.add(name);
        }
        if (options.contains("NX") && options.size() > 1) {
            throw Fields.createMalformed("NX and XX, GT or LT options at the same time are not compatible");
        }
        if (options.contains("GT") && options.contains("LT")) {
            throw Fields.createMalformed("GT and LT options at the same time are not compatible");
        }
        return options;
    }

    private static Plan planChange(Key key, Expiration expiration, Set<String> options) {
        List<Condition> conditions = options.stream()
                .<Condition>map(option -> switch (option) {
                    case "NX" -> new Condition.PartitionExpiryCompares(key, Condition.Relation.EQUAL, Expiration.NEVER);
                    case "XX" -> new Condition.PartitionExpiryCompares(key, Condition.Relation.BELOW, Expiration.NEVER);
                    case "GT" -> new Condition.PartitionExpiryCompares(key, Condition.Relation.BELOW, expiration);
                    default -> new Condition.PartitionExpiryCompares(key, Condition.Relation.ABOVE, expiration);
                })
                .toList();
        return Plan.of(new Step.Try(conditions, new Step.ExpirePartition(key, expiration, true)), Plan::toPresence);
    }

    private static void runChange(Execution execution, List<byte[]> arguments, Plan plan) {
        var change = (Step.Try) plan.steps().getFirst();
        TransactionSender.sendTransaction(
                execution,
                Transaction.of(change),
                outcome -> execution.finishWith(Plan.toPresence(outcome.getLastResult())),
                failure -> {
                    if (failure.code() == ErrorCode.BATCH_TOO_LARGE) {
                        changeLargeHash(execution, arguments, change, 1);
                    } else {
                        execution.finishWithFailure(failure);
                    }
                });
    }

    /** No transaction can read all of the hash, so it reads one field that a scan has found. */
    private static void changeLargeHash(
            Execution execution, List<byte[]> arguments, Step.Try change, int attemptNumber) {
        if (attemptNumber > MAX_ATTEMPT_COUNT) {
            throw new InvalidInputException(
                    ErrorCode.SNAPSHOT_CONTENDED,
                    "the first field of the hash was deleted during each of " + MAX_ATTEMPT_COUNT + " attempts");
        }
        Expiration expiration = ((Step.ExpirePartition) change.step()).expiration();
        ScanCommands.readFirstItems(execution, arguments.subList(0, 2), items -> {
            if (items.isEmpty()) {
                execution.finishWith(new RespValue.Numeric(0));
                return;
            }
            var step = new Step.ExpirePartition(items.getFirst().key(), expiration, false);
            TransactionSender.sendTransaction(
                    execution,
                    Transaction.of(new Step.Try(change.conditions(), step)),
                    outcome -> {
                        StepResult result = outcome.getLastResult();
                        if (result.isDone() && result.number() == 0) {
                            changeLargeHash(execution, arguments, change, attemptNumber + 1);
                        } else {
                            execution.finishWith(Plan.toPresence(result));
                        }
                    },
                    execution::finishWithFailure);
        });
    }
}
