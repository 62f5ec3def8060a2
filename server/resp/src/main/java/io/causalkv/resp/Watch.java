package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Fields;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What WATCH has recorded for the next EXEC of a connection, inside or outside SESSION RUN. */
final class Watch {
    private static final String ONE_KEY = "a transaction can watch and use only one key";

    /** Null after a WATCH of several keys or of an invalid one. */
    private @Nullable Key key;

    /** Null until a WATCH has succeeded. */
    private @Nullable Long digest;

    private Context past = Context.EMPTY;

    /** Records a WATCH before it runs, so that no EXEC succeeds without it. It throws unless all name the same key. */
    static void beginWatch(ClientState client, @Nullable MultiBlock openBlock, List<byte[]> arguments) {
        if (openBlock != null) {
            throw Fields.createMalformed("WATCH inside MULTI is not allowed");
        }
        Watch previous = client.removeWatch();
        var watch = new Watch();
        client.setWatch(watch);
        List<Key> keys =
                ReadCommands.listStringKeys(arguments).stream().distinct().toList();
        boolean isEstablished = previous != null && previous.digest != null;
        if (keys.size() > 1 || (isEstablished && !keys.getFirst().equals(Objects.requireNonNull(previous).key))) {
            throw Fields.createMalformed(ONE_KEY + "; use the fields of one hash");
        }
        watch.key = keys.getFirst();
        if (previous != null && (isEstablished || previous.key == null)) {
            client.setWatch(previous);
        }
    }

    static void runWatch(Execution execution, List<byte[]> arguments) {
        Watch watch = execution.findWatch();
        TransactionSender.sendTransaction(
                execution,
                Transaction.of(new Step.DigestPartition(RedisKeys.toStringKey(arguments.get(1)))),
                outcome -> {
                    if (watch != null && watch.digest == null) {
                        watch.digest = outcome.getLastResult().number();
                        watch.past = execution.getSession().getContext();
                    }
                    execution.finishWith(RespValue.Status.OK);
                },
                execution::finishWithFailure);
    }

    /** Makes {@code session} read nothing older than the watched state, even if WATCH ran in another session. */
    void addPastTo(SessionState session) {
        session.mergeState(new SessionState(past, 0));
    }

    /**
     * Returns the conditions of an EXEC whose commands have {@code usedKey}, or null if it must not run because its WATCH
     * failed. A pool may reuse a connection after that failure without UNWATCH, so it does not affect other keys.
     */
    @Nullable
    List<Condition> listConditions(@Nullable Key usedKey) {
        boolean usesOtherKey = usedKey != null && !usedKey.equals(key);
        if (key == null || (usesOtherKey && digest != null)) {
            throw Fields.createMalformed(ONE_KEY);
        }
        if (digest == null) {
            return usesOtherKey ? List.of() : null;
        }
        return List.of(new Condition.PartitionUnchanged(key, digest));
    }
}
