package io.causalkv.resp;

import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.StepResult;
import io.causalkv.core.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A command as steps of a transaction, and the function from their results to its reply. */
record Plan(List<Step> steps, Function<List<StepResult>, RespValue> replyBuilder) {
    /** Throws {@link io.causalkv.core.InvalidInputException} for invalid arguments. */
    interface Factory {
        Plan createPlan(List<byte[]> arguments, ClusterTime time);
    }

    static Plan of(Step step, Function<StepResult, RespValue> replyBuilder) {
        return new Plan(List.of(step), results -> replyBuilder.apply(results.getFirst()));
    }

    /** Returns the plan that runs {@code plans} in order, and replies with the array of their replies. */
    static Plan concatenatePlans(List<Plan> plans) {
        return new Plan(plans.stream().flatMap(plan -> plan.steps.stream()).toList(), results -> {
            var replies = new ArrayList<RespValue>();
            int startIndex = 0;
            for (Plan plan : plans) {
                replies.add(plan.replyBuilder.apply(results.subList(startIndex, startIndex + plan.steps.size())));
                startIndex += plan.steps.size();
            }
            return RespValue.ofArray(replies);
        });
    }

    static RespValue toValue(StepResult result) {
        WriteItem item = result.findItem();
        return new RespValue.Bulk(item == null ? null : item.value());
    }

    /** Replies 1 if the step ran and found an item. */
    static RespValue toPresence(StepResult result) {
        return new RespValue.Numeric(result.number() > 0 ? 1 : 0);
    }

    /** Reports the plan's reply, or a null array if one of {@code conditions} is false. A failure ends the command. */
    void runPlan(Execution execution, List<Condition> conditions, Consumer<RespValue> onReply) {
        if (steps.isEmpty() && conditions.isEmpty()) {
            onReply.accept(replyBuilder.apply(List.of()));
            return;
        }
        TransactionSender.sendTransaction(
                execution,
                new Transaction(conditions, steps),
                outcome -> {
                    RespValue reply = outcome.isApplied()
                            ? replyBuilder.apply(outcome.results())
                            : RespValue.Aggregate.NULL_ARRAY;
                    execution.reserveMemory(
                            Math.max(0, reply.getByteCount() - CommandRunner.MAX_UNCHARGED_REPLY_BYTES));
                    onReply.accept(reply);
                },
                execution::finishWithFailure);
    }
}
