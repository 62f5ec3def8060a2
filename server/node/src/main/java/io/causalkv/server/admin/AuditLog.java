package io.causalkv.server.admin;

import io.causalkv.server.security.Principal;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs which user has asked for an administrative action. The line precedes the action, which may still fail. */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

    private AuditLog() {}

    /** {@code action} is a name, followed by any fields. It must contain no text of the request. */
    public static void logAction(Principal principal, String action) {
        LOGGER.info("event=audit user={} action={}", principal.getName(), action);
    }

    /** Returns a command for administrators of all keyspaces that logs {@code action}, and then runs {@code command}. */
    public static AdminCommand auditCommand(String action, AdminCommand command) {
        return createCommand((principal, payload) -> {
            logAction(principal, action);
            return command.execute(payload);
        });
    }

    /** Returns a command for administrators of all keyspaces whose {@code handler} logs its own actions. */
    public static AdminCommand createCommand(BiFunction<Principal, byte[], CompletableFuture<byte[]>> handler) {
        return new AdminCommand() {
            @Override
            public CompletableFuture<byte[]> execute(byte[] payload) {
                return executeFor(Principal.UNRESTRICTED, payload);
            }

            @Override
            public CompletableFuture<byte[]> executeFor(Principal principal, byte[] payload) {
                return handler.apply(principal, payload);
            }
        };
    }
}
