package io.causalkv.cli;

import io.causalkv.backup.Progress;
import io.causalkv.backup.repository.Pruner;
import io.causalkv.backup.repository.Repository;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that selects the backups to keep. One that either option selects stays, and so does the newest. */
final class PruneOptions {
    @Option(names = "--keep-last", paramLabel = "N", description = "Keep the newest N backups.")
    private @Nullable Integer keptCount;

    @Option(
            names = "--keep-within",
            paramLabel = "DURATION",
            converter = DurationText.class,
            description = "Keep the backups that are younger than this, such as 30d.")
    private @Nullable Duration keptAge;

    @Option(
            names = "--assume-no-copies",
            description =
                    "Also delete the objects that a regional store had before it recorded its repository, as with release 0.4.0.")
    private boolean assumesNoCopies;

    boolean hasRule() {
        if (keptCount != null && keptCount < 1) {
            throw new IllegalArgumentException("--keep-last must be at least 1");
        }
        return keptCount != null || keptAge != null;
    }

    Pruner.Result pruneBackups(Repository repository, Progress progress, boolean isDryRun) throws IOException {
        long keptPosition = keptAge == null
                ? Long.MAX_VALUE
                : ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().minus(keptAge));
        return new Pruner(repository, progress, assumesNoCopies)
                .pruneBackups(keptCount == null ? 1 : keptCount, keptPosition, isDryRun);
    }
}
