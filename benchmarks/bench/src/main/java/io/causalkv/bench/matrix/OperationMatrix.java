package io.causalkv.bench.matrix;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.data.KeyChooser;
import io.causalkv.bench.data.KeyspaceData;
import io.causalkv.bench.data.WriteCursors;
import io.causalkv.bench.load.GeneratorOptions;
import io.causalkv.bench.load.LoadGenerator;
import io.causalkv.bench.matrix.CallLoop.Pacing;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.report.Percentiles;
import io.causalkv.bench.workload.Distribution;
import io.causalkv.bench.workload.KeyspaceLoad;
import io.causalkv.bench.workload.ValueSize;
import io.causalkv.bench.workload.Workload;
import io.causalkv.checker.history.History;
import io.causalkv.client.CausalKvClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.apache.commons.rng.core.source64.SplitMix64;

/** Times every operation, sync and async, for each value size and key distribution, from one site. Used once. */
public final class OperationMatrix {
    public static final List<Integer> DEFAULT_VALUE_SIZES = List.of(100, 1 << 10, 1 << 20);

    private static final List<Skew> SKEWS = List.of(
            new Skew("zipf 0.99", new Distribution.Zipf(0.99)),
            new Skew("zipf 1.2", new Distribution.Zipf(1.2)),
            new Skew("uniform", new Distribution.Uniform()));
    private static final int MAX_DATA_BYTES = 100 << 20;
    private static final int MAX_IN_FLIGHT_KEYS = 1024;
    private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;
    /** The open loop of small requests, at 1,000 a second. */
    private static final Pacing SMALL_REQUESTS = new Pacing(false, MAX_IN_FLIGHT_KEYS, 1_000_000);
    /** Large gets and large puts, each at 50 a second. */
    private static final Pacing LARGE_REQUESTS = new Pacing(false, 8, 20_000_000);
    /** The open loops run this many times longer than a cell, to have enough samples for their tail. */
    private static final int OPEN_LOOP_FACTOR = 4;

    private static final int WARM_UP_ROUNDS = 2;

    private final TargetCluster cluster;
    private final CausalKvClient client;
    private final Options options;
    private final Consumer<String> progress;
    private final SplittableRandom seeds;
    private final List<MatrixCell> cells = new ArrayList<>();

    private record Skew(String name, Distribution distribution) {}

    /**
     * The extent of the matrix.
     *
     * @param valueSizes ascending
     * @param maxKeyCount the keys for each value size, unless they would exceed 100 MiB
     */
    public record Options(List<Integer> valueSizes, int maxKeyCount, Duration cellDuration, long seed) {}

    public OperationMatrix(TargetCluster cluster, CausalKvClient client, Options options, Consumer<String> progress) {
        this.cluster = cluster;
        this.client = client;
        this.options = options;
        this.progress = progress;
        seeds = new SplittableRandom(options.seed);
    }

    public List<MatrixCell> measureCells() throws IOException, InterruptedException {
        progress.accept("loading keys");
        for (int valueBytes : options.valueSizes) {
            preloadKeys(valueBytes);
        }
        progress.accept("warming up");
        warmUp();
        progress.accept(MatrixCell.HEADING);
        if (options.valueSizes.size() > 1) {
            measureInterference(MatrixOperation.GET);
            measureInterference(MatrixOperation.PUT);
        }
        for (int valueBytes : options.valueSizes) {
            for (MatrixOperation operation : MatrixOperation.values()) {
                for (Skew skew : SKEWS) {
                    measureCell(operation, "sync", valueBytes, skew, Pacing.BLOCKING);
                    measureCell(operation, "async", valueBytes, skew, createAsyncPacing(operation, valueBytes));
                }
            }
        }
        return List.copyOf(cells);
    }

    private void preloadKeys(int valueBytes) throws IOException, InterruptedException {
        try (var history = new History();
                var generator = new LoadGenerator(
                        createPlan(valueBytes, SKEWS.getFirst()),
                        cluster.getAccess(),
                        GeneratorOptions.DEFAULT,
                        history)) {
            generator.preloadKeys(loadedCount -> {});
        }
    }

    /** Runs all operations but the delete, which would remove keys that the reads expect. */
    private void warmUp() throws InterruptedException {
        int valueBytes = options.valueSizes.getFirst();
        for (int round = 0; round < WARM_UP_ROUNDS; round++) {
            for (MatrixOperation operation : MatrixOperation.values()) {
                if (operation != MatrixOperation.DELETE) {
                    for (Pacing pacing : List.of(createAsyncPacing(operation, valueBytes), Pacing.BLOCKING)) {
                        createLoop(operation, valueBytes, SKEWS.getFirst(), pacing)
                                .runCalls(options.cellDuration);
                    }
                }
            }
        }
    }

    /** Times small requests by themselves, and then while the same client reads and writes the largest values. */
    private void measureInterference(MatrixOperation operation) throws IOException, InterruptedException {
        Skew skew = SKEWS.getFirst();
        measureCell(operation, "alone", options.valueSizes.getFirst(), skew, SMALL_REQUESTS);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {

            for (MatrixOperation large : List.of(MatrixOperation.GET, MatrixOperation.PUT)) {
                CallLoop loop = createLoop(large, options.valueSizes.getLast(), skew, LARGE_REQUESTS);
                var _ = executor.submit(() -> {
                    loop.runCalls(getDuration(LARGE_REQUESTS));
                    return loop;
                });
            }
            measureCell(operation, "beside large", options.valueSizes.getFirst(), skew, SMALL_REQUESTS);
        }
    }

    private void measureCell(MatrixOperation operation, String api, int valueBytes, Skew skew, Pacing pacing)
            throws IOException, InterruptedException {
        CallLoop loop = createLoop(operation, valueBytes, skew, pacing);
        long startCpuNanos = readServerCpuNanos();
        long startNanos = System.nanoTime();
        loop.runCalls(getDuration(pacing));
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        long successCount = loop.latencyNanos.getTotalCount();
        var cell = new MatrixCell(
                operation.getName(),
                api,
                valueBytes,
                skew.name,
                pacing.maxInFlight(),
                successCount / elapsedSeconds,
                Percentiles.of(loop.latencyNanos, 1000),
                (readServerCpuNanos() - startCpuNanos) / 1e3 / Math.max(1, successCount),
                loop.failureCount.sum(),
                loop.wrongAnswerCount.sum());
        cells.add(cell);
        progress.accept(cell.formatRow());
    }

    private Duration getDuration(Pacing pacing) {
        return options.cellDuration.multipliedBy(pacing.intervalNanos() == 0 ? 1 : OPEN_LOOP_FACTOR);
    }

    private static Pacing createAsyncPacing(MatrixOperation operation, int valueBytes) {
        int keyCount = Math.min(MAX_IN_FLIGHT_KEYS, MAX_IN_FLIGHT_BYTES / valueBytes);
        return new Pacing(false, Math.max(2, keyCount / operation.getKeyCount()), 0);
    }

    private CallLoop createLoop(MatrixOperation operation, int valueBytes, Skew skew, Pacing pacing) {
        Dataset dataset = createPlan(valueBytes, skew).dataset();
        KeyspaceData data = dataset.getKeyspaces().get(operation == MatrixOperation.SCAN ? 1 : 0);
        var chooser = new KeyChooser(data, new WriteCursors(data, 0, 1), new SplitMix64(seeds.nextLong()));
        return new CallLoop(client, () -> operation.prepareCall(chooser), pacing);
    }

    /** Returns two keyspaces, of single items and of partitions to scan. Their keys do not depend on {@code skew}. */
    private RunPlan createPlan(int valueBytes, Skew skew) {
        int keyCount = Math.max(MatrixOperation.BATCH_SIZE, Math.min(options.maxKeyCount, MAX_DATA_BYTES / valueBytes));
        List<KeyspaceLoad> keyspaces = new ArrayList<>();
        for (int scanLimit : new int[] {0, MatrixOperation.BATCH_SIZE}) {
            keyspaces.add(new KeyspaceLoad(
                    (scanLimit == 0 ? "items-" : "partitions-") + valueBytes,
                    keyCount,
                    1,
                    1,
                    0,
                    ValueSize.ofConstant(valueBytes),
                    skew.distribution,
                    0,
                    0,
                    scanLimit));
        }
        var workload = new Workload(
                "operations",
                options.seed,
                1,
                1,
                1,
                new TreeMap<>(),
                0,
                0,
                keyspaces,
                List.of(),
                List.of(),
                List.of(),
                null);
        return RunPlan.of(workload, cluster.getMap(), 0);
    }

    private long readServerCpuNanos() throws IOException, InterruptedException {
        return cluster
                .callAllNodes(
                        "read the status",
                        cluster.getAccess().timeout(),
                        (node, admin) -> admin.fetchStatus().processCpuNanos())
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
