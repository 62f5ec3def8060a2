package io.causalkv.comparison;

import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.data.KeyChooser;
import io.causalkv.bench.data.OperationChooser;
import io.causalkv.bench.data.ValueCodec;
import io.causalkv.bench.data.WriteCursors;
import io.causalkv.bench.workload.KeyspaceLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.commons.rng.UniformRandomProvider;

/** A closed loop against a peer, with the keys, operations and values that {@code bench} generates for causalkv. */
final class PeerLoad implements AutoCloseable {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final double NANOS_PER_SECOND = 1e9;
    private static final double MICROS_PER_MILLI = 1e3;

    private final Dataset dataset;
    private final ServerProcesses servers;
    private final ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor();
    private final Recorder readMicros = new Recorder(SIGNIFICANT_DIGITS);
    private final Recorder writeMicros = new Recorder(SIGNIFICANT_DIGITS);
    private final LongAdder failures = new LongAdder();
    private final LongAdder wrongValues = new LongAdder();
    private volatile boolean isRunning = true;

    /** Starts the load, which runs until {@link #close}. */
    PeerLoad(
            Dataset dataset,
            ServerProcesses servers,
            PeerCluster.Client client,
            int sessionCount,
            SplittableRandom seeds) {
        this.dataset = dataset;
        this.servers = servers;
        List<WriteCursors> cursors = dataset.getKeyspaces().stream()
                .map(keyspace -> new WriteCursors(keyspace, 0, 1))
                .toList();
        for (int index = 0; index < sessionCount; index++) {
            UniformRandomProvider random = seeds.split()::nextLong;
            var chooser = new OperationChooser(dataset, cursors, random);
            int homeIndex = index % Settings.SITE_COUNT;
            sessions.execute(() -> runSession(client, chooser, homeIndex, random));
        }
    }

    static String formatKey(Dataset dataset, int keyId) {
        return dataset.createKey(keyId).toString();
    }

    /** Measures the next {@code duration}. The violation count covers the whole load so far. */
    Measurement measureInterval(Duration duration) throws IOException, InterruptedException {
        readMicros.reset();
        writeMicros.reset();
        failures.reset();
        Duration startCpuTime = servers.readCpuTime();
        long startNanos = System.nanoTime();
        Thread.sleep(duration);
        Histogram reads = readMicros.getIntervalHistogram();
        Histogram writes = writeMicros.getIntervalHistogram();
        long elapsedNanos = System.nanoTime() - startNanos;
        long cpuNanos = servers.readCpuTime().minus(startCpuTime).toNanos();
        long operationCount = reads.getTotalCount() + writes.getTotalCount();
        return new Measurement(
                operationCount * NANOS_PER_SECOND / elapsedNanos,
                operationCount * NANOS_PER_SECOND / cpuNanos,
                reads.getValueAtPercentile(99) / MICROS_PER_MILLI,
                writes.getValueAtPercentile(99) / MICROS_PER_MILLI,
                failures.sum(),
                wrongValues.sum());
    }

    @Override
    public void close() {
        isRunning = false;
        sessions.close();
    }

    private void runSession(
            PeerCluster.Client client, OperationChooser chooser, int homeIndex, UniformRandomProvider random) {
        try (PeerCluster.Session session = client.openSession()) {
            while (isRunning) {
                KeyChooser keys = chooser.chooseKeyspace();
                KeyspaceLoad load = keys.getData().getLoad();
                boolean isWrite = chooser.chooseType(load) == OperationChooser.OperationType.PUT;
                int keyId = keys.chooseKey(homeIndex, isWrite);
                try {
                    if (isWrite) {
                        writeKey(session, keyId, ValueCodec.createValue(load.valueSize(), keyId, random.nextLong()));
                    } else {
                        readKey(session, keyId);
                    }
                } catch (RuntimeException driverError) {
                    failures.increment();
                }
            }
        }
    }

    private void writeKey(PeerCluster.Session session, int keyId, byte[] value) {
        String key = formatKey(dataset, keyId);
        long startNanos = System.nanoTime();
        session.putValue(key, value);
        writeMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
    }

    private void readKey(PeerCluster.Session session, int keyId) {
        String key = formatKey(dataset, keyId);
        long startNanos = System.nanoTime();
        byte[] value = session.getValue(key);
        readMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
        if (value == null
                || !ValueCodec.isIntact(dataset.getKeyspaceOf(keyId).getLoad().valueSize(), keyId, value)) {
            wrongValues.increment();
        }
    }
}
