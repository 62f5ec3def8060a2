package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.Context;
import io.causalkv.protocol.site.SiteSession;
import io.causalkv.protocol.site.SiteSession.Access;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The session in which a connection's commands run, one at a time. */
final class ConnectionSession {
    /** The limit on connections allows for the session of an exported token, so that an idle connection has no charge. */
    private static final int UNCHARGED_BYTES = 4 << 10;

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

    /** What the connection has seen. In the mode SITE it is the state of the last command. */
    private SessionState state = new SessionState();

    /**
     * The state of the last command in the site's session, while the site's past may lack a result of the connection. A
     * pipelined command starts from it. Otherwise it starts from that past alone, whose dots the site removes in time.
     */
    private Context unsharedPast = Context.EMPTY;

    private int unsharedCount;

    /** At or above the versions of the failed writes of the connection, and of the site's session. */
    private long siteVersionFloor;

    private boolean hasMoveFloor;

    /** When the connection first had a result in the site's session. It is refused what a later accepted loss may have undone. */
    private long siteStartMicros = SessionState.NOT_STARTED;

    /** See {@link SiteSession#findPast}. One report serves all commands that have been read. */
    private long inputReportNumber;

    ConnectionSession(RespServer server) {
        this.server = server;
    }

    /** Call after each read from the socket. */
    void recordInput() {
        inputReportNumber = server.getSiteSession().getNextReportNumber();
    }

    int getMemoryBytes() {
        return Math.max(state.getContext().getByteCount(), unsharedPast.getByteCount());
    }

    int getChargedBytes() {
        return Math.max(0, getMemoryBytes() - UNCHARGED_BYTES);
    }

    /** Returns to the site's session, behind the connection's earlier commands in it. */
    void joinSiteSession() {
        mode = Mode.SITE;
        state = new SessionState();
        siteStartMicros = SessionState.NOT_STARTED;
    }

    void resetSession() {
        mode = Mode.PRIVATE;
        state = new SessionState();
    }

    /** Leaves the site's session, and keeps what the connection has seen of it. */
    void makePrivate() {
        mode = Mode.PRIVATE;
        state = copyState();
    }

    /** Throws if the session would outgrow the memory that the node has for sessions. */
    void importState(SessionState imported) {
        var merged = copyState();
        merged.mergeState(imported);
        int addedBytes = merged.getContext().getByteCount() - UNCHARGED_BYTES - getChargedBytes();
        if (addedBytes > 0 && !server.canAddSessionBytes(addedBytes)) {
            throw new InvalidInputException(ErrorCode.OVERLOADED, "the node has no memory for a larger session");
        }
        mode = Mode.PRIVATE;
        state = merged;
    }

    private SessionState copyState() {
        server.startSession(state);
        return state.copyState();
    }

    void recordFailedImport() {
        mode = Mode.IMPORT_FAILED;
    }

    /**
     * Runs one command.
     *
     * @param slot that of the command
     * @param body executes the command in the given state, and passes on its reply
     * @param onExecuted runs once the next command may start
     * @param onReply receives the reply once it may be sent
     */
    void runCommand(
            ReplyQueue.Slot slot,
            boolean writes,
            Access access,
            BiConsumer<SessionState, Consumer<RespValue>> body,
            Runnable onExecuted,
            Consumer<RespValue> onReply) {
        Consumer<RespValue> replyAtOnce = reply -> {
            onExecuted.run();
            onReply.accept(reply);
        };
        switch (mode) {
            case PRIVATE -> body.accept(state, replyAtOnce);
            case IMPORT_FAILED ->
                replyAtOnce.accept(RespErrors.createError(
                        ErrorCode.TOKEN_INVALID,
                        "not run, because the last SESSION IMPORT failed; import a valid token or send SESSION RESET"));
            case SITE -> runInSiteSession(slot, inputReportNumber, writes, access, body, onExecuted, onReply);
        }
    }

    private void runInSiteSession(
            ReplyQueue.Slot slot,
            long minReportNumber,
            boolean writes,
            Access access,
            BiConsumer<SessionState, Consumer<RespValue>> body,
            Runnable onExecuted,
            Consumer<RespValue> onReply) {
        SiteSession site = server.getSiteSession();
        Context siteContext = site.findPast(access, minReportNumber);
        if (siteContext == null) {
            site.awaitPast(access, minReportNumber, refusal -> {
                if (refusal == null) {
                    server.submitStep(
                            slot,
                            () -> runInSiteSession(slot, minReportNumber, writes, access, body, onExecuted, onReply));
                } else {
                    onExecuted.run();
                    onReply.accept(RespErrors.createError(refusal.code(), refusal.message()));
                }
            });
            return;
        }
        Context knownPast = access == Access.READ ? site.findPastWithoutBound(minReportNumber) : null;
        Context retainedPast = knownPast == null ? null : knownPast.uniteWith(unsharedPast);
        if (!hasMoveFloor) {
            hasMoveFloor = true;
            siteVersionFloor = Math.max(siteVersionFloor, site.computeMoveFloor());
        }
        siteVersionFloor = Math.max(siteVersionFloor, site.getVersionFloor());
        var commandState = SessionState.createStable(siteContext.uniteWith(unsharedPast), siteVersionFloor);
        commandState.lowerStartTime(siteStartMicros);
        state = commandState;
        body.accept(commandState, reply -> {
            siteStartMicros = commandState.getStartMicros();
            long raisedFloor = commandState.getVersionFloor() > siteVersionFloor ? commandState.getVersionFloor() : 0;
            siteVersionFloor = Math.max(siteVersionFloor, raisedFloor);
            if (retainedPast != null) {
                // The bound of a lease for reads must not reach a pipelined write or a private session.
                state = new SessionState(
                        retainedPast.uniteWith(commandState.getInherited()), siteVersionFloor, siteStartMicros);
            }
            unsharedPast = state.getContext();
            unsharedCount++;
            onExecuted.run();
            shareResult(
                    commandState.getInherited(),
                    raisedFloor,
                    writes,
                    retainedPast == null ? reply : replaceLossError(reply),
                    onReply);
        });
    }

    /** A bound has positions that no session has had, which a replica cannot tell from the evidence of a lost write. */
    private static RespValue replaceLossError(RespValue reply) {
        return reply instanceof RespValue.ErrorReply error && error.code() == ErrorCode.DATA_LOST
                ? RespErrors.createError(
                        ErrorCode.RECOVERING,
                        "the site's session has not recovered its past, so this may not apply to it: " + error.text())
                : reply;
    }

    private void shareResult(
            Context inherited, long versionFloor, boolean writes, RespValue reply, Consumer<RespValue> onReply) {
        server.getSiteSession().shareResult(inherited, versionFloor, refusal -> {
            if (--unsharedCount == 0) {
                unsharedPast = Context.EMPTY;
            }
            if (refusal != null && writes) {
                siteVersionFloor = Math.max(siteVersionFloor, inherited.getMaxPosition());
            }
            onReply.accept(
                    refusal == null
                                    || (reply instanceof RespValue.ErrorReply
                                            && !reply.equals(RespErrors.COUNT_READ_FAILED))
                            ? reply
                            : RespErrors.createError(refusal.code(), refusal.message(), writes));
        });
    }
}
