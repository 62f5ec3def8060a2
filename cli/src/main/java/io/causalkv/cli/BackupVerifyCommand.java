package io.causalkv.cli;

import io.causalkv.backup.BackupRestorer;
import io.causalkv.backup.RepositoryVerifier;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.store.StoreUrl;
import io.causalkv.backup.task.ClusterTasks;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Read a whole backup, and check it against its checksums. It needs no cluster."
                + " If one is named, its nodes read the repository.")
final class BackupVerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP", description = RepositoryOptions.BACKUP_DESCRIPTION)
    private String backup;

    @Option(names = "--number", paramLabel = "N", description = "A backup of the repository. Default: the newest.")
    private @Nullable Long number;

    @Mixin
    private RepositoryOptions repositories;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        if (StoreUrl.isUrl(backup)) {
            return BackupText.printSummary(output, "Verified", verifyRepository());
        }
        var directory = new BackupDirectory(repositories.parseDirectory(backup, "--number", "--directory", "--seed"));
        Manifest manifest;
        try (var progress = new ProgressBar(output)) {
            manifest = BackupRestorer.verifyBackup(directory, progress);
        }
        return BackupText.printManifest(output, "Verified", manifest);
    }

    private BackupSummary verifyRepository() throws IOException {
        try (Repository repository = repositories.openRepository(backup);
                var progress = new ProgressBar(output)) {
            var verifier = new RepositoryVerifier(repository, repository.findBackup(number), progress);
            if (connection.hasCluster()) {
                try (ClusterTasks cluster = BackupCreateCommand.connectToCluster(connection)) {
                    verifier.verifyOnNodes(cluster);
                }
            } else {
                verifier.verifyLocally();
            }
            return verifier.backup();
        }
    }
}
