package io.causalkv.backup.task;

import io.causalkv.backup.Futures;
import io.causalkv.backup.ParallelTasks;
import io.causalkv.backup.RetryDeadline;
import io.causalkv.backup.repository.BackupContents.UsedSegment;
import io.causalkv.backup.repository.DataFile;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.SegmentReader;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.backup.IngestionScope;
import io.causalkv.protocol.backup.RestoredRowSender;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.HeldEntry;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.write.RestoredHashes;
import io.causalkv.server.NodeContext;
import io.causalkv.storage.engine.RangeFileWriter;
import io.causalkv.storage.table.TableFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restores a node's own replicas from a repository. A file whose rows all belong to the node enters its store as it is.
 * Files commute and may repeat, so the node only remembers which it has, in memory, and while its replicas are intact.
 */
final class IngestTask {
    private static final int MAX_CONCURRENT_FILES = 3;
    private static final int PAGE_BYTES = 1 << 20;
    private static final Duration SENDER_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration SENDER_STALL_TIMEOUT = Duration.ofSeconds(30);

    /** The files that the replicas of {@code scope} have, under the random name {@code id}. */
    private record Progress(long id, String holdName, IngestionScope scope, Set<String> fileNames) {}

    private final NodeContext node;
    private final Map<Path, CompletableFuture<?>> ingestionsByFile = new ConcurrentHashMap<>();
    private @Nullable Progress lastProgress;

    IngestTask(NodeContext node) {
        this.node = node;
    }

    TaskResult checkEmpty(TaskSpec.CheckEmpty spec) throws IOException {
        try (var repository = new Repository(spec.target().address())) {
            repository.checkMainStore(spec.target().repositoryId());
        }
        visitVersions(spec.keyspaces(), (key, _) -> {
            checkKeyIsOutside(key, spec.keyspaces());
            return true;
        });
        return TaskResult.ofNumber(0);
    }

    TaskResult checkNoFields(TaskSpec.CheckNoFields spec) throws IOException {
        PurgeHold hold = LoopCalls.callProtocol(
                node, (protocol, done) -> done.accept(protocol.getIngestion().getActiveHold(spec.holdName())));
        visitVersions(hold.ingestedKeyspaces(), (key, state) -> {
            if (!hold.ingestsKeyspace(key)) {
                return true;
            }
            boolean isRestored = state.version().getWriteTime() <= spec.cutPosition();
            if (!isRestored && RestoredHashes.expiresWithHash(key, state.value())) {
                throw new IllegalArgumentException("the keyspace is not empty: " + key
                        + " was written as the restore began. Restore into a new cluster");
            }
            return !isRestored;
        });
        return TaskResult.ofNumber(0);
    }

    /** Visits the unsettled versions, and then the rows in the ranges of {@code keyspaces}, until {@code visitor} returns false for a row. */
    private void visitVersions(Set<String> keyspaces, BiPredicate<Key, Versioned> visitor) throws IOException {
        LocatorSet locators = IngestionScope.findKeyspaceRanges(keyspaces);
        List<HeldEntry> entries =
                LoopCalls.callProtocol(node, (protocol, done) -> done.accept(protocol.listUnsettled()));
        for (HeldEntry held : HeldEntry.splitBatches(entries)) {
            if (held.entry() instanceof Entry.Write write) {
                var _ = visitor.test(write.key(), write);
            }
        }
        VersionStore.RowCursor cursor = LoopCalls.callProtocol(
                node, (_, done) -> done.accept(node.getStore().openCursor(locators, -1)));
        try {
            List<Row> page;
            do {
                page = LoopCalls.callProtocol(node, (_, done) -> cursor.readRows(PAGE_BYTES, done));
            } while (!page.isEmpty() && page.stream().allMatch(row -> visitor.test(row.key(), row)));
        } finally {
            node.getEventLoop().execute(cursor::close);
        }
    }

    TaskResult ingestSegments(TaskSpec.Ingest spec, RunningTask task) throws IOException {
        Progress progress = findProgress(spec);
        if (!spec.segments().isEmpty()) {
            try (var repository = new Repository(spec.target().address())) {
                repository.checkMainStore(spec.target().repositoryId());
                var reader = new SegmentReader(repository, node.getStore()::createScratchPath);
                var pacer = new Pacer(spec.maxRowsPerSecond());
                // In the order of the segments, so that the scans' files go to the last level of the store.
                var steps = new ArrayList<Callable<Boolean>>();
                for (UsedSegment used : spec.segments()) {
                    for (DataFile file : repository.readIndex(used.segment()).files()) {
                        steps.add(() -> {
                            pacer.waitAfterWork(ingestFile(spec, progress, reader, used, file));
                            task.addRows(file.contents().rowCount());
                            return true;
                        });
                    }
                }
                ParallelTasks.runNativeTasks(steps, spec.maxRowsPerSecond() > 0 ? 1 : MAX_CONCURRENT_FILES);
            }
        }
        Futures.waitForResult(runInScope(spec, progress, () -> CompletableFuture.completedFuture(true)));
        return TaskResult.ofNumber(progress.id);
    }

    TaskResult cancelRestore(TaskSpec.Cancel spec) throws IOException {
        if (spec.sendsRows()) {
            sendRowsToPeers(spec.holdName());
        }
        Progress progress = LoopCalls.callProtocol(
                node,
                (protocol, done) -> done.accept(updateProgress(
                        spec.holdName(), spec.epoch(), protocol.getIngestion().getCancellationScope(spec.holdName()))));
        return TaskResult.ofNumber(progress.id);
    }

    private static void checkKeyIsOutside(Key key, Set<String> keyspaces) {
        if (keyspaces.isEmpty() || keyspaces.contains(key.getKeyspace())) {
            throw new IllegalArgumentException((keyspaces.isEmpty() ? "the cluster" : "the keyspace")
                    + " is not empty: the node has a value or a deletion of " + key + ". Restore into a new cluster");
        }
    }

    private Progress findProgress(TaskSpec.Ingest spec) throws IOException {
        return LoopCalls.callProtocol(node, (protocol, done) -> {
            IngestionScope scope = protocol.getIngestion().getIngestionScope(spec.holdName(), spec.cutPosition());
            Progress progress = updateProgress(spec.holdName(), spec.epoch(), scope);
            protocol.getIngestion().prepareIngestion(scope, spec.cutPosition(), () -> done.accept(progress));
        });
    }

    /** Runs on the event loop. */
    private Progress updateProgress(String holdName, int epoch, IngestionScope scope) {
        if (scope.epoch() != epoch) {
            throw new IllegalStateException("its map has epoch " + scope.epoch() + "; expected " + epoch);
        }
        // A purge that is already scheduled may not know the restore's hold.
        node.getStore().revokePurgePolicy();
        if (lastProgress == null
                || !lastProgress.holdName.equals(holdName)
                || !scope.hasSameReplicas(lastProgress.scope)) {
            lastProgress = new Progress(
                    ThreadLocalRandom.current().nextLong(), holdName, scope, ConcurrentHashMap.newKeySet());
        }
        return lastProgress;
    }

    private void sendRowsToPeers(String holdName) throws IOException {
        // The store may still be adding a file from before the cancellation.
        Futures.waitForResult(LoopCalls.composeCall(node, protocol -> {
            protocol.getIngestion().checkCancelling(holdName);
            return CompletableFuture.allOf(ingestionsByFile.values().toArray(CompletableFuture<?>[]::new))
                    .handle((_, _) -> true);
        }));
        RestoredRowSender sender = LoopCalls.callProtocol(
                node, (protocol, done) -> done.accept(protocol.getIngestion().startSender(holdName)));
        try {
            var deadline = new RetryDeadline(SENDER_STALL_TIMEOUT);
            var rowCount = new AtomicLong();
            while (!LoopCalls.<Boolean>callProtocol(
                    node, (_, done) -> done.accept(checkSender(sender, rowCount, deadline)))) {
                Futures.sleep(SENDER_POLL_INTERVAL);
            }
        } finally {
            node.getEventLoop().execute(sender::close);
        }
    }

    /** Returns whether {@code sender} has finished, and throws if it has failed. {@code rowCount} is that of the previous call. */
    private static boolean checkSender(RestoredRowSender sender, AtomicLong rowCount, RetryDeadline deadline) {
        if (sender.isFinished()) {
            return true;
        }
        if (sender.isClosed()) {
            throw new IllegalStateException("its replicas have changed during the cancellation");
        }
        if (rowCount.getAndSet(sender.getReadRowCount()) < sender.getReadRowCount()) {
            deadline.recordProgress();
        }
        deadline.recordFailure(System.nanoTime());
        if (deadline.hasPassed(System.nanoTime())) {
            throw new IllegalStateException("the nodes " + sender.listAwaitedPeerIds()
                    + " have not logged its rows; they may be unreachable, or their disks nearly full");
        }
        return false;
    }

    /** Returns the number of rows that it has read. */
    private long ingestFile(
            TaskSpec.Ingest spec, Progress progress, SegmentReader reader, UsedSegment used, DataFile file)
            throws IOException {
        LocatorSet locators = progress.scope.locators();
        Set<String> keyspaces = spec.keyspaces().isEmpty() ? file.keyspaces() : spec.keyspaces();
        if (progress.fileNames.contains(file.name())
                || !file.overlapsLocators(locators)
                || Collections.disjoint(keyspaces, file.keyspaces())) {
            return 0;
        }
        Path copy = !used.partial() && file.isInsideLocators(locators) && keyspaces.containsAll(file.keyspaces())
                ? reader.downloadFile(file)
                : copySelectedRows(
                        reader,
                        file,
                        key -> locators.contains(key.getLocator())
                                && keyspaces.contains(key.getKeyspace())
                                && (!used.partial()
                                        || used.includesKey(key, Objects.requireNonNull(spec.backupMap()))));
        if (copy != null) {
            // The store may move the file until the result is complete, even if this thread is interrupted.
            Futures.waitForResult(runInScope(spec, progress, () -> startIngestion(copy))
                    .whenCompleteAsync((_, _) -> copy.toFile().delete(), Thread::startVirtualThread));
        }
        progress.fileNames.add(file.name());
        return file.contents().rowCount();
    }

    private CompletableFuture<?> startIngestion(Path file) {
        CompletableFuture<?> ingestion = node.getStore().ingestRangeFile(file);
        ingestionsByFile.put(file, ingestion);
        return ingestion.whenComplete((_, _) -> ingestionsByFile.remove(file));
    }

    /** Returns null if no row is selected. */
    private @Nullable Path copySelectedRows(SegmentReader reader, DataFile file, Predicate<Key> isSelected)
            throws IOException {
        Path copy = node.getStore().createScratchPath();
        try (var writer = new RangeFileWriter(copy, TableFormat.selectVersion(node.getMap()))) {
            reader.readRows(file, row -> {
                if (isSelected.test(row.key())) {
                    writer.addRow(row);
                }
            });
            if (writer.getRowBytes() == 0) {
                return null;
            }
            writer.finish();
            return copy;
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(copy);
            throw e;
        }
    }

    /** Runs {@code action} on the event loop, unless the restore has ended or the replicas have changed. */
    private <T> CompletableFuture<T> runInScope(
            TaskSpec.Ingest spec, Progress progress, Supplier<CompletableFuture<T>> action) {
        return LoopCalls.composeCall(node, protocol -> {
            if (!protocol.getIngestion()
                    .getIngestionScope(spec.holdName(), spec.cutPosition())
                    .hasSameReplicas(progress.scope)) {
                throw new IllegalStateException("its replicas have changed during the restore");
            }
            if (node.getStore().isFull()) {
                throw new IllegalStateException("its disk is nearly full, or its writes are backed up");
            }
            return action.get();
        });
    }
}
