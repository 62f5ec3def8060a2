package io.causalkv.server.admin;

import io.causalkv.server.security.Principal;
import java.util.concurrent.CompletableFuture;

/** An administrative command. */
@FunctionalInterface
public interface AdminCommand {
    /**
     * Starts the command. Called on the node's event loop, so it must not block; any thread may complete the result.
     * An {@link io.causalkv.core.InvalidInputException} reaches the caller with its code and message.
     */
    CompletableFuture<byte[]> execute(byte[] payload);

    /** Starts the command for a client. A command whose result depends on the rights of {@code principal} overrides this. */
    default CompletableFuture<byte[]> executeFor(Principal principal, byte[] payload) {
        return execute(payload);
    }

    /** Throws unless {@code principal} may run the command, which by default needs the admin right on all keyspaces. */
    default void checkAccess(Principal principal, byte[] payload) {
        principal.checkClusterAdmin();
    }
}
