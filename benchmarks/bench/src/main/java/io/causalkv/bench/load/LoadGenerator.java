package io.causalkv.bench.load;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.measure.IntervalResult;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.plan.SessionRange;
import io.causalkv.bench.workload.Workload;
import io.causalkv.checker.history.History;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.Site;
import io.causalkv.server.ClassPreloader;
import io.causalkv.server.net.LoopAffinity;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generates one share of a run's load: first {@link #preloadKeys}, then {@link #runLoad}. Not thread-safe. */
public final class LoadGenerator implements LoadSource, AutoCloseable {
    /**
     * What a thread generates with ample headroom when it serves so many sites that most requests need a system call.
     */
    private static final double UNBATCHED_THREAD_RATE = 10_000;
    /** The same for a thread with one site. Splitting a site further would shrink its batches. */
    private static final double BATCHED_THREAD_RATE = 100_000;
    /** Bytes of preloaded values in flight for each node of the cluster. */
    private static final long PRELOAD_WINDOW_BYTES = 2 << 20;

    /** The memory of the history is allocated this far ahead. */
    private static final int SPARE_SECONDS = 3;

    private static final long CLOSED_LOOP_SPARE_ROWS = 3_000_000;
    private static final long POLL_MILLIS = 100;

    private final RunPlan plan;
    private final History history;
    private final SharedState shared;
    private final EventLoopGroup group;
    private final @Nullable LoopAffinity affinity;
    private final List<Worker> workers = new ArrayList<>();
    private final List<SessionRange> ranges;
    private final Map<SessionRange, ClientEngine> engines = new ConcurrentHashMap<>();

    /** Starts the threads. They record into {@code history} until {@link #runLoad} returns. */
    public LoadGenerator(RunPlan plan, ClusterAccess access, GeneratorOptions options, History history) {
        ClassPreloader.initializeModules(Context.class, ClientEngine.class);
        this.plan = plan;
        this.history = history;
        shared = new SharedState(plan, access, options);
        int threadCount = options.threadCount() > 0 ? options.threadCount() : chooseThreadCount(plan, options.share());
        ranges = SessionRange.assignRanges(plan, options.share(), threadCount);
        group = options.firstCpu() != null
                ? EventLoops.createPollingGroup("load", threadCount)
                : EventLoops.createGroup("load", threadCount);
        long generatorSeed = new SplittableRandom(plan.workload().seed()).nextLong();
        var seeds = new SplittableRandom(generatorSeed + options.share().index());
        for (int index = 0; index < threadCount; index++) {
            workers.add(new Worker(shared, group.next(), history.createRecorder(), seeds.nextLong()));
        }
        affinity = options.firstCpu() == null
                ? null
                : LoopAffinity.pinLoops(
                        workers.stream().map(worker -> worker.loop).toList(), options.firstCpu());
    }

    @Override
    public Context preloadKeys(LongConsumer onProgress) throws IOException, InterruptedException {
        var loadedCount = new LongAdder();
        Context united = Context.EMPTY;
        for (List<CompletableFuture<Context>> results : callWorkers(worker -> startPreloaders(worker, loadedCount))) {
            for (CompletableFuture<Context> result : results) {
                united = united.uniteWith(awaitResult(result, () -> onProgress.accept(loadedCount.sum())));
            }
        }
        onProgress.accept(loadedCount.sum());
        return united;
    }

    @Override
    public void runLoad(Instant startTime, Context startContext, Consumer<IntervalResult> sink)
            throws IOException, InterruptedException {
        var clock = new RunClock(startTime);
        runOnWorkers(worker -> {
            listRanges(worker)
                    .forEach(range -> worker.addDriver(new SiteDriver(worker, range, getEngine(range), startContext)));
        });
        runOnWorkers(worker -> worker.startTicking(clock, sink));
        long spareRowCount = plan.workload().isClosedLoop()
                ? CLOSED_LOOP_SPARE_ROWS
                : (long) (SPARE_SECONDS
                        * plan.workload().computePeakRate()
                        / shared.options.share().count());
        long previousCpuNanos = readCpuNanos();
        for (int second = RunClock.toSecond(clock.getMicros());
                second < plan.workload().durationSeconds();
                second++) {
            // The first touch of a page is slow on a virtual machine, and would count as latency on a load thread.
            history.preallocateRows(spareRowCount);
            clock.sleepUntil((second + 1) * RunClock.MICROS_PER_SECOND);
            checkFailure();
            long cpuNanos = readCpuNanos();
            var sample = new Sample();
            sample.addCount(Counter.GENERATOR_CPU_NANOS, cpuNanos - previousCpuNanos);
            sink.accept(new IntervalResult(second, sample, new int[0]));
            previousCpuNanos = cpuNanos;
        }
        // Only an operation in flight or another transfer starts a transfer, so the order of the checks matters.
        while (!areWorkersDrained() || shared.transferCount.get() > 0) {
            checkFailure();
            Thread.sleep(POLL_MILLIS);
        }
        runOnWorkers(Worker::stopWork);
        checkFailure();
    }

    @Override
    public void close() {
        if (affinity != null) {
            affinity.close();
        }
        workers.forEach(worker -> worker.executeTask(worker::stopWork));
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Prefers a count that gives each thread equally many whole sites, or each site equally many threads. */
    private static int chooseThreadCount(RunPlan plan, GeneratorShare share) {
        int processorCount = Runtime.getRuntime().availableProcessors();
        // A process that is alone leaves most of the machine to the nodes.
        int limit = Math.max(1, share.count() == 1 ? processorCount * 3 / 8 : processorCount * 3 / 4);
        int homeCount = Math.ceilDiv(plan.homes().size(), share.count());
        Workload workload = plan.workload();
        double peakRate = workload.computePeakRate() / share.count();
        double needed = workload.isClosedLoop()
                ? Math.max(homeCount, limit / 2)
                : Math.max(Math.min(homeCount, peakRate / UNBATCHED_THREAD_RATE), peakRate / BATCHED_THREAD_RATE);
        return IntStream.rangeClosed(1, limit)
                .filter(count -> count >= needed && (homeCount % count == 0 || count % homeCount == 0))
                .findFirst()
                .orElse(limit);
    }

    private static long readCpuNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }

    private List<SessionRange> listRanges(Worker worker) {
        int threadIndex = workers.indexOf(worker);
        return ranges.stream()
                .filter(range -> range.threadIndex() == threadIndex)
                .toList();
    }

    /** Returns the client of {@code range}. Called on the range's thread. */
    private ClientEngine getEngine(SessionRange range) {
        return engines.computeIfAbsent(range, _ -> {
            Site site = plan.homes().get(range.homeIndex());
            return workers.get(range.threadIndex())
                    .startEngine(
                            site,
                            plan.workload().isClosedLoop() ? plan.workload().userCount() : 0);
        });
    }

    /** Starts to write the worker's interval of the keys, which are ordered by home, each from its home site. */
    private List<CompletableFuture<Context>> startPreloaders(Worker worker, LongAdder loadedCount) {
        int threadIndex = workers.indexOf(worker);
        GeneratorShare share = shared.options.share();
        long stripesPerHome = (long) share.count() * workers.size();
        long stripeCount = stripesPerHome * plan.homes().size();
        long start = share.computeBoundary(stripeCount, threadIndex, workers.size());
        long end = share.computeBoundary(stripeCount, threadIndex + 1, workers.size());
        List<CompletableFuture<Context>> results = new ArrayList<>();
        while (start < end) {
            int home = (int) (start / stripesPerHome);
            long stripeEnd = Math.min(end, (home + 1) * stripesPerHome);
            SessionRange range = listRanges(worker).stream()
                    .filter(candidate -> candidate.homeIndex() == home)
                    .findFirst()
                    .orElse(new SessionRange(threadIndex, home, 0, 0));
            PrimitiveIterator.OfInt keyIds = plan.dataset()
                    .iterateKeyIds(
                            home, start - home * stripesPerHome, stripeEnd - home * stripesPerHome, stripesPerHome);
            long windowBytes = PRELOAD_WINDOW_BYTES * plan.map().getNodes().size() * (stripeEnd - start) / stripeCount;
            results.add(new Preloader(worker, getEngine(range), keyIds, windowBytes, loadedCount).startPreload());
            start = stripeEnd;
        }
        return results;
    }

    private boolean areWorkersDrained() throws IOException, InterruptedException {
        return !callWorkers(Worker::isDrained).contains(false);
    }

    private void runOnWorkers(Consumer<Worker> action) throws IOException, InterruptedException {
        callWorkers(worker -> {
            action.accept(worker);
            return worker;
        });
    }

    /** Calls {@code function} on each worker's thread, and waits for the results. */
    private <T> List<T> callWorkers(Function<Worker, T> function) throws IOException, InterruptedException {
        List<CompletableFuture<T>> futures = workers.stream()
                .map(worker -> CompletableFuture.supplyAsync(() -> function.apply(worker), worker.loop))
                .toList();
        List<T> results = new ArrayList<>();
        for (CompletableFuture<T> future : futures) {
            results.add(awaitResult(future, () -> {}));
        }
        return results;
    }

    private <T> T awaitResult(CompletableFuture<T> future, Runnable onPoll) throws IOException, InterruptedException {
        while (true) {
            try {
                return future.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                throw new IOException(String.valueOf(e.getCause()), e);
            } catch (TimeoutException e) {
                checkFailure();
                onPoll.run();
            }
        }
    }

    private void checkFailure() {
        if (shared.failure.isDone()) {
            throw new IllegalStateException("a load thread failed: " + shared.failure.join(), shared.failure.join());
        }
    }
}
