package io.causalkv.cli;

import io.causalkv.backup.BackupOptions;
import io.causalkv.backup.Progress;
import io.causalkv.backup.RepositoryBackup;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.task.ClusterTasks;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Option;

/** The mixin of the commands that take backups. */
final class BackupRunOptions {
    static final String RETENTION_OPTION = "--keep-deletes";
    static final String RELOCATION_OPTION = "--allow-relocation";

    @Option(
            names = "--max-mb-per-second",
            paramLabel = "N",
            description = "The most that each node reads, before compression. Default: what one thread compresses.")
    private int maxMegabytesPerSecond;

    @Option(
            names = "--retry-seconds",
            paramLabel = "N",
            description = "How long to go on without progress. Default: ${DEFAULT-VALUE}.")
    private int retrySeconds = (int) BackupOptions.DEFAULT.retryTimeout().toSeconds();

    @Option(
            names = RETENTION_OPTION,
            paramLabel = "DURATION",
            converter = DurationText.class,
            defaultValue = "2d",
            description = "How long the nodes keep tombstones for the next backup. A later one is full."
                    + " Default: ${DEFAULT-VALUE}.")
    private Duration retention;

    @Option(
            names = RELOCATION_OPTION,
            paramLabel = "KEYSPACE",
            description = "Store this restricted keyspace outside its regions. Repeatable.")
    private Set<String> relocatableKeyspaces = new HashSet<>();

    Duration getRetention() {
        return retention;
    }

    BackupOptions createOptions(Progress progress) {
        if (retrySeconds < 0 || maxMegabytesPerSecond < 0) {
            throw new IllegalArgumentException("--retry-seconds and --max-mb-per-second must not be negative");
        }
        return new BackupOptions(
                Duration.ofSeconds(retrySeconds),
                maxMegabytesPerSecond * 1_000_000L,
                BackupOptions.DEFAULT_SCAN_BYTES,
                progress);
    }

    RepositoryBackup createBackup(ClusterTasks cluster, Repository repository, Progress progress) {
        return new RepositoryBackup(cluster, repository, createOptions(progress), retention, relocatableKeyspaces);
    }
}
