package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@code SESSION RUN token count argument... [count argument...]...}. The reply is the new token and an array of
 * the commands' replies, which ends with the first error.
 */
final class SessionRun {
    private static final int TOKEN_INDEX = 2;

    /** The commands outside any session that neither read nor change the state of the connection. */
    private static final Set<String> STATELESS_NAMES = Set.of("PING", "ECHO", "TIME", "INFO");

    private final ClientState client;
    private final Principal principal;
    private final byte[] token;
    private final SessionState session = new SessionState();
    private final List<Call> calls;
    private final List<RespValue> replies = new ArrayList<>();
    private @Nullable MultiBlock block;
    private int startedCount;
    private boolean advancing;

    private SessionRun(ClientState client, byte[] token, List<Call> calls) {
        this.client = client;
        this.token = token;
        this.calls = calls;
        principal = client.getPrincipal();
    }

    /** Throws, before anything runs, if a count is invalid or a transaction has no end. */
    static SessionRun parseCall(ClientState client, List<byte[]> arguments) {
        var calls = new ArrayList<Call>();
        int countIndex = TOKEN_INDEX + 1;
        while (countIndex < arguments.size()) {
            long count = Arguments.parseInteger(
                    arguments.get(countIndex), "expected SESSION RUN token count argument... [count argument...]...");
            int remainingCount = arguments.size() - countIndex - 1;
            if (count < 1 || count > remainingCount) {
                throw Fields.createMalformed("count=" + count + " of command " + (calls.size() + 1)
                        + " of SESSION RUN is outside [1, " + remainingCount + "], the arguments that follow it");
            }
            int endIndex = countIndex + 1 + (int) count;
            calls.add(CommandTable.createCall(arguments.subList(countIndex + 1, endIndex)));
            countIndex = endIndex;
        }
        List<String> names = calls.stream().map(Call::name).toList();
        if (names.lastIndexOf("MULTI") > Math.max(names.lastIndexOf("EXEC"), names.lastIndexOf("DISCARD"))) {
            throw Fields.createMalformed("MULTI inside SESSION RUN needs an EXEC or DISCARD in the same SESSION RUN");
        }
        return new SessionRun(client, arguments.get(TOKEN_INDEX), calls);
    }

    /** Returns the maximum of its commands, which run one at a time. */
    long countCopiedKeyBytes() {
        return calls.stream().mapToLong(Call::countCopiedKeyBytes).max().orElse(0);
    }

    void startCommands(ReplyQueue.Slot slot) {
        var run = new Execution(client, principal, session, slot, slot::completeSlot);
        Consumer<SessionState> onDecoded = imported -> {
            run.reserveMemory(imported.getContext().getByteCount());
            session.mergeState(imported);
            advanceRun(run, slot);
        };
        run.runStep(
                token.length == 0
                        ? () -> advanceRun(run, slot)
                        : () -> SessionCommands.decodeToken(run, token, onDecoded));
    }

    /** Starts commands until one has to wait. A command that ends within its call continues the loop, not the stack. */
    private void advanceRun(Execution run, ReplyQueue.Slot slot) {
        if (advancing) {
            return;
        }
        advancing = true;
        slot.declarePairReply();
        while (replies.size() == startedCount && startedCount < calls.size() && !hasFailed()) {
            Call call = calls.get(startedCount++);
            var execution = new Execution(client, principal, session, slot, reply -> {
                replies.add(reply);
                run.runStep(() -> advanceRun(run, slot));
            });
            execution.inheritInputTime(run);
            execution.runStep(() -> startCall(call, execution));
        }
        advancing = false;
        if (replies.size() == startedCount) {
            // The token is the only record of the commands that have run, so it is returned even if it stays too long.
            run.getEngine()
                    .compactSession(
                            session,
                            run.handleWith(compacted -> finishRun(run, compacted), _ -> finishRun(run, session)));
        }
    }

    private void finishRun(Execution run, SessionState finalState) {
        RespValue token = client.getServer().encodeToken(principal, finalState);
        run.finishWith(RespValue.ofArray(List.of(token, RespValue.ofArray(replies))));
    }

    private boolean hasFailed() {
        return !replies.isEmpty() && replies.getLast() instanceof RespValue.ErrorReply;
    }

    private void startCall(Call call, Execution execution) {
        if (block != null && !MultiBlock.isControlCall(call)) {
            execution.finishWith(block.queueCall(call));
            return;
        }
        switch (call.command() instanceof Command.Refused ? "" : call.name()) {
            case "MULTI" -> {
                block = MultiBlock.beginBlock(block);
                execution.finishWith(RespValue.Status.OK);
            }
            case "EXEC", "DISCARD" -> {
                MultiBlock ended = MultiBlock.requireOpen(block, call.name());
                block = null;
                ended.setWatch(client.removeWatch());
                if (call.command() instanceof Command.Exec) {
                    execution.reserveMemory(ended.getMemoryBytes());
                    ended.runCommands(execution);
                } else {
                    execution.finishWith(RespValue.Status.OK);
                }
            }
            case "WATCH" -> {
                Watch.beginWatch(client, block, call.arguments());
                startCommand(call, execution);
            }
            case "UNWATCH" -> execution.finishWith(ConnectionCommands.runUnwatch(client, call.arguments()));
            default -> startCommand(call, execution);
        }
    }

    private void startCommand(Call call, Execution execution) {
        switch (call.command()) {
            case Command.Refused refused -> execution.finishWith(refused.error());
            case Command.InSession command
            when !call.name().equals("SESSION|EXPORT") -> command.startCommand(execution, call.arguments());
            case Command.Local local
            when STATELESS_NAMES.contains(call.name()) -> {
                RespValue reply = local.handler().apply(client, call.arguments());
                execution.reserveMemory(reply.getByteCount());
                execution.finishWith(reply);
            }
            default ->
                throw Fields.createMalformed(call.name().replace('|', ' ') + " is not allowed inside SESSION RUN");
        }
    }
}
