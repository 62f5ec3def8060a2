package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.backup.BackupChain;
import io.causalkv.protocol.backup.BackupRun;
import io.causalkv.protocol.backup.ExportException;
import io.causalkv.protocol.backup.ShardExport;
import io.causalkv.protocol.message.LogRecord.BackupHold;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CausalPast;
import io.causalkv.simulator.oracle.CutChecker;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Takes a chain of incremental backups, one after another, and gives each to a {@link CutChecker}. */
public final class SimulatedBackups {
    private static final long POLL_MICROS = 100 * MILLISECOND;
    private static final long TASK_TIMEOUT_MICROS = 2 * SECOND;
    private static final long HOLD_ID = 1;

    private record Segment(long generation, List<Row> rows) {}

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final WriteLedger ledger;
    private final CutChecker checker;
    private final SeededRandom random;
    private final List<Segment> segments = new ArrayList<>();
    private final List<RecordedSource> sources = new ArrayList<>();
    private final long scanBytes;

    private BackupChain chain = BackupChain.EMPTY;
    private @Nullable BackupRun run;
    private CausalPast acknowledgedPast;
    private BackupRun.@Nullable Cut lastCut;
    private Map<Key, Row> lastRows = Map.of();
    private boolean isRunRequested;
    private boolean isRepeating;
    private int scanCount;

    public SimulatedBackups(SimulatedCluster cluster, WriteLedger ledger, SeededRandom random) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.random = random;
        environment = cluster.getEnvironment();
        checker = new CutChecker(ledger, cluster::hasReachedTime);
        acknowledgedPast = ledger.createEmptyPast();
        scanBytes = random.drawOne(500L, 1L << 30);
        pollRun();
    }

    /** Begins a backup, which goes on until it has a cut. */
    public void requestBackup() {
        isRunRequested = true;
    }

    /** Sets whether each backup is followed by another, after a random delay. */
    public void setRepeating(boolean value) {
        isRepeating = value;
    }

    /** Returns why a requested backup has not ended, if one has not. */
    public Optional<String> findPendingBackup() {
        return run != null
                ? Optional.of("the backup has no cut: " + run.getProblem())
                : Optional.of("the backup has not begun").filter(_ -> isRunRequested);
    }

    public BackupRun.Cut getLastCut() {
        return Objects.requireNonNull(lastCut);
    }

    public Map<Key, Row> getLastRows() {
        return lastRows;
    }

    /** Returns each complete backup, as {@code restore --lost-shards} reads it. */
    public List<RecordedSource> listSources() {
        return List.copyOf(sources);
    }

    /** Returns the number of scans so far. An incremental backup adds none. */
    public int getScanCount() {
        return scanCount;
    }

    /** Returns the number of rows in all exports so far. */
    public int countExportedRows() {
        return segments.stream().mapToInt(segment -> segment.rows.size()).sum();
    }

    /** Abandons the running backup, and lets the nodes purge their tombstones. */
    public void releaseHolds() {
        isRepeating = false;
        isRunRequested = false;
        run = null;
        sendHolds(_ -> 0, 0);
    }

    private void pollRun() {
        environment.events().scheduleAfter(POLL_MICROS, this::pollRun);
        isRunRequested |= isRepeating && run == null && random.drawChance(0.1);
        BackupRun.ClusterView view = run == null && !isRunRequested ? null : fetchView();
        if (view == null) {
            return;
        }
        if (run == null) {
            isRunRequested = false;
            acknowledgedPast = checker.captureAcknowledgedWrites();
            sendHolds(_ -> 0, Long.MAX_VALUE);
            run = new BackupRun(chain, cluster.getMap(), cluster.getConfig().maxClockAheadMicros(), scanBytes);
        }
        BackupRun current = run;
        current.startTasks(view).forEach(task -> new TaskExecution(current, task).start());
        BackupRun.Cut cut = current.getCut();
        if (cut != null) {
            finishRun(current, cut);
        }
    }

    private BackupRun.@Nullable ClusterView fetchView() {
        SimulatedNode node = random.drawElement(cluster.getNodes());
        NodeDiagnostics state = node.isRunning() ? node.getProtocol().getDiagnostics() : null;
        // A paused node would answer late, but with the time of its answer.
        return state == null || !state.available() || state.timeMicros() < cluster.getClusterTimeMicros() - POLL_MICROS
                ? null
                : new BackupRun.ClusterView(cluster.getMap(), state.liveNodes(), state.timeMicros());
    }

    private void finishRun(BackupRun finished, BackupRun.Cut cut) {
        ClusterMap map = finished.getMap();
        chain = finished.getChain();
        run = null;
        lastCut = cut;
        var rowsByKey = new HashMap<Key, Row>();
        for (Segment segment : segments) {
            for (Row row : segment.rows) {
                int shardId = Objects.requireNonNull(map.findShard(row.key().getLocator()))
                        .id();
                if (chain.includesExport(segment.generation, shardId)) {
                    rowsByKey.merge(row.key(), row, Row::merge);
                }
            }
        }
        lastRows = rowsByKey;
        sources.add(createSource(cut.position()));
        boolean isComplete = cut.incompleteOrigins().isEmpty();
        environment.traceOperation(() -> "backup " + cut + " of " + chain);
        environment.counters().incrementSum(isComplete ? "backup.complete_cuts" : "backup.incomplete_cuts");
        checker.checkCut(isComplete ? acknowledgedPast : ledger.createEmptyPast(), rowsByKey, cut.position());
        sendHolds(nodeId -> chain.findHoldPosition(map, nodeId), Long.MAX_VALUE);
    }

    private RecordedSource createSource(long cutPosition) {
        var copy = new RecordedSource.ShardCopy(
                SourceState.createForBackup(
                        chain.shards().stream()
                                .map(BackupChain.ShardProgress::purgeHorizon)
                                .toList(),
                        chain.findSettledPosition(_ -> true)),
                lastRows.values().stream()
                        .sorted(Comparator.comparing(Row::key))
                        .map(row -> SourceRow.createStored(
                                Row.of(row.key(), row, cutPosition, List.of()), Context.of(0, cutPosition)))
                        .toList());
        return new RecordedSource("the backup at " + cutPosition, _ -> copy);
    }

    private void sendHolds(IntToLongFunction positionByNodeId, long expiryPosition) {
        for (SimulatedNode node : cluster.getNodes()) {
            var hold = new BackupHold(HOLD_ID, positionByNodeId.applyAsLong(node.getId()), expiryPosition, 0);
            node.runAction(protocol -> {
                if (FeatureLevels.hasLevel5(protocol.getMap())) {
                    protocol.getExports().changeHold(hold, () -> {});
                }
            });
        }
    }

    /** Reads one export with delays, and gives it up if its node stops answering. */
    private final class TaskExecution {
        private final BackupRun owner;
        private final BackupRun.Task task;
        private final SimulatedNode node;
        private final List<Row> rows = new ArrayList<>();
        private @Nullable ProtocolNode process;
        private boolean isFinished;

        TaskExecution(BackupRun owner, BackupRun.Task task) {
            this.owner = owner;
            this.task = task;
            node = cluster.getNode(task.nodeId());
        }

        void start() {
            environment
                    .events()
                    .scheduleAfter(
                            random.nextLong(50 * MILLISECOND),
                            () -> node.runAction(protocol -> {
                                if (!isFinished) {
                                    process = protocol;
                                    readRows(protocol.getExports().openExport(task.request()));
                                }
                            }));
            environment.events().scheduleAfter(TASK_TIMEOUT_MICROS, this::checkProcess);
        }

        @SuppressWarnings("ReferenceEquality")
        private boolean isProcessRunning() {
            return node.isRunning() && node.getProtocol() == process;
        }

        private void checkProcess() {
            if (isFinished) {
                return;
            }
            if (isProcessRunning()) {
                environment.events().scheduleAfter(TASK_TIMEOUT_MICROS, this::checkProcess);
            } else {
                fail(new ExportException(node + " does not answer", ExportException.Kind.UNAVAILABLE));
            }
        }

        private void readRows(ShardExport source) {
            source.readRows(page -> {
                rows.addAll(page);
                if (page.isEmpty()) {
                    finish(source);
                    return;
                }
                environment
                        .events()
                        .scheduleAfter(
                                random.nextLong(10 * MILLISECOND),
                                () -> node.runAction(_ -> {
                                    if (isProcessRunning()) {
                                        readRows(source);
                                    }
                                }));
            });
        }

        private void finish(ShardExport source) {
            if (isFinished) {
                return;
            }
            try {
                owner.handleResult(task, source.getResult());
                isFinished = true;
                segments.add(new Segment(task.generation(), rows));
                scanCount += task.request().cursor() == null ? 1 : 0;
                environment
                        .counters()
                        .incrementSum(task.request().cursor() == null ? "backup.scans" : "backup.changes");
            } catch (ExportException e) {
                fail(e);
            }
        }

        private void fail(ExportException failure) {
            isFinished = true;
            environment.traceOperation(() -> "backup: " + failure.getMessage());
            environment.counters().incrementSum("backup.failure", failure.getKind());
            owner.handleFailure(task, failure);
        }
    }
}
