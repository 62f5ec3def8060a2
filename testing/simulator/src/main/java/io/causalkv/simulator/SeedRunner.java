package io.causalkv.simulator;

import io.causalkv.simulator.SimulationReport.FailedSeed;
import io.causalkv.simulator.runtime.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs a range of seeds on several threads. The report does not depend on their number. */
public final class SeedRunner {
    private static final int MAX_REPORTED_VIOLATIONS = 100;

    private final Consumer<FailedSeed> onFailure;
    private final Counters counters = new Counters();
    private final NavigableMap<Long, FailedSeed> failuresBySeed = new TreeMap<>();
    private long violationCount;

    private SeedRunner(Consumer<FailedSeed> onFailure) {
        this.onFailure = onFailure;
    }

    /** Calls {@code onFailure}, from one thread at a time, as soon as a seed fails. */
    public static SimulationReport runSeeds(
            long firstSeed,
            long seedCount,
            int threadCount,
            LongFunction<SeedResult> runSeed,
            Consumer<FailedSeed> onFailure) {
        var runner = new SeedRunner(onFailure);
        var nextIndex = new AtomicLong();
        Runnable worker = () -> {
            for (long index = nextIndex.getAndIncrement(); index < seedCount; index = nextIndex.getAndIncrement()) {
                runner.addResult(runSeed.apply(firstSeed + index));
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<CompletableFuture<Void>> workers = new ArrayList<>();
            while (workers.size() < threadCount) {
                workers.add(CompletableFuture.runAsync(worker, executor));
            }
            workers.forEach(CompletableFuture::join);
        }
        return runner.createReport(seedCount);
    }

    private synchronized void addResult(SeedResult result) {
        counters.mergeCounters(result.counters());
        RuntimeException error = result.error();
        if (error != null) {
            FailedSeed failure = FailedSeed.fromError(result, error);
            violationCount++;
            failuresBySeed.put(result.seed(), failure);
            if (failuresBySeed.size() > MAX_REPORTED_VIOLATIONS) {
                failuresBySeed.pollLastEntry();
            }
            onFailure.accept(failure);
        }
    }

    private synchronized SimulationReport createReport(long seedCount) {
        return new SimulationReport(
                seedCount,
                violationCount,
                List.copyOf(failuresBySeed.values()),
                counters.getSums(),
                counters.getDistributions());
    }
}
