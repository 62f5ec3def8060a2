package io.causalkv.cli;

import io.causalkv.backup.repository.Pruner;
import io.causalkv.backup.repository.Repository;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "prune",
        description =
                "Delete the old backups of a repository, and the objects that no other needs. It needs no cluster.")
final class BackupPruneCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = RepositoryOptions.URL_DESCRIPTION)
    private String url;

    @Option(names = "--dry-run", description = "Only report what would be deleted.")
    private boolean isDryRun;

    @Mixin
    private PruneOptions prune;

    @Mixin
    private RepositoryOptions repositories;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        if (!prune.hasRule()) {
            throw new IllegalArgumentException("give --keep-last, --keep-within or both");
        }
        Pruner.Result result;
        try (Repository repository = repositories.openRepository(url);
                var progress = new ProgressBar(output)) {
            result = prune.pruneBackups(repository, progress, isDryRun);
        }
        output.printResult(result, () -> BackupText.describePruning(isDryRun ? "Would delete" : "Deleted", result));
        return ExitStatus.SUCCESS;
    }
}
