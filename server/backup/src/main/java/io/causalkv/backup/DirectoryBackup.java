package io.causalkv.backup;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.BackupWriter;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.RepositoryAddress;
import io.causalkv.backup.repository.Routes;
import io.causalkv.backup.repository.Segment;
import io.causalkv.backup.store.DirectoryStore;
import io.causalkv.backup.store.S3Credentials;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.backup.BackupChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes a full backup into a directory that only this machine needs to see. The nodes send their segments to it. */
public final class DirectoryBackup {
    /** See {@link io.causalkv.backup.repository.BackupSummary#incompleteNodeIds}. */
    public record Result(Manifest manifest, List<Integer> incompleteNodeIds) {}

    private DirectoryBackup() {}

    /**
     * Writes a backup into {@code directory}, which must be absent or empty. A failure deletes the files of this call.
     *
     * @param seed an available node
     * @param connector opens connections with the admin right on all keyspaces
     */
    public static Result takeBackup(
            NodeConnection seed,
            Function<Node, NodeConnection> connector,
            BackupDirectory directory,
            BackupOptions options)
            throws IOException {
        ClusterMap map = seed.fetchMap().join();
        if (!FeatureLevels.hasLevel5(map)) {
            return new Result(BackupTaker.takeBackup(seed, connector, directory, options.progress()), List.of());
        }
        try (BackupWriter writer = directory.createWriter();
                var cluster = new ClusterTasks(map, connector)) {
            var spool = new Spool(new DirectoryStore(writer.createScratchDirectory()));
            var hold = new ChainHold(cluster, ThreadLocalRandom.current().nextLong(), Duration.ZERO, 0);
            BackupDriver.Result result;
            try {
                result = new BackupDriver(cluster, hold, spool, options)
                        .runBackup(new BackupContents(map, BackupChain.EMPTY, List.of(), Routes.MAIN_STORE, Map.of()));
            } finally {
                hold.releaseHolds();
            }
            String url = spool.store.root().toUri().toString();
            try (var repository = new Repository(RepositoryAddress.of(url, Map.of(), S3Credentials.NONE))) {
                Manifest manifest = new BackupConverter(
                                repository, result.contents(), result.cut().position(), options.progress())
                        .writeBackup(writer, _ -> true, FeatureLevels.hasLevel6(cluster.getMap()));
                return new Result(manifest, result.cut().incompleteOrigins());
            }
        }
    }

    record Spool(DirectoryStore store) implements BackupDriver.Destination {
        @Override
        public TaskSpec.@Nullable Target getTarget() {
            return null;
        }

        @Override
        public @Nullable Map<String, List<String>> getRestrictions() {
            return null;
        }

        @Override
        public ClusterTasks.ObjectReceiver getReceiver() {
            return (name, bytes) -> {
                Path file = store.resolveName(name);
                try {
                    Files.createDirectories(file.resolveSibling(""));
                    Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                } catch (IOException e) {
                    throw new StoreRefusedException("cannot write " + file + ": " + e.getMessage(), e);
                }
            };
        }

        @Override
        public String createSegmentName() {
            return Segment.createName(1);
        }

        @Override
        public void saveDraft(BackupContents contents) {}
    }
}
