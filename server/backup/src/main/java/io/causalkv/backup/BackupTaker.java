package io.causalkv.backup;

import static io.causalkv.topology.placement.PlacementReport.formatNode;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.BackupWriter;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PartBuilder;
import io.causalkv.backup.source.RemoteSource;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.backup.BackupSource;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Takes a {@link DirectoryBackup} of a cluster below feature level 5. See {@code BackupSource} for the method. */
public final class BackupTaker {
    private static final int LEASE_RENEWAL_SECONDS = 5;
    private static final int MAX_PASSES_PER_CUT = 8;
    private static final int MAX_CUT_ATTEMPTS = 3;

    /** A map can follow a change that is reported as complete, and reaches the nodes at different times. */
    private static final int MAX_MAP_ATTEMPTS = 4;

    private static final Duration MAP_PROPAGATION_DELAY = Duration.ofSeconds(1);

    /** After a pass this short, the final one will fit well within the hold. */
    private static final Duration SHORT_PASS = Duration.ofSeconds(2);

    private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final long TOTAL_BUFFER_BYTES = 256L << 20;

    private final ClusterMap map;
    private final BackupWriter writer;
    private final Progress progress;
    private final List<Copy> copies = new ArrayList<>();
    private final AtomicLong versionCount = new AtomicLong();
    private final Map<Integer, Long> horizonsByShardId = new TreeMap<>();

    private record Copy(RemoteSource source, PartBuilder part) {}

    private interface Step<T> {
        T run(Copy copy) throws IOException, InterruptedException;
    }

    private BackupTaker(ClusterMap map, BackupWriter writer, Progress progress) {
        this.map = map;
        this.writer = writer;
        this.progress = progress;
    }

    /**
     * Writes a backup into {@code directory}, which must be absent or empty. A failure deletes the files of this call.
     * If the cluster map changes, the backup starts again, up to {@link #MAX_MAP_ATTEMPTS} times in all.
     *
     * @param seed an available node
     * @param connector opens connections with the admin right on all keyspaces
     */
    public static Manifest takeBackup(
            NodeConnection seed, Function<Node, NodeConnection> connector, BackupDirectory directory, Progress progress)
            throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return takeBackupOnce(seed, connector, directory, progress);
            } catch (IOException e) {
                if (attempt == MAX_MAP_ATTEMPTS
                        || !String.valueOf(e.getMessage()).endsWith(BackupSource.MAP_CHANGED_MESSAGE)) {
                    throw e;
                }
                LockSupport.parkNanos(MAP_PROPAGATION_DELAY.toNanos());
            }
        }
    }

    private static Manifest takeBackupOnce(
            NodeConnection seed, Function<Node, NodeConnection> connector, BackupDirectory directory, Progress progress)
            throws IOException {
        ClusterMap map = seed.fetchMap().join();
        checkMembersAreLive(map, seed.fetchState().join());
        try (BackupWriter writer = directory.createWriter()) {
            var taker = new BackupTaker(map, writer, progress);
            return taker.writeFiles(taker.copyShards(connector));
        }
    }

    /** The writes of a node that is down may be undecided, so no cut after its failure is known to be closed. */
    private static void checkMembersAreLive(ClusterMap map, Reply.NodeState seed) throws IOException {
        NodeSet liveNodes = seed.available() ? seed.liveNodes() : NodeSet.EMPTY;
        List<String> downNodes = map.getShards().stream()
                .flatMap(shard -> shard.members().stream())
                .filter(member -> member.isServing() && !liveNodes.contains(member.nodeId()))
                .map(member -> formatNode(map, member.nodeId()))
                .distinct()
                .sorted()
                .toList();
        if (!downNodes.isEmpty()) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "a consistent cut needs every node, and %d are not serving: %s. Restart or replace them",
                    downNodes.size(),
                    String.join(", ", downNodes.subList(0, Math.min(downNodes.size(), 12)))));
        }
    }

    /** Returns the shards to read from each node, spread evenly. */
    private Map<Integer, List<Integer>> assignShards() throws IOException {
        Map<Integer, List<Integer>> shardsByNode = new TreeMap<>();
        for (Shard shard : map.getShards()) {
            int nodeId = shard.members().stream()
                    .filter(Member::isServing)
                    .map(Member::nodeId)
                    .min(Comparator.comparingInt(
                            id -> shardsByNode.getOrDefault(id, List.of()).size()))
                    .orElseThrow(() ->
                            new IOException(String.format(Locale.ROOT, "shard %d has no serving replica", shard.id())));
            shardsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(shard.id());
        }
        return shardsByNode;
    }

    /** Reads passes until they form a cut, and returns its position. */
    private long copyShards(Function<Node, NodeConnection> connector) throws IOException {
        Map<Integer, List<Integer>> shardsByNode = assignShards();
        long bufferBytes = Math.max(1 << 20, TOTAL_BUFFER_BYTES / shardsByNode.size());
        shardsByNode.forEach((nodeId, shardIds) -> copies.add(new Copy(
                new RemoteSource(formatNode(map, nodeId), connector.apply(map.getNode(nodeId)), shardIds),
                writer.createPart(copies.size(), bufferBytes))));
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleWithFixedDelay(
                    () -> copies.forEach(copy -> copy.source.renewLease()),
                    LEASE_RENEWAL_SECONDS,
                    LEASE_RENEWAL_SECONDS,
                    TimeUnit.SECONDS);
            runOnAll(copy -> {
                copy.source.open(map.getEpoch());
                return true;
            });
            long lastCutPosition = 0;
            for (int attempt = 0; attempt < MAX_CUT_ATTEMPTS; attempt++) {
                copyUntilPassIsShort();
                // The passes of a failed attempt have yielded writes up to its position.
                long cutPosition =
                        Math.max(lastCutPosition, Collections.max(runOnAll(copy -> copy.source.holdSettling())));
                lastCutPosition = cutPosition;
                if (!runOnAll(copy -> copyFinalPass(copy, cutPosition)).contains(false)) {
                    runOnAll(copy -> copy.source.fetchPurgeHorizons()).forEach(horizonsByShardId::putAll);
                    return cutPosition;
                }
            }
            throw new IOException(String.format(
                    Locale.ROOT,
                    "no consistent cut in %d attempts: writes arrive faster than this machine copies them,"
                            + " or replicas are catching up",
                    MAX_CUT_ATTEMPTS));
        } finally {
            copies.stream().map(copy -> copy.source.close()).toList().forEach(CompletableFuture::join);
        }
    }

    private void copyUntilPassIsShort() throws IOException {
        for (int passCount = 0; passCount < MAX_PASSES_PER_CUT; passCount++) {
            long startNanos = System.nanoTime();
            runOnAll(copy -> {
                copy.source.startPass();
                readPass(copy);
                return true;
            });
            if (System.nanoTime() - startNanos < SHORT_PASS.toNanos()) {
                return;
            }
        }
    }

    private boolean copyFinalPass(Copy copy, long cutPosition) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + STREAM_TIMEOUT.toNanos();
        while (!copy.source.startFinalPass(cutPosition)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(String.format(
                        Locale.ROOT,
                        "%s has not received all writes up to the cut after %d s; one of its peers is down",
                        copy.source.getNodeName(),
                        STREAM_TIMEOUT.toSeconds()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
        readPass(copy);
        return copy.source.finishCut(cutPosition);
    }

    private void readPass(Copy copy) throws IOException {
        copy.source.readPass(item -> {
            copy.part.addItem(item);
            progress.reportProgress("Copying", versionCount.incrementAndGet(), Progress.UNKNOWN_TOTAL);
        });
    }

    private Manifest writeFiles(long cutPosition) throws IOException {
        progress.reportProgress("Sorting", versionCount.get(), Progress.UNKNOWN_TOTAL);
        List<Callable<Manifest.Part>> merges = copies.stream()
                .<Callable<Manifest.Part>>map(copy -> copy.part::finishPart)
                .toList();
        // Each merge has dozens of files open.
        List<Manifest.Part> parts =
                ParallelTasks.runTasks(merges, Math.min(8, Runtime.getRuntime().availableProcessors()));
        List<String> keyspaces = copies.stream()
                .flatMap(copy -> copy.part.getKeyspaces().stream())
                .toList();
        Manifest manifest = Manifest.createManifest(
                map.getClusterId(),
                cutPosition,
                parts,
                Residency.findRestrictions(map, keyspaces),
                List.copyOf(horizonsByShardId.values()));
        writer.writeManifest(manifest);
        return manifest;
    }

    private <T> List<T> runOnAll(Step<T> step) throws IOException {
        return ParallelTasks.runTasks(
                copies.stream().<Callable<T>>map(copy -> () -> step.run(copy)).toList(), copies.size());
    }
}
