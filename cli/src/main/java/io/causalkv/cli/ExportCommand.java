package io.causalkv.cli;

import io.causalkv.backup.BackupConverter;
import io.causalkv.backup.BackupOptions;
import io.causalkv.backup.Exporter;
import io.causalkv.backup.Progress;
import io.causalkv.backup.VolumeCopier;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.store.StoreUrl;
import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.FileTrees;
import io.causalkv.server.admin.NodeSource;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write a causally consistent cut of a cluster, or a backup, as JSON Lines.")
final class ExportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A new file. It appears only when it is complete.")
    private Path file;

    @Option(
            names = "--backup",
            paramLabel = "BACKUP",
            description = "Export this backup, or the newest of this repository, instead of a cluster.")
    private @Nullable String backup;

    @Option(names = "--number", paramLabel = "N", description = "With --backup, another backup of the repository.")
    private @Nullable Long number;

    @Option(
            names = "--source",
            paramLabel = "HOST:PORT",
            description = "Export all that one node stores, such as one started with --salvage. That is no cut.")
    private @Nullable String sourceAddress;

    @Option(names = "--keyspace", paramLabel = "NAME", description = "Export only this keyspace. Repeatable.")
    private Set<String> keyspaces = new HashSet<>();

    @Mixin
    private RepositoryOptions repositories;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        if (Collections.frequency(List.of(connection.hasCluster(), backup != null, sourceAddress != null), true) != 1) {
            throw new IllegalArgumentException("give one of --directory, --seed, --backup and --source");
        }
        if (number != null && backup == null) {
            throw new IllegalArgumentException("--number applies only with --backup");
        }
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        Path workDirectory = Files.createTempDirectory(file.toAbsolutePath().resolveSibling("."), "causalkv-export-");
        long itemCount;
        try (var progress = new ProgressBar(output)) {
            itemCount = exportItems(workDirectory, progress);
        } finally {
            FileTrees.deleteTree(workDirectory);
        }
        output.printResult(
                Map.of("item_count", itemCount), () -> String.format(Locale.ROOT, "Exported %d items", itemCount));
        return ExitStatus.SUCCESS;
    }

    private long exportItems(Path workDirectory, Progress progress) throws IOException {
        var source = new BackupDirectory(
                backup == null || StoreUrl.isUrl(backup)
                        ? workDirectory.resolve("backup")
                        : repositories.parseDirectory(backup, "--number"));
        var listedKeyspaces = new HashSet<String>();
        if (sourceAddress != null) {
            try (NodeConnection node = connection.connectToSeed(Address.parseText(sourceAddress))) {
                VolumeCopier.copyVolume(new NodeSource(sourceAddress, node), source, progress);
            }
        } else if (backup == null) {
            SeedSelector.fetchMap(connection).getKeyspaces().forEach(keyspace -> listedKeyspaces.add(keyspace.name()));
            listedKeyspaces.remove("");
            BackupCreateCommand.takeBackup(connection, source, BackupOptions.DEFAULT.withProgress(progress), output);
        } else if (StoreUrl.isUrl(backup)) {
            try (Repository repository = repositories.openRepository(backup)) {
                BackupSummary summary = repository.findBackup(number);
                new BackupConverter(repository, repository.readContents(summary), summary.cutPosition(), progress)
                        .writeBackup(source, _ -> true);
            }
        }
        return Exporter.exportItems(source, keyspaces, listedKeyspaces, file, workDirectory, progress);
    }
}
