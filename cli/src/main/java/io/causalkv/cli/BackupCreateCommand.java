package io.causalkv.cli;

import io.causalkv.backup.BackupOptions;
import io.causalkv.backup.DirectoryBackup;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.store.StoreUrl;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.client.transport.NodeConnection;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "create", description = "Back up all keys. The cluster keeps serving, and nodes may be down.")
final class BackupCreateCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "BACKUP",
            description =
                    "A new or empty directory of this machine, or a repository, to which the nodes add their changes: "
                            + RepositoryOptions.URL_DESCRIPTION)
    private String backup;

    @Option(names = "--full", description = "Share no object with the repository's earlier backups.")
    private boolean isFull;

    @Mixin
    private BackupRunOptions run;

    @Mixin
    private RepositoryOptions repositories;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        if (StoreUrl.isUrl(backup)) {
            BackupSummary summary;
            try (Repository repository = repositories.openRepository(backup);
                    ClusterTasks cluster = connectToCluster(connection);
                    var progress = new ProgressBar(output)) {
                summary = run.createBackup(cluster, repository, progress).takeBackup(isFull);
            }
            return BackupText.printSummary(output, "Saved", summary);
        }
        var directory = new BackupDirectory(repositories.parseDirectory(
                backup, BackupRunOptions.RETENTION_OPTION, BackupRunOptions.RELOCATION_OPTION));
        Manifest manifest;
        try (var progress = new ProgressBar(output)) {
            manifest = takeBackup(connection, directory, run.createOptions(progress), output);
        }
        return BackupText.printManifest(output, "Saved", manifest);
    }

    static ClusterTasks connectToCluster(ConnectionOptions connection) throws IOException {
        return new ClusterTasks(SeedSelector.fetchMap(connection), connection.createConnector());
    }

    static Manifest takeBackup(
            ConnectionOptions connection, BackupDirectory directory, BackupOptions options, OutputOptions output)
            throws IOException {
        try (NodeConnection seed = SeedSelector.connectToBestSeed(connection)) {
            DirectoryBackup.Result result =
                    DirectoryBackup.takeBackup(seed, connection.createConnector(), directory, options);
            BackupText.warnIfIncomplete(output, result.incompleteNodeIds());
            return result.manifest();
        }
    }
}
