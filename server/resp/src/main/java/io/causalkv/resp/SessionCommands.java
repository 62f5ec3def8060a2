package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** SESSION EXPORT, COMPACT, IMPORT, RESET and TIME. */
final class SessionCommands {
    private static final long TOKEN_RETRY_MILLIS = 50;
    /** Within these 3 s the frontier covers a write, unless all of its copies are unreachable. */
    private static final int TOKEN_RETRY_COUNT = 60;

    private SessionCommands() {}

    static void runExport(Execution execution, List<byte[]> arguments) {
        execution.getServer().startSession(execution.getSession());
        execution
                .getEngine()
                .compactSession(
                        execution.getSession(),
                        execution.replyWith(
                                compacted -> execution.getServer().encodeToken(execution.getPrincipal(), compacted)));
    }

    static void runCompact(Execution execution, List<byte[]> arguments) {
        execution.getEngine().compactForCookie(execution.getSession(), execution.replyWith(_ -> RespValue.Status.OK));
    }

    static void runImport(Execution execution, ConnectionSession session, byte[] token) {
        decodeToken(execution, token, imported -> {
            session.importState(imported);
            execution.finishWith(RespValue.Status.OK);
        });
    }

    /** Passes the token's session to {@code step}: within the call, unless the frontier must first cover it or its time needs a check. */
    static void decodeToken(Execution execution, byte[] token, Consumer<SessionState> step) {
        decodeToken(execution, token, step, TOKEN_RETRY_COUNT);
    }

    private static void decodeToken(Execution execution, byte[] token, Consumer<SessionState> step, int retryCount) {
        execution.getServer().decodeToken(execution.getPrincipal(), token, execution.handleWith(step, failure -> {
            if (failure.code() == ErrorCode.REPLICA_BEHIND && retryCount > 0) {
                execution.scheduleStep(() -> decodeToken(execution, token, step, retryCount - 1), TOKEN_RETRY_MILLIS);
            } else {
                execution.finishWith(RespErrors.createError(failure));
            }
        }));
    }

    /** Replies only while the node's site can serve requests, so that a client can use it as a probe. */
    static void runTime(Execution execution) {
        confirmTime(execution, timeMicros -> execution.finishWith(new RespValue.Numeric(timeMicros)));
    }

    /** Runs {@code step} with the cluster time, once an available node of the site has reported it. */
    static void confirmTime(Execution execution, LongConsumer step) {
        execution.getEngine().checkHealth(execution.handleWith(health -> {
            if (!health.ready()) {
                throw new InvalidInputException(ErrorCode.ISOLATED, health.detail());
            }
            step.accept(execution.getEngine().getClusterTimeMicros());
        }));
    }

    static RespValue runReset(ClientState client, List<byte[]> arguments) {
        client.getSession().resetSession();
        return RespValue.Status.OK;
    }
}
