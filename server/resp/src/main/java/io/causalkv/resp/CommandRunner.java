package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.site.SiteSession.Access;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Starts the commands of one connection, in order. A command in the connection's session depends on the one before it,
 * and so delays all later ones until it has executed. SESSION RUN delays none.
 */
final class CommandRunner {
    /** An estimate of the heap for a running command: its operation, its request and their callbacks. */
    private static final int COMMAND_OVERHEAD_BYTES = 768;

    /** The same for each argument after the name, since any of them may become an operation with a key and an outcome. */
    private static final int OPERATION_OVERHEAD_BYTES = 256;

    static final int MAX_UNCHARGED_REPLY_BYTES = 1 << 10;

    /** The queries whose result depends on their whole context, which therefore must not be a bound of the site's past. */
    private static final Set<String> EXACT_PAST_QUERIES =
            Set.of("SESSION|EXPORT", "SESSION|COMPACT", "WATCH", "SCAN", "KEYS", "FEED|CURSORS", "FEED|READ");

    private final ClientState client;
    private final CommandInput input;
    private final ReplyQueue replies;
    private final ReadGrouper readGrouper;
    private final Runnable idleListener;
    private boolean busy;

    /** {@code idleListener} runs whenever {@link #isBusy} becomes false. */
    CommandRunner(ClientState client, CommandInput input, ReplyQueue replies, Runnable idleListener) {
        this.client = client;
        this.input = input;
        this.replies = replies;
        this.idleListener = idleListener;
        readGrouper = new ReadGrouper(client::getPrincipal, input);
    }

    boolean isBusy() {
        return busy;
    }

    /** Returns the memory that {@code call} needs in order to start. */
    static long estimateMemory(Call call) {
        return COMMAND_OVERHEAD_BYTES
                + call.getByteCount()
                + call.countCopiedKeyBytes()
                + (long) OPERATION_OVERHEAD_BYTES * Math.max(0, call.arguments().size() - 1);
    }

    void startNextCall() {
        ReplyQueue.Slot slot = replies.addSlot(client.getProtocolVersion());
        Call call = input.removeCall();
        slot.setReplyListener(client.getServer().getStatistics().startCalls(List.of(call)));
        try {
            prepareConnection(call);
            MultiBlock block = client.findBlock();
            if (block != null && !MultiBlock.isControlCall(call)) {
                slot.reserveMemory(estimateMemory(call));
                slot.completeSlot(block.queueCall(call));
            } else {
                startCall(call, slot);
            }
        } catch (RuntimeException e) {
            busy = false;
            if (!MultiBlock.isControlCall(call)) {
                abortBlock();
            }
            slot.completeSlot(RespErrors.createError(e, false));
        }
        if (client.isQuitting()) {
            input.discardInput();
        }
    }

    private void abortBlock() {
        MultiBlock block = client.findBlock();
        if (block != null) {
            block.abortBlock();
        }
    }

    private void startCall(Call call, ReplyQueue.Slot slot) {
        switch (call.command()) {
            case Command.Exec _ -> {
                MultiBlock block = client.endBlock("EXEC");
                slot.reserveMemory(block.getMemoryBytes());
                runInSession(
                        true,
                        Access.WRITE,
                        slot,
                        block::runCommands,
                        UnaryOperator.identity(),
                        UnaryOperator.identity());
            }
            case Command.Refused refused -> slot.completeSlot(refused.error());
            case Command.Local local -> {
                RespValue reply = local.handler().apply(client, call.arguments());
                slot.setProtocolVersion(client.getProtocolVersion());
                // Only a command without an effect has a larger reply, which may therefore be refused.
                slot.reserveMemory(Math.max(0, reply.getByteCount() - MAX_UNCHARGED_REPLY_BYTES));
                slot.completeSlot(reply);
            }
            case Command.Import _ -> startImport(call, slot);
            case Command.Time _ -> {
                slot.reserveMemory(estimateMemory(call));
                var execution =
                        new Execution(client, client.getPrincipal(), new SessionState(), slot, slot::completeSlot);
                execution.runStep(() -> SessionCommands.runTime(execution));
            }
            case Command.Run _ -> {
                var run = SessionRun.parseCall(client, call.arguments());
                slot.reserveMemory(estimateMemory(call) + run.countCopiedKeyBytes());
                run.startCommands(slot);
            }
            case Command.InSession command -> {
                if (call.name().equals("WATCH")) {
                    Watch.beginWatch(client, client.findBlock(), call.arguments());
                }
                slot.reserveMemory(estimateMemory(call));
                startInSession(call, command, slot);
            }
        }
    }

    /** Applies the effects that a command has even if it fails, and checks the authentication. */
    private void prepareConnection(Call call) {
        switch (call.name()) {
            case "SESSION|IMPORT" -> client.getSession().recordFailedImport(); // Undone by its success.
            case "MULTI" -> {
                // The writes that a pipeline has behind a refused MULTI must not run one by one.
                if (call.command() instanceof Command.Refused
                        && client.isAuthenticated()
                        && client.findBlock() == null) {
                    client.beginBlock();
                    abortBlock();
                }
            }
            case "POST", "HOST:" -> {
                // A web page can make a browser send HTTP to this port, with commands in the body.
                client.beginQuitting();
                throw Fields.createMalformed("this port serves the Redis protocol, not HTTP");
            }
            default -> {}
        }
        if (call.needsAuthentication()) {
            if (!client.isAuthenticated()) {
                throw new InvalidInputException(ErrorCode.UNAUTHENTICATED, RespErrors.AUTHENTICATION_REQUIRED);
            }
            client.getPrincipal().checkNotRevoked();
            client.getServer().getScheduler().countUser(client.getPrincipal());
        }
    }

    private void startImport(Call call, ReplyQueue.Slot slot) {
        slot.reserveMemory(estimateMemory(call));
        busy = true;
        var execution = new Execution(client, client.getPrincipal(), new SessionState(), slot, reply -> {
            busy = false;
            idleListener.run();
            slot.completeSlot(reply);
        });
        execution.runStep(() -> SessionCommands.runImport(
                execution, client.getSession(), call.arguments().get(2)));
    }

    private void startInSession(Call call, Command.InSession command, ReplyQueue.Slot slot) {
        ReadGrouper.Group group = command instanceof Command.Read ? readGrouper.collectGroup(call, slot) : null;
        if (group != null) {
            slot.setReplyListener(client.getServer().getStatistics().startCalls(group.listCalls()));
            for (int index = 1; index < group.getCallCount(); index++) {
                client.getServer().getScheduler().countUser(client.getPrincipal());
            }
            runInSession(false, Access.READ, slot, group::startRead, group::splitIfFailed, group::repeatError);
        } else {
            boolean writes = command instanceof Command.Write;
            boolean exports = call.name().equals("SESSION|EXPORT");
            runInSession(
                    writes,
                    writes || EXACT_PAST_QUERIES.contains(call.name()) ? Access.WRITE : Access.READ,
                    slot,
                    execution -> command.startCommand(execution, call.arguments()),
                    exports ? this::leaveSiteSession : UnaryOperator.identity(),
                    UnaryOperator.identity());
        }
        if (command instanceof Command.Read) {
            readGrouper.recordRead(busy);
        }
    }

    private RespValue leaveSiteSession(RespValue token) {
        client.getSession().makePrivate();
        return token;
    }

    /**
     * Runs {@code body} in the connection's session.
     *
     * @param resultMapper sees the result of {@code body} before the next command starts
     * @param replyMapper sees the final reply, which may be a refusal by the session
     */
    private void runInSession(
            boolean writes,
            Access access,
            ReplyQueue.Slot slot,
            Consumer<Execution> body,
            UnaryOperator<RespValue> resultMapper,
            UnaryOperator<RespValue> replyMapper) {
        busy = true;
        ConnectionSession session = client.getSession();
        session.runCommand(
                slot,
                writes,
                access,
                (state, onResult) -> {
                    var execution = new Execution(
                            client,
                            client.getPrincipal(),
                            state,
                            slot,
                            result -> onResult.accept(resultMapper.apply(result)));
                    execution.runStep(() -> body.accept(execution));
                },
                () -> {
                    // A reply that waits for the site's session retains the context of its command.
                    slot.chargeMemory(session.getMemoryBytes());
                    busy = false;
                    idleListener.run();
                },
                reply -> slot.completeSlot(replyMapper.apply(reply)));
    }
}
