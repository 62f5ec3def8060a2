package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.server.security.Principal;
import io.causalkv.server.security.Right;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** One command that is running in a session. It ends with exactly one reply. */
final class Execution {
    private final RespServer server;
    private final Principal principal;
    private final SessionState session;
    private final ReplyQueue.Slot slot;
    private final Consumer<RespValue> onReply;
    private boolean finished;

    /** {@code slot} is charged for the command's memory. */
    Execution(
            RespServer server,
            Principal principal,
            SessionState session,
            ReplyQueue.Slot slot,
            Consumer<RespValue> onReply) {
        this.server = server;
        this.principal = principal;
        this.session = session;
        this.slot = slot;
        this.onReply = onReply;
    }

    RespServer getServer() {
        return server;
    }

    ClientEngine getEngine() {
        return server.getEngine();
    }

    Principal getPrincipal() {
        return principal;
    }

    SessionState getSession() {
        return session;
    }

    void checkRight(Key key, Right right) {
        principal.checkRight(key, right);
    }

    /** Charges memory to the command until its reply is sent, or throws if there is none. */
    void reserveMemory(long byteCount) {
        slot.reserveMemory(byteCount);
    }

    /** Runs a part of the command. An exception ends the command with an error. */
    void runStep(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            finishWith(RespErrors.createError(e));
        }
    }

    void finishWith(RespValue reply) {
        if (!finished) {
            finished = true;
            onReply.accept(reply);
        }
    }

    /** Returns a callback that ends the command. */
    <T> Callback<T> replyWith(Function<T, RespValue> replyBuilder) {
        return Callback.of(result -> runStep(() -> finishWith(replyBuilder.apply(result))), this::finishWithFailure);
    }

    /** Returns a callback that runs the next step of the command as a task, so steps never nest. */
    <T> Callback<T> continueWith(Consumer<T> step) {
        return Callback.of(
                result -> server.submitTask(() -> runStep(() -> step.accept(result))), this::finishWithFailure);
    }

    /** Reads {@code keys} from one snapshot, and ends the command. */
    void readKeys(List<Key> keys, Function<List<ReadResult>, RespValue> replyBuilder) {
        for (Key key : keys) {
            checkRight(key, Right.READ);
        }
        Function<List<ReadResult>, RespValue> chargingBuilder = results -> {
            reserveMemory(ReadCommands.countValueBytes(results));
            return replyBuilder.apply(results);
        };
        if (keys.size() == 1) {
            getEngine().getValue(session, keys.getFirst(), replyWith(result -> chargingBuilder.apply(List.of(result))));
        } else {
            getEngine().getValues(session, keys, replyWith(chargingBuilder));
        }
    }

    private void finishWithFailure(Failure failure) {
        finishWith(RespErrors.createError(failure));
    }
}
