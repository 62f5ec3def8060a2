package io.causalkv.backup.task;

import io.causalkv.backup.Futures;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.Routes;
import io.causalkv.backup.repository.Segment;
import io.causalkv.backup.repository.SegmentWriter;
import io.causalkv.backup.store.ObjectSink;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.backup.ExportException;
import io.causalkv.protocol.backup.ExportResult;
import io.causalkv.protocol.backup.ShardExport;
import io.causalkv.protocol.model.Row;
import io.causalkv.server.NodeContext;
import io.causalkv.storage.table.TableFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a {@link ShardExport} as a segment. A node compresses one at a time, which bounds its cost to clients. */
final class ExportTask {
    /** A cut's rows are sorted in pieces of this size on the heap, and each piece makes a file. */
    private static final long MAX_SORTED_BYTES = 16 << 20;

    private static final int ROW_HEAP_OVERHEAD_BYTES = 128;
    private static final int RELEASE_0_4_FEATURE_LEVEL = 5;
    private static final Comparator<Row> NEWEST_FIRST =
            Comparator.comparing(Row::key).thenComparing(Row::version, Comparator.reverseOrder());

    private record Opened(ShardExport export, ClusterMap map) {}

    private final NodeContext node;
    private final Semaphore writerPermit = new Semaphore(1, true);

    ExportTask(NodeContext node) {
        this.node = node;
    }

    TaskResult exportSegment(TaskSpec.Export spec, RunningTask task) throws IOException {
        // A cut must open before its position, however long it then waits for the writer.
        CompletableFuture<Opened> opening = LoopCalls.startCall(
                node,
                (protocol, done) ->
                        done.accept(new Opened(protocol.getExports().openExport(spec.request()), protocol.getMap())));
        try {
            Opened opened = Futures.waitForResult(opening);
            // Waiting for a late stream does not need the permit, and a failure must not queue behind other exports.
            List<Row> firstPage = Futures.waitForResult(readRows(opened.export));
            // The snapshot of a cut may be taken under a later map than that of its start.
            checkMap(spec, LoopCalls.callProtocol(node, (protocol, done) -> done.accept(protocol.getMap())));
            if (firstPage.isEmpty()) {
                return new TaskResult(0, fetchResult(opened.export), null);
            }
            writerPermit.acquire();
            try (var output = new Output(spec.target(), task)) {
                return writeSegment(spec, opened, firstPage, output, task);
            } finally {
                writerPermit.release();
            }
        } catch (InterruptedException _) {
            throw Futures.createInterruption();
        } finally {
            var _ = opening.thenAcceptAsync(opened -> opened.export.cancelExport(), node.getEventLoop());
        }
    }

    private static void checkMap(TaskSpec.Export spec, ClusterMap map) {
        int featureLevel = map.getProperties().featureLevel();
        // An older command would neither apply the tombstones of hashes, nor mark a repository as having them.
        if (featureLevel > Objects.requireNonNullElse(spec.maxFeatureLevel(), RELEASE_0_4_FEATURE_LEVEL)) {
            throw new IllegalArgumentException("the cluster has feature level " + featureLevel
                    + ", whose rows this command cannot back up or export. Use the command line of the nodes' release");
        }
        if (spec.restrictions() != null && !spec.restrictions().equals(Routes.findRestrictions(map))) {
            throw new ExportException(
                    "the regions of a keyspace differ from those for which the backup has chosen its stores",
                    ExportException.Kind.UNAVAILABLE);
        }
    }

    private TaskResult writeSegment(
            TaskSpec.Export spec, Opened opened, List<Row> firstPage, Output output, RunningTask task)
            throws IOException {
        int shardId = spec.request().shardId();
        boolean isCut = spec.request().cursor() != null;
        var pacer = new Pacer(spec.maxBytesPerSecond());
        try (var writer = new SegmentWriter(
                output, spec.segmentName(), spec.routes(), opened.map.getLocators(id -> id == shardId))) {
            var unsortedRows = new ArrayList<Row>();
            long unsortedBytes = 0;
            for (List<Row> page = firstPage; !page.isEmpty(); ) {
                CompletableFuture<List<Row>> nextPage = readRows(opened.export);
                long pageBytes = page.stream().mapToLong(Row::getByteCount).sum();
                if (isCut) {
                    unsortedRows.addAll(page);
                    unsortedBytes += pageBytes + (long) ROW_HEAP_OVERHEAD_BYTES * page.size();
                } else {
                    for (Row row : page) {
                        writer.addRow(row);
                    }
                }
                if (unsortedBytes >= MAX_SORTED_BYTES) {
                    writeUnsortedRows(unsortedRows, writer);
                    unsortedBytes = 0;
                }
                task.addRows(page.size());
                pacer.waitAfterWork(pageBytes);
                page = Futures.waitForResult(nextPage);
            }
            ExportResult result = fetchResult(opened.export);
            writeUnsortedRows(unsortedRows, writer);
            Segment segment =
                    writer.finishSegment(shardId, opened.map.getShards().size(), spec.generation(), isCut);
            return new TaskResult(0, result, segment);
        }
    }

    /** Writes the newest version of each key, and clears {@code rows}. */
    private static void writeUnsortedRows(List<Row> rows, SegmentWriter writer) throws IOException {
        rows.sort(NEWEST_FIRST);
        for (int index = 0; index < rows.size(); index++) {
            if (index == 0 || !rows.get(index - 1).key().equals(rows.get(index).key())) {
                writer.addRow(rows.get(index));
            }
        }
        writer.finishFiles();
        rows.clear();
    }

    private CompletableFuture<List<Row>> readRows(ShardExport export) {
        return LoopCalls.startCall(node, (_, done) -> export.readRows(done));
    }

    private ExportResult fetchResult(ShardExport export) throws IOException {
        return LoopCalls.callProtocol(node, (_, done) -> done.accept(export.getResult()));
    }

    /** The stores of a repository, or else the command. */
    private final class Output implements SegmentWriter.Environment, AutoCloseable {
        private final @Nullable Repository repository;
        private final long repositoryId;
        private final RunningTask task;
        private final Set<String> checkedRegions = new HashSet<>();

        Output(TaskSpec.@Nullable Target target, RunningTask task) {
            this.task = task;
            repository = target == null ? null : new Repository(target.address());
            repositoryId = target == null ? 0 : target.repositoryId();
        }

        @Override
        public ObjectSink openSink(String region) throws IOException {
            if (repository == null) {
                return task;
            }
            if (checkedRegions.add(region)) {
                repository.checkStore(region, repositoryId);
            }
            return repository.getStore(region);
        }

        @Override
        public int getTableVersion() {
            return TableFormat.selectVersion(node.getMap());
        }

        @Override
        public Path createScratchPath() throws IOException {
            return node.getStore().createScratchPath();
        }

        @Override
        public void close() {
            if (repository != null) {
                repository.close();
            }
        }
    }
}
