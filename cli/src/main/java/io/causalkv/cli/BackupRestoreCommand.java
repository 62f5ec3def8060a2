package io.causalkv.cli;

import io.causalkv.backup.BackupRestorer;
import io.causalkv.backup.LostShardRestorer;
import io.causalkv.backup.RepositoryRestorer;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.store.StoreUrl;
import io.causalkv.client.CausalKvClient;
import io.causalkv.server.admin.LostShards;
import io.causalkv.server.admin.MergeSource;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Write a backup into a new, empty cluster. Admit applications only afterwards.")
final class BackupRestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP", description = RepositoryOptions.BACKUP_DESCRIPTION)
    private String backup;

    @Option(names = "--number", paramLabel = "N", description = "A backup of the repository. Default: the newest.")
    private @Nullable Long number;

    @Option(
            names = "--keyspace",
            paramLabel = "NAME",
            description = "Restore only this keyspace of a repository. The cluster may serve others. Repeatable.")
    private Set<String> keyspaces = new TreeSet<>();

    @Option(names = "--resume", description = "Continue an interrupted restore of the same backup.")
    private boolean resume;

    @Option(
            names = "--lost-shards",
            description =
                    "Instead, fill the lost shards and key ranges of the backup's own cluster. Needs --accept-loss.")
    private boolean lostShards;

    @Option(
            names = "--accept-loss",
            description = "With --lost-shards, give up the lost writes. This cannot be undone. "
                    + LostShardRestorer.CONSEQUENCES)
    private boolean acceptsLoss;

    @Mixin
    private MergeOptions merge;

    @Mixin
    private RepositoryOptions repositories;

    @Mixin
    private LoadOptions load;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        if ((acceptsLoss || merge.hasSources()) && !lostShards) {
            throw new IllegalArgumentException(
                    (acceptsLoss ? "--accept-loss" : "--source") + " applies only with --lost-shards");
        }
        if (lostShards && !keyspaces.isEmpty()) {
            throw new IllegalArgumentException("--keyspace does not apply with --lost-shards");
        }
        if (StoreUrl.isUrl(backup)) {
            try (Repository repository = repositories.openRepository(backup)) {
                return restoreRepository(repository, repository.findBackup(number));
            }
        }
        var directory = new BackupDirectory(repositories.parseDirectory(backup, "--number", "--keyspace"));
        if (lostShards) {
            return restoreLostShards((restorer, sources) ->
                    restorer.restoreShards(directory, acceptsLoss, sources, merge.allowsOutdatedSources()));
        }
        return BackupText.printManifest(
                output, "Restored", runOnTarget(target -> new BackupRestorer(target).restoreBackup(directory, resume)));
    }

    private int restoreRepository(Repository repository, BackupSummary summary) throws IOException {
        if (lostShards) {
            return restoreLostShards((restorer, sources) ->
                    restorer.restoreShards(repository, summary, acceptsLoss, sources, merge.allowsOutdatedSources()));
        }
        BackupSummary restored = runOnTarget(target -> {
            // A schedule may have added backups since the restore began.
            BackupSummary selected =
                    resume && number == null ? RepositoryRestorer.findResumedBackup(target, repository) : summary;
            new RepositoryRestorer(target, repository, selected, keyspaces).restoreBackup(resume);
            return selected;
        });
        return BackupText.printSummary(
                output, keyspaces.isEmpty() ? "Restored" : "Restored " + keyspaces + " from", restored);
    }

    private int restoreLostShards(LostShardAction action) throws IOException {
        LostShards.Result result = runOnTarget(target -> {
            try (MergeOptions.Sources sources = merge.connectToSources(connection)) {
                return action.restoreShards(new LostShardRestorer(target), sources.toList());
            }
        });
        output.printResult(
                Map.of("shard_ids", result.acceptedShards(), "merge", result),
                () -> "Restored shards " + result.acceptedShards() + ". "
                        + MergeOptions.describeResult(result, LostShardRestorer.CONSEQUENCES));
        return ExitStatus.SUCCESS;
    }

    private <T> T runOnTarget(TargetAction<T> action) throws IOException {
        try (CausalKvClient client = LoadOptions.connectClient(connection);
                var progress = new ProgressBar(output)) {
            return action.run(load.createTarget(connection, client, progress));
        }
    }

    private interface TargetAction<T> {
        T run(LoadTarget target) throws IOException;
    }

    private interface LostShardAction {
        LostShards.Result restoreShards(LostShardRestorer restorer, List<MergeSource> sources) throws IOException;
    }
}
