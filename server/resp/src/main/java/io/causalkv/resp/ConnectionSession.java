package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.Context;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The session in which a connection's commands run, one at a time. */
final class ConnectionSession {
    private enum Mode {
        /** The connection is part of the site's session. */
        SITE,
        /** A SESSION command has given the connection a session of its own. */
        PRIVATE,
        /** The client believes that the session has a causal past which it lacks, so no command runs. */
        IMPORT_FAILED
    }

    private final RespServer server;
    private Mode mode = Mode.SITE;

    /** In the mode SITE too, so that a pipelined command can start before the site has the previous one's result. */
    private SessionState state = new SessionState();

    ConnectionSession(RespServer server) {
        this.server = server;
    }

    int getMemoryBytes() {
        return state.getContext().getByteCount();
    }

    void resetSession() {
        mode = Mode.PRIVATE;
        state = new SessionState();
    }

    /** Leaves the site's session, and keeps what the connection has seen of it. */
    void makePrivate() {
        mode = Mode.PRIVATE;
        state = new SessionState(state.getContext(), state.getVersionFloor());
    }

    void importState(SessionState imported) {
        makePrivate();
        state.mergeState(imported);
    }

    void recordFailedImport() {
        mode = Mode.IMPORT_FAILED;
    }

    /**
     * Runs one command.
     *
     * @param body executes the command in the given state, and passes on its reply
     * @param onExecuted runs once the next command may start
     * @param onReply receives the reply once it may be sent
     */
    void runCommand(
            boolean writes,
            BiConsumer<SessionState, Consumer<RespValue>> body,
            Runnable onExecuted,
            Consumer<RespValue> onReply) {
        Consumer<RespValue> replyAtOnce = reply -> {
            onExecuted.run();
            onReply.accept(reply);
        };
        if (mode == Mode.PRIVATE) {
            body.accept(state, replyAtOnce);
            return;
        } else if (mode == Mode.IMPORT_FAILED) {
            replyAtOnce.accept(RespErrors.createError(
                    ErrorCode.TOKEN_INVALID,
                    "not run, because the last SESSION IMPORT failed; import a valid token or send SESSION RESET"));
            return;
        }
        Context sitePast = server.getSiteSession().findPast();
        if (sitePast == null) {
            server.getSiteSession().awaitLease(refusal -> {
                if (refusal == null) {
                    server.submitTask(() -> runCommand(writes, body, onExecuted, onReply));
                } else {
                    replyAtOnce.accept(RespErrors.createError(refusal.code(), refusal.message()));
                }
            });
            return;
        }
        long initialFloor = state.getVersionFloor();
        var commandState = SessionState.createStable(sitePast.uniteWith(state.getContext()), initialFloor);
        state = commandState;
        body.accept(commandState, reply -> {
            onExecuted.run();
            long raisedFloor = commandState.getVersionFloor() > initialFloor ? commandState.getVersionFloor() : 0;
            shareResult(commandState.getInherited(), raisedFloor, writes, reply, onReply);
        });
    }

    private void shareResult(
            Context inherited, long versionFloor, boolean writes, RespValue reply, Consumer<RespValue> onReply) {
        server.getSiteSession()
                .shareResult(
                        inherited,
                        versionFloor,
                        refusal -> onReply.accept(
                                refusal == null || reply instanceof RespValue.ErrorReply
                                        ? reply
                                        : RespErrors.createError(refusal.code(), refusal.message(), writes)));
    }
}
