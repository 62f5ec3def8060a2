package io.causalkv.bench.remote;

import io.causalkv.bench.load.LoadSource;
import io.causalkv.bench.measure.IntervalResult;
import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.checker.history.History;
import io.causalkv.client.model.Address;
import io.causalkv.core.context.Context;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Generates one share of a run's load, and streams the results to the {@link Collector}. */
public final class RemoteGenerator {
    /** The collector may be started this much later than a generator. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);

    private static final int ATTEMPT_TIMEOUT_MILLIS = 10_000;
    private static final int MAX_QUEUED_RESULTS = 4096;
    private static final int MAX_MESSAGE_LENGTH = 2000;

    private final RunPlan plan;
    private final GeneratorShare share;
    private final Consumer<String> progress;

    public RemoteGenerator(RunPlan plan, GeneratorShare share, Consumer<String> progress) {
        this.plan = plan;
        this.share = share;
        this.progress = progress;
    }

    /** Runs {@code source}, which records into {@code history}, and returns when the collector has all results. */
    public void executeShare(LoadSource source, History history, Address collector)
            throws IOException, InterruptedException {
        try (var stream = new ResultStream(connectSocket(collector))) {
            joinRun(stream);
            try {
                runLoad(source, stream, preloadKeys(source, stream));
            } catch (IOException | RuntimeException e) {
                reportFailure(stream, e);
                throw e;
            }
            progress.accept("sending the history");
            stream.output.writeByte(ResultStream.HISTORY);
            history.writeBinary(stream.output);
            stream.output.flush();
            stream.input.readByte();
        } catch (EOFException | SocketException | UncheckedIOException e) {
            throw new IOException("lost the connection to the collector at %s: %s".formatted(collector, e), e);
        }
    }

    private Socket connectSocket(Address collector) throws IOException, InterruptedException {
        progress.accept("connecting to the collector at " + collector);
        long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
        while (true) {
            var socket = new Socket();
            try {
                socket.connect(new InetSocketAddress(collector.host(), collector.port()), ATTEMPT_TIMEOUT_MILLIS);
                return socket;
            } catch (SocketException | SocketTimeoutException e) {
                socket.close();
                if (System.nanoTime() > deadlineNanos) {
                    throw new IOException("cannot connect to the collector at %s: %s".formatted(collector, e), e);
                }
                Thread.sleep(Duration.ofMillis(500));
            }
        }
    }

    private void joinRun(ResultStream stream) throws IOException {
        stream.output.writeLong(ResultStream.MAGIC);
        stream.output.writeInt(ResultStream.computeFingerprint(plan));
        stream.output.writeInt(share.index());
        stream.output.writeInt(share.count());
        stream.output.flush();
        String rejection = stream.input.readUTF();
        if (!rejection.isEmpty()) {
            throw new IllegalArgumentException("the collector rejected generator %s: %s".formatted(share, rejection));
        }
    }

    private Context preloadKeys(LoadSource source, ResultStream stream) throws IOException, InterruptedException {
        progress.accept("loading the keys of generator " + share);
        return source.preloadKeys(loadedCount -> {
            try {
                stream.output.writeByte(ResultStream.PROGRESS);
                stream.output.writeLong(loadedCount);
                stream.output.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void runLoad(LoadSource source, ResultStream stream, Context preloaded)
            throws IOException, InterruptedException {
        stream.output.writeByte(ResultStream.PRELOADED);
        stream.writeContext(preloaded);
        stream.output.flush();
        // A relative time makes the run independent of the machines' wall clocks.
        long startDelayMicros = stream.input.readLong();
        Instant startTime = Instant.now().plus(startDelayMicros, ChronoUnit.MICROS);
        Context startContext = stream.readContext();
        progress.accept("time 0 is " + startTime);

        BlockingQueue<IntervalResult> results = new ArrayBlockingQueue<>(MAX_QUEUED_RESULTS);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> load = executor.submit(() -> {
                source.runLoad(startTime, startContext, results::add);
                return true;
            });
            try {
                while (!load.isDone() || !results.isEmpty()) {
                    IntervalResult result = results.poll(100, TimeUnit.MILLISECONDS);
                    if (result != null) {
                        stream.output.writeByte(ResultStream.INTERVAL);
                        stream.writeInterval(result);
                        stream.output.flush();
                    }
                }
            } finally {
                executor.shutdownNow();
            }
            if (load.state() == Future.State.FAILED) {
                throw new IOException(String.valueOf(load.exceptionNow()), load.exceptionNow());
            }
        }
    }

    private static void reportFailure(ResultStream stream, Exception failure) {
        String message = failure.toString();
        try {
            stream.output.writeByte(ResultStream.FAILED);
            stream.output.writeUTF(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
            stream.output.flush();
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }
}
