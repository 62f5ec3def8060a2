package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.causalkv.resp.LuaCodec.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A child process that runs Lua scripts one at a time, so that no script can corrupt the node's memory or outlast its limits. A
 * script that exceeds a limit ends the process. One thread may use it, and the process ends with that thread.
 */
final class LuaProcess implements AutoCloseable {
    static final long MAX_DURATION_MILLIS = 1000;

    private static final long READY_TIMEOUT_MILLIS = 20_000;
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("redis-script-timer").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private final Process process;
    private final LuaCodec codec;
    private volatile boolean hasTimedOut;

    private LuaProcess(Process process) {
        this.process = process;
        codec = new LuaCodec(process.getInputStream(), process.getOutputStream());
    }

    /** The process gets none of the node's environment variables. */
    static LuaProcess startProcess() {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx16m",
                // Lua nests up to 200 calls of C functions, some with a buffer of 8 KiB, and a match recurses.
                "-Xss16m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-XX:+DisableAttachMechanism",
                "-XX:+SuppressFatalErrorMessage",
                "-Xlog:disable",
                "-Xrs",
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.library.path=" + System.getProperty("java.library.path"),
                "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                "-cp",
                System.getProperty("java.class.path"),
                LuaWorker.class.getName());
        builder.environment().clear();
        builder.environment().put("LC_ALL", "C.UTF-8");
        try {
            return new LuaProcess(
                    builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
        } catch (IOException e) {
            throw createStartFailure(String.valueOf(e.getMessage()));
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /**
     * Returns the script's reply, which may be an error. It only compiles the script if {@code keys} is null.
     *
     * @param runCommand an exception from it ends the script
     * @throws InvalidInputException if the script has not run to its end, so that its writes must be discarded
     */
    RespValue runScript(
            byte[] source,
            @Nullable List<byte[]> keys,
            List<byte[]> arguments,
            Function<List<byte[]>, RespValue> runCommand) {
        try {
            runWithTimeout(READY_TIMEOUT_MILLIS, codec::readMessage);
        } catch (IOException e) {
            throw createStartFailure(hasTimedOut ? "timeout" : "exit status " + process.exitValue());
        }
        RespValue request = RespValue.ofArray(List.of(
                new RespValue.Bulk(source),
                keys == null ? new RespValue.Bulk(null) : toArray(keys),
                toArray(arguments),
                new RespValue.Numeric(ThreadLocalRandom.current().nextInt())));
        var refusals = new ArrayList<InvalidInputException>();
        RespValue reply;
        try {
            reply = runWithTimeout(MAX_DURATION_MILLIS, () -> serveScript(request, runCommand, refusals));
        } catch (IOException e) {
            throw Fields.createMalformed(describeExit());
        }
        if (!refusals.isEmpty()) {
            throw refusals.getFirst();
        }
        return reply;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private RespValue serveScript(
            RespValue request, Function<List<byte[]>, RespValue> runCommand, List<InvalidInputException> refusals)
            throws IOException {
        codec.sendValue(request);
        while (refusals.size() <= 1) {
            switch (codec.readMessage()) {
                case Message.Result(RespValue reply) -> {
                    return reply;
                }
                case Message.Invocation(List<byte[]> arguments) -> {
                    try {
                        codec.sendValue(runCommand.apply(arguments));
                    } catch (InvalidInputException e) {
                        refusals.add(e);
                        codec.sendAbort();
                    }
                }
                case Message.Unsupported(String name) ->
                    refusals.add(Fields.createMalformed(name + " is not supported in a script"));
                case Message.Ready _ -> throw new IOException("the interpreter has sent no reply");
            }
        }
        throw new IOException("the script has continued after a refusal");
    }

    private interface Exchange<T> {
        T exchangeMessages() throws IOException;
    }

    /** Any failure ends the process, whose state is then unknown. */
    private <T> T runWithTimeout(long timeoutMillis, Exchange<T> exchange) throws IOException {
        var isRunning = new AtomicBoolean(true);
        Future<?> timer = TIMER.schedule(
                () -> {
                    if (isRunning.getAndSet(false)) {
                        hasTimedOut = true;
                        // Process.destroyForcibly would wait for the streams that the blocked thread holds.
                        process.toHandle().destroyForcibly();
                    }
                },
                timeoutMillis,
                TimeUnit.MILLISECONDS);
        boolean isComplete = false;
        try {
            T result = exchange.exchangeMessages();
            isComplete = true;
            return result;
        } finally {
            timer.cancel(false);
            if (!isRunning.getAndSet(false) || !isComplete) {
                close();
            }
        }
    }

    private String describeExit() {
        if (process.exitValue() == LuaWorker.MEMORY_EXIT_STATUS) {
            return "it exceeds " + LuaWorker.MAX_MEMORY_BYTES + " bytes of memory, with its garbage";
        }
        return hasTimedOut
                ? "it exceeds " + MAX_DURATION_MILLIS + " ms"
                : "the interpreter has ended with exit status " + process.exitValue();
    }

    private static InvalidInputException createStartFailure(String cause) {
        return new InvalidInputException(ErrorCode.OVERLOADED, "the node cannot start the Lua interpreter: " + cause);
    }

    private static RespValue toArray(List<byte[]> elements) {
        return RespValue.ofArray(
                elements.stream().<RespValue>map(RespValue.Bulk::new).toList());
    }
}
