package io.causalkv.backup.repository;

import io.causalkv.backup.Futures;
import io.causalkv.backup.store.ObjectSink;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.engine.RangeFileWriter;
import io.causalkv.storage.table.TableFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Writes the objects of one {@link Segment}. It compresses the next file while it uploads one. Not thread-safe. */
public final class SegmentWriter implements Closeable {
    private static final long MAX_FILE_ROW_BYTES = 64 << 20;

    /** What a writer uses of its node. */
    public interface Environment {
        /** Returns the store of a key of {@link RepositoryAddress#urlsByRegion}. */
        ObjectSink openSink(String region) throws IOException;

        Path createScratchPath() throws IOException;

        /** Returns the format of the files, which a restore links into its stores. */
        default int getTableVersion() {
            return TableFormat.LEVEL_5_VERSION;
        }
    }

    private final Environment environment;
    private final String name;
    private final Routes routes;
    private final LocatorSet shardLocators;
    private final Map<String, OpenFile> filesByPolicy = new HashMap<>();
    private final Map<String, Set<String>> homesByKeyspace = new TreeMap<>();
    private final List<DataFile> files = new ArrayList<>();
    private final List<Path> scratchFiles = new ArrayList<>();
    private final ExecutorService uploader = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("backup-upload").daemon().factory());
    private final Map<String, ObjectSink> sinksByFileName = new LinkedHashMap<>();
    private @Nullable Future<?> upload;
    private boolean isFinished;

    private final class OpenFile {
        private final Path path;
        private final String region;
        private final RangeFileWriter writer;
        private final List<DataFile.Run> runs = new ArrayList<>();
        private final Set<String> keyspaces = new TreeSet<>();
        private long runStart;
        private long runLimit = -1;
        private long lastPartition;

        OpenFile(String region) throws IOException {
            this.region = region;
            path = environment.createScratchPath();
            scratchFiles.add(path);
            writer = new RangeFileWriter(path, environment.getTableVersion());
        }

        void addRow(Row row, String keyspace) throws IOException {
            long partition = Locator.toPartition(row.key().getLocator());
            if (partition > runLimit) {
                finishRun();
                runStart = partition;
                runLimit = shardLocators.findRunEnd(partition);
            }
            lastPartition = partition;
            keyspaces.add(keyspace);
            writer.addRow(row);
        }

        void finishRun() {
            if (runLimit >= 0) {
                runs.add(new DataFile.Run(runStart, lastPartition));
            }
        }
    }

    public SegmentWriter(Environment environment, String name, Routes routes, LocatorSet shardLocators) {
        this.environment = environment;
        this.name = name;
        this.routes = routes;
        this.shardLocators = shardLocators;
    }

    /** Adds a row whose key is above those since the last call of {@link #finishFiles}. */
    public void addRow(Row row) throws IOException {
        Key key = row.key();
        String keyspace = key.getKeyspace();
        Set<String> homes = homesByKeyspace.computeIfAbsent(keyspace, _ -> new TreeSet<>());
        if (key.getHome() != null) {
            homes.add(key.getHome());
        }
        String policy = routes.findPolicy(keyspace);
        OpenFile file = filesByPolicy.get(policy);
        if (file == null) {
            file = new OpenFile(routes.findRegion(keyspace));
            filesByPolicy.put(policy, file);
        }
        // Residual dots name the nodes of this cluster, and the backup has the writes that they stand for.
        file.addRow(row.residualDots().isEmpty() ? row : Row.of(key, row, row.position(), List.of()), keyspace);
        if (file.writer.getRowBytes() >= MAX_FILE_ROW_BYTES) {
            finishFile(policy, file);
        }
    }

    /** Ends the open files, so that the next row may have any key. */
    public void finishFiles() throws IOException {
        for (Map.Entry<String, OpenFile> open : Map.copyOf(filesByPolicy).entrySet()) {
            finishFile(open.getKey(), open.getValue());
        }
    }

    /** Returns the segment once all its objects are stored, or null if it has no row. */
    public @Nullable Segment finishSegment(int shardId, int shardCount, long generation, boolean isIncremental)
            throws IOException {
        finishFiles();
        waitForUpload();
        if (files.isEmpty()) {
            return null;
        }
        environment
                .openSink(RepositoryAddress.MAIN_REGION)
                .putObject(Segment.getIndexName(name), BackupJson.encodeObject(new SegmentIndex(files)));
        isFinished = true;
        return new Segment(
                name,
                shardId,
                shardCount,
                generation,
                isIncremental,
                files.size(),
                files.stream().mapToLong(file -> file.contents().rowCount()).sum(),
                files.stream().mapToLong(file -> file.contents().rowBytes()).sum(),
                files.stream().mapToLong(file -> file.contents().fileBytes()).sum(),
                homesByKeyspace);
    }

    /** Deletes the objects of an unfinished segment if it can, since a prune keeps them until the next backup is complete. */
    @Override
    public void close() throws IOException {
        if (!isFinished && upload != null) {
            upload.cancel(true);
            // After the upload in flight, and on a thread that no cancellation has interrupted.
            uploader.execute(this::deleteUploadedFiles);
        }
        boolean wasInterrupted = Thread.interrupted();
        uploader.close();
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
        filesByPolicy.values().forEach(file -> file.writer.close());
        for (Path file : scratchFiles) {
            Files.deleteIfExists(file);
        }
    }

    private void finishFile(String policy, OpenFile open) throws IOException {
        open.finishRun();
        var file = new DataFile(
                String.format(Locale.ROOT, "%s/%05d.sst", name, files.size()),
                open.region,
                open.writer.finish(),
                open.runs,
                open.keyspaces);
        filesByPolicy.remove(policy);
        open.writer.close();
        files.add(file);
        waitForUpload();
        ObjectSink sink = environment.openSink(open.region);
        sinksByFileName.put(file.name(), sink);
        upload = uploader.submit(() -> {
            sink.putFile(file.name(), open.path);
            return Files.deleteIfExists(open.path);
        });
    }

    private void deleteUploadedFiles() {
        try {
            for (Map.Entry<String, ObjectSink> file : sinksByFileName.entrySet()) {
                file.getValue().deleteObject(file.getKey());
            }
        } catch (IOException _) {
            // The export reports its own failure.
        }
    }

    private void waitForUpload() throws IOException {
        if (upload != null) {
            Futures.waitForResult(upload);
        }
    }
}
