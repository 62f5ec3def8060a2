package io.causalkv.bench.remote;

import io.causalkv.bench.load.LoadSource;
import io.causalkv.bench.measure.IntervalResult;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.checker.history.History;
import io.causalkv.core.context.Context;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The load of generators on other machines. It fails as soon as one of them does, since the history would have gaps.
 */
public final class Collector implements LoadSource, Closeable {
    private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
    /** A running generator sends something every second. */
    private static final int SILENCE_TIMEOUT_MILLIS = 120_000;

    private static final int POLL_MILLIS = 200;
    /** A bound on the delay of the message that sets a generator's time 0. */
    private static final long CLOCK_ERROR_MICROS = 500_000;

    private final RunPlan plan;
    private final int generatorCount;
    private final History history;
    private final ServerSocket listener = new ServerSocket();
    private final Map<Integer, ResultStream> streams = new ConcurrentHashMap<>();
    private final ExecutorService readers = Executors.newCachedThreadPool();

    private interface StreamReader<T> {
        T readStream(int generatorIndex, ResultStream stream) throws IOException;
    }

    /** Listens on {@code address}. The generators' histories are appended to {@code history}. */
    public Collector(RunPlan plan, InetSocketAddress address, int generatorCount, History history) throws IOException {
        if (generatorCount < 1) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "generator count is %d, but must be positive", generatorCount));
        }
        this.plan = plan;
        this.generatorCount = generatorCount;
        this.history = history;
        history.setClockErrorMicros(CLOCK_ERROR_MICROS);
        try {
            listener.bind(address, generatorCount);
        } catch (IOException e) {
            listener.close();
            throw new IOException("cannot listen on %s: %s".formatted(address, e.getMessage()), e);
        }
        listener.setSoTimeout(POLL_MILLIS);
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public Context preloadKeys(LongConsumer onProgress) throws IOException, InterruptedException {
        var loadedCounts = new AtomicLongArray(generatorCount);
        Runnable onPoll = () -> onProgress.accept(
                IntStream.range(0, generatorCount).mapToLong(loadedCounts::get).sum());
        acceptGenerators();
        List<Context> contexts = readStreams(onPoll, (index, stream) -> {
            while (readTag(stream, ResultStream.PROGRESS, ResultStream.PRELOADED) == ResultStream.PROGRESS) {
                loadedCounts.set(index, stream.input.readLong());
            }
            return stream.readContext();
        });
        onPoll.run();
        return contexts.stream().reduce(Context.EMPTY, Context::uniteWith);
    }

    @Override
    public void runLoad(Instant startTime, Context startContext, Consumer<IntervalResult> sink)
            throws IOException, InterruptedException {
        readStreams(() -> {}, (index, stream) -> {
            stream.output.writeLong(ChronoUnit.MICROS.between(Instant.now(), startTime));
            stream.writeContext(startContext);
            stream.output.flush();
            while (readTag(stream, ResultStream.INTERVAL, ResultStream.HISTORY) == ResultStream.INTERVAL) {
                sink.accept(stream.readInterval());
            }
            history.appendBinary(stream.input);
            stream.output.writeByte(0);
            stream.output.flush();
            return index;
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (ResultStream stream : streams.values()) {
            stream.close();
        }
        readers.close();
    }

    private void acceptGenerators() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
        while (streams.size() < generatorCount) {
            try {
                admitGenerator(listener.accept());
            } catch (SocketTimeoutException e) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                if (System.nanoTime() > deadlineNanos) {
                    List<Integer> missing = IntStream.range(0, generatorCount)
                            .filter(index -> !streams.containsKey(index))
                            .boxed()
                            .toList();
                    throw new IOException("generators %s did not connect".formatted(missing), e);
                }
            }
        }
        listener.close();
    }

    /** Adds the generator at the other end of {@code socket}. Anything else is disconnected and harms nobody. */
    private void admitGenerator(Socket socket) throws IOException {
        try {
            socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
            var stream = new ResultStream(socket);
            if (stream.input.readLong() != ResultStream.MAGIC) {
                socket.close();
                return;
            }
            int fingerprint = stream.input.readInt();
            int index = stream.input.readInt();
            String rejection = findRejection(fingerprint, index, stream.input.readInt());
            stream.output.writeUTF(rejection);
            stream.output.flush();
            if (rejection.isEmpty()) {
                socket.setSoTimeout(SILENCE_TIMEOUT_MILLIS);
                streams.put(index, stream);
            } else {
                socket.close();
            }
        } catch (IOException e) {
            socket.close();
        }
    }

    private String findRejection(int fingerprint, int index, int count) {
        if (fingerprint != ResultStream.computeFingerprint(plan)) {
            return "its workload, overrides, warm-up or cluster map differ from the collector's";
        }
        if (count != generatorCount || index < 0 || index >= count) {
            return String.format(Locale.ROOT, "the collector expects %d generators", generatorCount);
        }
        return streams.containsKey(index) ? "another generator has index " + index : "";
    }

    /** Reads all streams concurrently, and calls {@code onPoll} several times a second until they are done. */
    private <T> List<T> readStreams(Runnable onPoll, StreamReader<T> reader) throws IOException, InterruptedException {
        CompletionService<T> completions = new ExecutorCompletionService<>(readers);
        streams.forEach((index, stream) -> {
            var _ = completions.submit(() -> {
                try {
                    return reader.readStream(index, stream);
                } catch (IOException | RuntimeException e) {
                    throw new IOException(
                            String.format(
                                    Locale.ROOT,
                                    "generator %d at %s failed: %s",
                                    index,
                                    stream.socket.getInetAddress(),
                                    e),
                            e);
                }
            });
        });
        List<T> results = new ArrayList<>();
        while (results.size() < generatorCount) {
            Future<T> completed = completions.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
            try {
                if (completed == null) {
                    onPoll.run();
                } else {
                    results.add(completed.get());
                }
            } catch (ExecutionException e) {
                throw new IOException(completed.exceptionNow().getMessage(), e);
            }
        }
        return results;
    }

    private static int readTag(ResultStream stream, int repeatedTag, int finalTag) throws IOException {
        int tag = stream.input.readByte();
        if (tag == ResultStream.FAILED) {
            throw new IOException(stream.input.readUTF());
        }
        if (tag != repeatedTag && tag != finalTag) {
            throw new IOException(
                    String.format(Locale.ROOT, "tag is %d; expected %d or %d", tag, repeatedTag, finalTag));
        }
        return tag;
    }
}
