package io.causalkv.audit.fault;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Samples each node's resident memory, file handles and disk use into a CSV file. */
public final class ResourceSampler implements Closeable {
    private static final int INTERVAL_SECONDS = 10;
    /** In a shorter run the heaps and logs have not reached their size yet. */
    private static final Duration MIN_JUDGED_DURATION = Duration.ofMinutes(15);

    private static final double MAX_GROWTH_FACTOR = 1.25;

    private final LocalCluster cluster;
    private final PrintWriter output;
    private final List<Sample> samples = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final long startNanos = System.nanoTime();

    private record Sample(long seconds, long residentMib, long handleCount, long diskMib) {}

    @SuppressWarnings("FutureReturnValueIgnored") // Closing the executor cancels the task.
    public ResourceSampler(LocalCluster cluster, Path file) throws IOException {
        this.cluster = cluster;
        output = new PrintWriter(Files.newBufferedWriter(file), true);
        output.println("seconds,node,pid,resident_mib,file_handles,disk_mib");
        executor.scheduleAtFixedRate(this::sampleNodes, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns the peaks in each third of the run, and reports a resource whose last peak is well above the others. */
    public List<String> checkGrowth(Findings findings) {
        return List.of(
                checkResource("resident memory (MiB)", Sample::residentMib, findings),
                checkResource("file handles", Sample::handleCount, findings),
                checkResource("disk use (MiB)", Sample::diskMib, findings));
    }

    @Override
    public void close() {
        executor.close();
        output.close();
    }

    private String checkResource(String name, ToLongFunction<Sample> resource, Findings findings) {
        long totalSeconds = samples.stream().mapToLong(Sample::seconds).max().orElse(0) + 1;
        long[] peaks = new long[3];
        for (Sample sample : samples) {
            int third = (int) (sample.seconds() * peaks.length / totalSeconds);
            peaks[third] = Math.max(peaks[third], resource.applyAsLong(sample));
        }
        String summary = "highest %s of a node, by third of the run: %s".formatted(name, Arrays.toString(peaks));
        if (totalSeconds >= MIN_JUDGED_DURATION.toSeconds()
                && peaks[2] > MAX_GROWTH_FACTOR * Math.max(peaks[0], peaks[1])) {
            findings.addViolation(Rule.RESOURCE_GROWTH, HistoryClock.readMicros(), summary);
        }
        return summary;
    }

    private void sampleNodes() {
        try {
            cluster.listNodes().stream().filter(node -> node.pid() != null).forEach(this::sampleNode);
        } catch (IOException e) {
            FaultControl.logEvent("cannot list the nodes: " + e);
        }
    }

    private void sampleNode(NodeInfo node) {
        Path process = Path.of("/proc", String.valueOf(node.pid()));
        try (Stream<Path> handles = Files.list(process.resolve("fd"));
                Stream<Path> files = Files.walk(Path.of(node.dataDirectory()))) {
            long residentKib = Files.readAllLines(process.resolve("status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
            var sample = new Sample(
                    TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                    residentKib >> 10,
                    handles.count(),
                    files.mapToLong(file -> file.toFile().length()).sum() >> 20);
            samples.add(sample);
            output.printf(
                    Locale.ROOT,
                    "%d,%s/%d,%d,%d,%d,%d%n",
                    sample.seconds(),
                    node.site(),
                    node.index(),
                    node.pid(),
                    sample.residentMib(),
                    sample.handleCount(),
                    sample.diskMib());
        } catch (IOException | UncheckedIOException ignored) {
            // A fault ended the process or deleted a file meanwhile.
        }
    }
}
