package io.causalkv.cli;

import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.store.MissingObjectException;
import io.causalkv.backup.store.StoreRefusedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "List the complete backups of a repository. It needs no cluster.")
final class BackupListCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = RepositoryOptions.URL_DESCRIPTION)
    private String url;

    @Mixin
    private RepositoryOptions repositories;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        var backups = new ArrayList<BackupSummary>();
        int exitStatus = ExitStatus.SUCCESS;
        try (Repository repository = repositories.openRepository(url)) {
            repository.readIdentity();
            for (long number : repository.listNumbers()) {
                try {
                    backups.add(repository.readSummary(number));
                } catch (MissingObjectException _) {
                    // A prune has just deleted it.
                } catch (StoreRefusedException e) {
                    output.printProgress("causalkv: " + e.getMessage());
                    exitStatus = ExitStatus.FAILURE;
                }
            }
        }
        output.printResult(Map.of("backups", backups), () -> formatTable(backups));
        return exitStatus;
    }

    private static String formatTable(List<BackupSummary> backups) {
        var lines = new ArrayList<>(List.of(formatRow("NUMBER", "CUT", "ROWS", "BYTES", "OWN BYTES", "")));
        for (BackupSummary backup : backups) {
            lines.add(formatRow(
                    backup.number(),
                    PositionText.formatPosition(backup.cutPosition()),
                    formatCount(backup.rowCount()),
                    formatCount(backup.storedBytes()),
                    formatCount(backup.addedBytes()),
                    backup.incompleteNodeIds().isEmpty()
                            ? ""
                            : "may lack writes of nodes " + backup.incompleteNodeIds()));
        }
        return String.join("\n", lines);
    }

    private static String formatRow(Object... cells) {
        return String.format(Locale.ROOT, "%6s  %-27s %17s %21s %21s  %s", cells)
                .stripTrailing();
    }

    private static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }
}
