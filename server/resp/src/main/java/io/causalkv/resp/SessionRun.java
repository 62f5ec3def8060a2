package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.node.ClusterClock;
import io.causalkv.server.security.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One {@value #SYNTAX}. The reply is the new token and an array of the commands' replies, which ends with the first error.
 *
 * <p>{@code SESSION PREPARE} has the same arguments from the token on, and writes nothing. Its reply is a time for {@code AT}, the
 * counts that the call would return, and a token that covers their reads. The last two may be null.
 */
final class SessionRun {
    private static final String SYNTAX =
            "SESSION RUN [AT time [REPEATED]] token[.token]... count argument... [count argument...]...";

    private static final int MAX_TOKEN_COUNT = 256;

    /** How long SESSION PREPARE reads for its counts. It then replies without them, so that the write has time left. */
    private static final long DRY_RUN_TIMEOUT_MILLIS = 2000;

    /** The commands outside any session that neither read nor change the state of the connection. */
    private static final Set<String> STATELESS_NAMES = Set.of("PING", "ECHO", "TIME", "INFO");

    private final ClientState client;
    private final Principal principal;
    private final List<byte[]> tokens;
    private final @Nullable CallTime callTime;
    private final SessionState session = new SessionState();
    private final List<Call> calls;
    private final List<RespValue> replies = new ArrayList<>();
    private @Nullable MultiBlock block;
    private int startedCount;
    private boolean advancing;

    private SessionRun(ClientState client, List<byte[]> tokens, @Nullable CallTime callTime, List<Call> calls) {
        this.client = client;
        this.tokens = tokens;
        this.callTime = callTime;
        this.calls = calls;
        principal = client.getPrincipal();
    }

    /** Throws, before anything runs, if a count is invalid or a transaction has no end. */
    static SessionRun parseCall(ClientState client, List<byte[]> arguments) {
        var calls = new ArrayList<Call>();
        boolean isDryRun = Arguments.toName(arguments.get(1)).equals("PREPARE");
        CallTime callTime =
                isDryRun ? new CallTime(0, null, false, CallTime.Attempt.DRY_RUN) : parseCallTime(arguments);
        int tokenIndex = callTime == null || isDryRun ? 2 : callTime.isRepeated() ? 5 : 4;
        int countIndex = tokenIndex + 1;
        if (countIndex >= arguments.size()) {
            throw Fields.createMalformed("expected " + SYNTAX);
        }
        while (countIndex < arguments.size()) {
            long count = Arguments.parseInteger(arguments.get(countIndex), "expected " + SYNTAX);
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
        // A later command would have the version of its first attempt, but depend on other results.
        boolean isOneBlock = names.lastIndexOf("MULTI") == 0
                && names.indexOf("EXEC") == names.size() - 1
                && !names.contains("DISCARD");
        if (callTime != null && (callTime.isRepeated() || isDryRun) && calls.size() > 1 && !isOneBlock) {
            throw Fields.createMalformed(
                    (isDryRun ? "PREPARE" : "REPEATED") + " allows only one command, or one MULTI with its EXEC");
        }
        return new SessionRun(client, splitTokens(arguments.get(tokenIndex)), callTime, calls);
    }

    /** No token is as short as the keywords. */
    private static @Nullable CallTime parseCallTime(List<byte[]> arguments) {
        if (!Arguments.toName(arguments.get(2)).equals("AT")) {
            return null;
        }
        boolean isRepeated = Arguments.toName(arguments.get(4)).equals("REPEATED");
        return CallTime.parseTime(arguments.get(3), isRepeated ? CallTime.Attempt.REPEATED : CallTime.Attempt.FIRST);
    }

    private static List<byte[]> splitTokens(byte[] text) {
        var tokens = new ArrayList<byte[]>(1);
        int startIndex = 0;
        for (int index = 0; index <= text.length && text.length > 0; index++) {
            if (index == text.length || text[index] == '.') {
                if (tokens.size() == MAX_TOKEN_COUNT) {
                    throw Fields.createMalformed("SESSION RUN merges at most " + MAX_TOKEN_COUNT + " tokens");
                }
                tokens.add(Arrays.copyOfRange(text, startIndex, index));
                startIndex = index + 1;
            }
        }
        return tokens;
    }

    /** Returns the maximum of its commands, which run one at a time. */
    long countCopiedKeyBytes() {
        return calls.stream().mapToLong(Call::countCopiedKeyBytes).max().orElse(0);
    }

    void startCommands(ReplyQueue.Slot slot) {
        var run = new Execution(client, principal, session, slot, slot::completeSlot);
        run.runStep(() -> importTokens(run, slot, 0));
    }

    private void importTokens(Execution run, ReplyQueue.Slot slot, int index) {
        if (index < tokens.size()) {
            SessionCommands.decodeToken(run, tokens.get(index), imported -> {
                run.reserveMemory(imported.getContext().getByteCount());
                session.mergeState(imported);
                if (index + 1 < tokens.size()) {
                    run.submitStep(() -> importTokens(run, slot, index + 1));
                } else {
                    importTokens(run, slot, index + 1);
                }
            });
            return;
        }
        CallTime time = callTime;
        // An EXEC would end the connection's WATCH, under which it is a transaction anyway.
        if (isDryRun() && (!Repetitions.hasCount(calls) || client.findWatch() != null)) {
            finishDryRun(run, session);
        } else if (time == null
                || time.isDryRun()
                || time.isInRange(run.getEngine().getClusterTimeMicros())) {
            advanceRun(run, slot);
        } else {
            // The engine's time may be old or unknown.
            SessionCommands.confirmTime(run, nowMicros -> {
                time.checkRange(nowMicros);
                advanceRun(run, slot);
            });
        }
    }

    /** Starts commands until one has to wait, or they amount to a large one. A command that ends within its call continues the loop, not the stack. */
    private void advanceRun(Execution run, ReplyQueue.Slot slot) {
        if (advancing) {
            return;
        }
        advancing = true;
        if (!isDryRun()) {
            slot.declarePairReply();
        }
        int argumentCount = 0;
        while (replies.size() == startedCount && startedCount < calls.size() && !hasFailed()) {
            // Inside a block, a later command of the connection could otherwise change the WATCH of its EXEC.
            if (argumentCount > Call.MAX_SMALL_ARGUMENT_COUNT && block == null) {
                advancing = false;
                run.submitStep(() -> advanceRun(run, slot));
                return;
            }
            Call call = calls.get(startedCount++);
            argumentCount += call.arguments().size();
            CallTime time = callTime == null ? null : callTime.advanceTime(startedCount - 1);
            boolean isLast = startedCount == calls.size();
            CallTime repeatedTime =
                    isLast && time != null && time.isRepeated() && Repetitions.mayWrite(calls) ? time : null;
            var execution = new Execution(client, principal, session, slot, reply -> {
                replies.add(repeatedTime == null ? reply : Repetitions.convertReply(calls, repeatedTime, reply));
                run.runStep(() -> advanceRun(run, slot));
            });
            execution.inheritInputTime(run);
            execution.setCallTime(time);
            if (isLast && isDryRun()) {
                execution.limitDuration(DRY_RUN_TIMEOUT_MILLIS);
            }
            execution.runStep(() -> {
                if (repeatedTime == null) {
                    startCall(call, execution);
                } else {
                    repeatCall(call, execution, repeatedTime);
                }
            });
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
        if (isDryRun()) {
            finishDryRun(run, finalState);
            return;
        }
        RespValue token = client.getServer().encodeToken(principal, finalState);
        run.finishWith(RespValue.ofArray(List.of(token, RespValue.ofArray(replies))));
    }

    /** The time is taken last, so that the write replaces every version that was counted. */
    private void finishDryRun(Execution run, SessionState finalState) {
        boolean hasCounts = !replies.isEmpty() && !hasFailed();
        RespValue counts = hasCounts ? replies.getLast() : new RespValue.Bulk(null);
        RespValue token = hasCounts ? client.getServer().encodeToken(principal, finalState) : counts;
        // A node of release 0.4.0 could not parse the offset of a repetition.
        boolean hasLevel6 = FeatureLevels.hasLevel6(run.getServer().getMap());
        long minTimeMicros = Math.max(run.getEngine().getClusterTimeMicros(), finalState.getMaxTimestamp() + 1);
        run.queryProtocol(
                protocol -> {
                    ClusterClock clock = protocol.getClock();
                    return clock.isEstablished()
                            ? Optional.of(new CallTime(
                                    Math.max(clock.getTimeMicros(), minTimeMicros),
                                    hasLevel6 ? clock.getWallOffsetMicros() : null,
                                    hasCounts,
                                    CallTime.Attempt.FIRST))
                            : Optional.<CallTime>empty();
                },
                time -> run.finishWith(
                        time.isPresent()
                                ? RespValue.ofArray(
                                        List.of(RespValue.ofText(time.get().formatTime()), counts, token))
                                : RespErrors.createError(
                                        ErrorCode.ISOLATED, "the node does not know the cluster time yet")));
    }

    private boolean isDryRun() {
        return callTime != null && callTime.isDryRun();
    }

    private void repeatCall(Call call, Execution execution, CallTime time) {
        execution.recordPossibleWrite();
        Failure refusal = Repetitions.findRefusal(
                calls, time, FeatureLevels.hasLevel6(execution.getServer().getMap()));
        if (refusal != null) {
            execution.finishWithFailure(refusal);
            return;
        }
        time.setCountTrusted(!time.isPrepared() && Repetitions.hasCount(calls));
        startCall(call, execution);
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
