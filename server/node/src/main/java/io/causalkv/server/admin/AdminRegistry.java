package io.causalkv.server.admin;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.security.Principal;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The administrative commands of a node, by name. A command that fails does not stop the node. */
public final class AdminRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdminRegistry.class);
    private static final int MAX_RUNNING_COMMANDS = 256;
    /** A lone command always fits. */
    private static final int MAX_RUNNING_PAYLOAD_BYTES = Limits.MAX_FRAME_BYTES;

    private static final int MAX_RESULT_BYTES = Limits.MAX_FRAME_BYTES - 64;

    private final Map<String, AdminCommand> commands = new ConcurrentSkipListMap<>();
    private final Map<String, BiFunction<Principal, byte[], byte[]>> userCommands = new ConcurrentHashMap<>();
    private final Executor loop;
    private int runningCount;
    private long runningPayloadBytes;

    public AdminRegistry(Executor loop) {
        this.loop = loop;
    }

    /** Thread-safe. */
    public void registerCommand(String name, AdminCommand command) {
        if (commands.putIfAbsent(name, command) != null) {
            throw new IllegalArgumentException("admin command name=%s is already registered".formatted(name));
        }
    }

    /** Registers a command that is as cheap as a read, for any user with a right on some keyspace. Thread-safe. */
    void registerUserCommand(String name, BiFunction<Principal, byte[], byte[]> command) {
        userCommands.put(name, command);
    }

    /** Runs a command for the node itself, with no check of access rights. Call it on the loop. */
    public CompletableFuture<byte[]> runLocalCommand(String name, byte[] payload) {
        AdminCommand command = commands.get(name);
        if (command == null) {
            throw new IllegalArgumentException("admin command name=%s is not registered".formatted(name));
        }
        return command.execute(payload);
    }

    /** Runs a command. Call it on the loop, where {@code onReply} runs too, possibly within the call. */
    public void handleRequest(Request.Admin request, Principal principal, Consumer<Reply> onReply) {
        BiFunction<Principal, byte[], byte[]> userCommand = userCommands.get(request.command());
        if (userCommand != null) {
            onReply.accept(runUserCommand(userCommand, request, principal));
            return;
        }
        runningCount++;
        CompletableFuture<byte[]> outcome = startCommand(request, principal);
        int chargedBytes = outcome.isDone() ? 0 : request.payload().length;
        runningPayloadBytes += chargedBytes;
        var _ = outcome.handle((result, error) ->
                        error == null ? createResult(request, result) : createFailure(request, error))
                .thenAcceptAsync(
                        reply -> {
                            runningCount--;
                            runningPayloadBytes -= chargedBytes;
                            onReply.accept(reply);
                        },
                        loop);
    }

    private static Reply runUserCommand(
            BiFunction<Principal, byte[], byte[]> command, Request.Admin request, Principal principal) {
        try {
            principal.checkAnyRight();
            return createResult(request, command.apply(principal, request.payload()));
        } catch (RuntimeException e) {
            return createFailure(request, e);
        }
    }

    private CompletableFuture<byte[]> startCommand(Request.Admin request, Principal principal) {
        try {
            AdminCommand command = commands.get(request.command());
            if (command == null) {
                principal.checkClusterAdmin();
                throw Fields.createMalformed("unknown admin command; this node has " + commands.keySet());
            }
            command.checkAccess(principal, request.payload());
            if (runningCount > MAX_RUNNING_COMMANDS) {
                throw new InvalidInputException(
                        ErrorCode.OVERLOADED, MAX_RUNNING_COMMANDS + " admin commands are already running");
            }
            if (runningPayloadBytes + request.payload().length > MAX_RUNNING_PAYLOAD_BYTES) {
                throw new InvalidInputException(
                        ErrorCode.OVERLOADED,
                        "running admin commands already hold " + runningPayloadBytes + " bytes of payload");
            }
            return command.executeFor(principal, request.payload());
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Reply createResult(Request.Admin request, byte[] result) {
        if (result.length > MAX_RESULT_BYTES) {
            return new Reply.Failure(
                    request.id(),
                    ErrorCode.FRAME_TOO_LARGE,
                    String.format(
                            Locale.ROOT, "the result has %d bytes; the limit is %d", result.length, MAX_RESULT_BYTES));
        }
        return new Reply.AdminResult(request.id(), result);
    }

    private static Reply createFailure(Request.Admin request, Throwable error) {
        Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof InvalidInputException invalid) {
            return new Reply.Failure(request.id(), invalid.getCode(), String.valueOf(invalid.getMessage()));
        }
        LOGGER.warn("event=admin_command_failed command={}", request.command(), cause);
        return new Reply.Failure(request.id(), ErrorCode.INVALID_REQUEST, "the command failed: " + cause);
    }
}
