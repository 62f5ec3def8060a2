package io.causalkv.cli;

import io.causalkv.backup.Progress;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.task.ClusterTasks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "schedule",
        description = "Add a backup to a repository whenever its newest is older than an interval, and prune it."
                + " It runs until it is stopped, and retries after a failure.")
final class BackupScheduleCommand implements Callable<Integer> {
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

    /** A prune lists every object of the repository. */
    private static final int BACKUPS_PER_PRUNE = 24;

    @Parameters(paramLabel = "URL", description = RepositoryOptions.URL_DESCRIPTION)
    private String url;

    @Option(
            names = "--every",
            required = true,
            paramLabel = "DURATION",
            converter = DurationText.class,
            description = "The interval, such as 15m.")
    private Duration interval;

    @Mixin
    private PruneOptions prune;

    @Mixin
    private BackupRunOptions run;

    @Mixin
    private RepositoryOptions repositories;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    private long backupCount;

    /** The {@code backupCount} from which each backup is followed by a prune, until one succeeds. */
    private long nextPruneCount;

    @Override
    public Integer call() throws InterruptedException {
        if (interval.isZero() || interval.compareTo(run.getRetention()) >= 0) {
            throw new IllegalArgumentException("--every must be above 0 and below " + BackupRunOptions.RETENTION_OPTION
                    + ", or every backup would be full");
        }
        boolean prunes = prune.hasRule();
        while (true) {
            Duration delay = Collections.min(List.of(interval, MAX_RETRY_DELAY));
            // The secret file is read again for each backup, so that it can be replaced.
            try (Repository repository = repositories.openRepository(url)) {
                delay = findDelay(repository);
                if (!delay.isPositive()) {
                    delay = Collections.min(List.of(interval, MAX_RETRY_DELAY));
                    takeBackup(repository, prunes);
                    delay = Duration.ZERO;
                }
            } catch (IOException | RuntimeException e) {
                // Options that have never worked are wrong. Later, the same error may come from a change of the
                // cluster.
                if (e instanceof IllegalArgumentException invalid && backupCount == 0) {
                    throw invalid;
                }
                output.printProgress("causalkv: " + e.getMessage() + ". Retrying in " + delay.toSeconds() + " s");
            }
            Thread.sleep(delay);
        }
    }

    /** Counts from the newest backup, whoever has taken it, so a restart of this command keeps the schedule. */
    private Duration findDelay(Repository repository) throws IOException {
        List<Long> numbers = repository.listNumbers();
        if (numbers.isEmpty()) {
            return Duration.ZERO;
        }
        Instant cutTime =
                Instant.EPOCH.plus(repository.readSummary(numbers.getLast()).cutPosition(), ChronoUnit.MICROS);
        try (ClusterTasks cluster = BackupCreateCommand.connectToCluster(connection)) {
            Instant now = Instant.EPOCH.plus(cluster.fetchView().timeMicros(), ChronoUnit.MICROS);
            return Collections.min(List.of(interval, Duration.between(now, cutTime.plus(interval))));
        }
    }

    private void takeBackup(Repository repository, boolean prunes) throws IOException {
        try (ClusterTasks cluster = BackupCreateCommand.connectToCluster(connection);
                var progress = new ProgressBar(output)) {
            BackupSummary backup =
                    run.createBackup(cluster, repository, progress).takeBackup(false);
            progress.close();
            BackupText.printSummary(output, "Saved", backup);
        }
        if (++backupCount >= nextPruneCount && prunes) {
            output.printProgress(
                    BackupText.describePruning("Deleted", prune.pruneBackups(repository, Progress.IGNORED, false)));
            nextPruneCount = backupCount + BACKUPS_PER_PRUNE;
        }
    }
}
