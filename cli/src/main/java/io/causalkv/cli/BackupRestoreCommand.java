package io.causalkv.cli;

import io.causalkv.backup.BackupRestorer;
import io.causalkv.backup.LostShardRestorer;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.client.CausalKvClient;
import io.causalkv.server.admin.LostShards;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Write a backup into a new, empty cluster. Admit applications only afterwards.")
final class BackupRestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP", description = "The directory of a backup.")
    private Path backup;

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
        Manifest manifest;
        try (CausalKvClient client = LoadOptions.connectClient(connection);
                var progress = new ProgressBar(output)) {
            LoadTarget target = load.createTarget(connection, client, progress);
            if (lostShards) {
                LostShards.Result result;
                try (MergeOptions.Sources sources = merge.connectToSources(connection)) {
                    result = new LostShardRestorer(target)
                            .restoreShards(
                                    new BackupDirectory(backup),
                                    acceptsLoss,
                                    sources.toList(),
                                    merge.allowsOutdatedSources());
                }
                progress.close();
                output.printResult(
                        Map.of("shard_ids", result.acceptedShards(), "merge", result),
                        () -> "Restored shards " + result.acceptedShards() + ". "
                                + MergeOptions.describeResult(result, LostShardRestorer.CONSEQUENCES));
                return ExitStatus.SUCCESS;
            }
            manifest = new BackupRestorer(target).restoreBackup(new BackupDirectory(backup), resume);
        }
        return BackupCreateCommand.printManifest(output, "Restored", manifest);
    }
}
