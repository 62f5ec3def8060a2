package io.causalkv.bench.admin;

import io.causalkv.bench.plan.RunClock;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Reads every node's status once a second, and adds up its resource usage across restarts. It reads during the warm-up
 * too, because the first status makes a node load classes and recompile code. Thread-safe.
 */
public final class NodeMonitor implements AutoCloseable {
    /** Faults begin on whole seconds, so a reading just before one misses little of a killed process's usage. */
    private static final long LEAD_MICROS = 50_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    /** How long after the end a node that does not answer is asked for its last reading. */
    private static final int FINAL_READING_SECONDS = 5;

    private final TargetCluster cluster;
    private final RunClock clock;
    private final int durationSeconds;
    private final AtomicLongArray residentBytesBySecond;
    private final AtomicLongArray heapBytesBySecond;
    private final FutureTask<Double> stealFraction;
    private final Map<Integer, Poller> pollers = new ConcurrentSkipListMap<>();

    public NodeMonitor(TargetCluster cluster, RunClock clock, int durationSeconds) {
        this.cluster = cluster;
        this.clock = clock;
        this.durationSeconds = durationSeconds;
        residentBytesBySecond = new AtomicLongArray(durationSeconds);
        heapBytesBySecond = new AtomicLongArray(durationSeconds);
        stealFraction = new FutureTask<>(new StealMeter(clock, durationSeconds));
        Thread.startVirtualThread(stealFraction);
        startPollers();
    }

    /** Returns the CPU time of all nodes in one second of the run, in seconds. */
    public double getCpuCores(int second) {
        return pollers.keySet().stream()
                .mapToDouble(nodeId -> getCpuCores(nodeId, second))
                .sum();
    }

    /** As {@link #getCpuCores(int)}, for one node. */
    public double getCpuCores(int nodeId, int second) {
        Poller poller = pollers.get(nodeId);
        return poller == null ? 0 : poller.cpuNanosBySecond.get(second) / 1e9;
    }

    /** Returns {@code SITE/INDEX}, or the id of a node that the monitor has not seen in a map. */
    public String formatNode(int nodeId) {
        Poller poller = pollers.get(nodeId);
        return poller == null ? Integer.toString(nodeId) : cluster.formatNode(poller.node);
    }

    /** Returns the resident memory of the nodes that answered at the end of {@code second}. */
    public long getResidentBytes(int second) {
        return residentBytesBySecond.get(second);
    }

    /** As {@link #getResidentBytes}, for the used heap, garbage included. */
    public long getHeapBytes(int second) {
        return heapBytesBySecond.get(second);
    }

    /** Waits for the last readings. */
    public List<NodeUsage> awaitUsage() throws InterruptedException {
        for (Poller poller : pollers.values()) {
            poller.thread.join();
        }
        return pollers.values().stream().map(Poller::getUsage).toList();
    }

    /** Waits for the end of the run. See {@link StealMeter}. */
    public double awaitStealFraction() throws InterruptedException {
        try {
            return stealFraction.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("cannot read the machine's CPU times", e);
        }
    }

    @Override
    public void close() {
        stealFraction.cancel(true);
        pollers.values().forEach(poller -> poller.thread.interrupt());
    }

    private synchronized void startPollers() {
        for (Node node : cluster.getMap().getNodes()) {
            if (!pollers.containsKey(node.id())) {
                var poller = new Poller(node);
                poller.thread.start();
                pollers.put(node.id(), poller);
            }
        }
    }

    private final class Poller {
        private final Node node;
        private final Thread thread = Thread.ofVirtual().unstarted(this::pollNode);
        private final AtomicLongArray cpuNanosBySecond = new AtomicLongArray(durationSeconds);
        private @Nullable NodeStatus previous;
        private int previousSecond = Integer.MIN_VALUE;
        private long cpuNanos;
        private long maxResidentBytes;
        private long peerSentBytes;
        private long diskWrittenBytes;
        private long diskReadBytes;
        private long storeBytes;
        private long diskLookupCount;
        private long lookupDiskReadCount;
        private double gcMillis;
        private int restartCount;

        Poller(Node node) {
            this.node = node;
        }

        NodeUsage getUsage() {
            return new NodeUsage(
                    cluster.formatNode(node),
                    cpuNanos / 1e9 / durationSeconds,
                    maxResidentBytes,
                    peerSentBytes,
                    diskWrittenBytes,
                    diskReadBytes,
                    storeBytes,
                    diskLookupCount,
                    lookupDiskReadCount,
                    Math.round(gcMillis),
                    restartCount);
        }

        private void pollNode() {
            try {
                while (previousSecond < durationSeconds
                        && RunClock.toSecond(clock.getMicros()) < durationSeconds + FINAL_READING_SECONDS) {
                    try (AdminClient client = cluster.connectNode(node, TIMEOUT)) {
                        pollConnection(client);
                    } catch (IOException e) {
                        // The node is down. Its next reading covers the gap.
                        Thread.sleep(Duration.ofMillis(500));
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }

        private void pollConnection(AdminClient client) throws IOException, InterruptedException {
            while (previousSecond < durationSeconds) {
                int second = Math.max(previousSecond + 1, RunClock.toSecond(clock.getMicros() + LEAD_MICROS) + 1);
                clock.sleepUntil(second * RunClock.MICROS_PER_SECOND - LEAD_MICROS);
                NodeStatus status = client.fetchStatus();
                // A node that was paused answers late.
                second = Math.max(second, RunClock.toSecond(clock.getMicros() + LEAD_MICROS));
                if (second > 0) {
                    addReading(status, second);
                }
                boolean hasNewMap = previous == null || previous.epoch() != status.epoch();
                previous = status;
                previousSecond = second;
                if (hasNewMap) {
                    cluster.refreshMap(client, status.epoch());
                    startPollers();
                }
            }
        }

        /** Spreads what was consumed since the previous reading evenly, and adds the part that is within the run. */
        private void addReading(NodeStatus status, int second) {
            NodeStatus baseline = previous;
            if (baseline != null
                    && (baseline.pid() != status.pid() || baseline.uptimeMillis() > status.uptimeMillis())) {
                restartCount++;
                baseline = null;
            }
            int firstSecond = Math.max(previousSecond, second - 1 - (int) (status.uptimeMillis() / 1000));
            int secondCount = second - firstSecond;
            long cpuIncrease = status.processCpuNanos() - (baseline == null ? 0 : baseline.processCpuNanos());
            for (int index = Math.max(0, firstSecond); index < Math.min(second, durationSeconds); index++) {
                cpuNanosBySecond.addAndGet(index, cpuIncrease / secondCount);
                cpuNanos += cpuIncrease / secondCount;
                peerSentBytes += computeIncrease(baseline, status, "peer_sent_bytes_total") / secondCount;
                diskWrittenBytes += computeIncrease(baseline, status, "process_disk_written_bytes_total") / secondCount;
                diskReadBytes += computeIncrease(baseline, status, "process_disk_read_bytes_total") / secondCount;
                diskLookupCount += computeIncrease(baseline, status, "storage_batched_lookups_total") / secondCount;
                lookupDiskReadCount += (computeIncrease(baseline, status, "storage_batched_disk_reads_total")
                                + computeIncrease(baseline, status, "storage_unbatched_reads_total"))
                        / secondCount;
                gcMillis += (double) computeIncrease(baseline, status, "process_gc_millis_total") / secondCount;
            }
            storeBytes = getMetric(status, "storage_store_disk_bytes");
            long residentBytes = getMetric(status, "process_resident_bytes");
            maxResidentBytes = Math.max(maxResidentBytes, residentBytes);
            if (second <= durationSeconds) {
                residentBytesBySecond.addAndGet(second - 1, residentBytes);
                heapBytesBySecond.addAndGet(second - 1, getMetric(status, "process_heap_bytes"));
            }
        }

        private static long computeIncrease(@Nullable NodeStatus baseline, NodeStatus status, String metric) {
            return getMetric(status, metric) - (baseline == null ? 0 : getMetric(baseline, metric));
        }

        private static long getMetric(NodeStatus status, String metric) {
            return status.metrics().getOrDefault(metric, 0L);
        }
    }
}
