package io.causalkv.cli;

import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Pruner;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The output of the backup commands. */
final class BackupText {
    private BackupText() {}

    static int printManifest(OutputOptions output, String verb, Manifest manifest) {
        long byteCount =
                manifest.parts().stream().mapToLong(Manifest.Part::byteCount).sum();
        output.printResult(
                manifest,
                () -> String.format(
                        Locale.ROOT,
                        "%s %,d items (%,d bytes) of cluster %s, as of %s",
                        verb,
                        manifest.itemCount(),
                        byteCount,
                        manifest.clusterId(),
                        PositionText.formatPosition(manifest.cutPosition())));
        return ExitStatus.SUCCESS;
    }

    static int printSummary(OutputOptions output, String verb, BackupSummary backup) {
        output.printResult(backup, () -> describeSummary(verb, backup));
        warnIfIncomplete(output, backup.incompleteNodeIds());
        return ExitStatus.SUCCESS;
    }

    static String describeSummary(String verb, BackupSummary backup) {
        return String.format(
                Locale.ROOT,
                "%s backup %d of cluster %s, as of %s: %,d rows in %,d bytes, of which %,d are its own",
                verb,
                backup.number(),
                backup.clusterId(),
                PositionText.formatPosition(backup.cutPosition()),
                backup.rowCount(),
                backup.storedBytes(),
                backup.addedBytes());
    }

    static String describePruning(String verb, Pruner.Result result) {
        return String.format(
                        Locale.ROOT,
                        "%s %,d backups, and %,d objects with %,d bytes; %,d backups remain",
                        verb,
                        result.deletedNumbers().size(),
                        result.objectCount(),
                        result.byteCount(),
                        result.keptNumbers().size())
                + result.skippedStores().stream()
                        .map(reason -> "\nA regional store was not fully pruned: " + reason)
                        .collect(Collectors.joining());
    }

    static void warnIfIncomplete(OutputOptions output, List<Integer> nodeIds) {
        if (!nodeIds.isEmpty()) {
            output.printProgress(
                    "causalkv: the backup is causally consistent, but may lack the last writes of the nodes " + nodeIds
                            + ", which were unreachable");
        }
    }
}
