package io.causalkv.cli;

import io.causalkv.checker.CheckResult;
import io.causalkv.checker.HistoryChecker;
import io.causalkv.checker.Violation;
import io.causalkv.checker.ViolationType;
import io.causalkv.checker.format.JsonLinesReader;
import io.causalkv.checker.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Check a recorded history for causal violations, lost writes and divergence.")
final class CheckCommand implements Callable<Integer> {
    @Parameters(paramLabel = "HISTORY", description = "A JSON Lines file, as described in docs/history-format.md.")
    private Path file;

    @Mixin
    private OutputOptions output;

    private record Verdict(
            long violationCount,
            long operationCount,
            long replicaItemCount,
            Map<ViolationType, Long> violationCounts,
            List<Violation> examples) {}

    @Override
    public Integer call() throws IOException {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is not a readable file");
        }
        CheckResult result;
        try (var history = new History()) {
            JsonLinesReader.readHistory(file, history);
            result = HistoryChecker.checkHistory(history);
        }
        var verdict = new Verdict(
                result.getViolationCount(),
                result.operationCount(),
                result.replicaItemCount(),
                result.violationCounts(),
                result.examples());
        output.printResult(verdict, () -> formatVerdict(verdict));
        return verdict.violationCount() == 0 ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private static String formatVerdict(Verdict verdict) {
        var text = new StringBuilder();
        verdict.examples().forEach(violation -> text.append(violation).append("\n\n"));
        text.append(String.format(Locale.ROOT, "operations: %,d%n", verdict.operationCount()));
        text.append(
                verdict.replicaItemCount() == 0
                        ? "replica items: none, so lost writes and divergence were not checked\n"
                        : String.format(Locale.ROOT, "replica items: %,d%n", verdict.replicaItemCount()));
        text.append(String.format(Locale.ROOT, "violations: %,d%n", verdict.violationCount()));
        verdict.violationCounts()
                .forEach((type, count) -> text.append(String.format(Locale.ROOT, "  %s: %,d%n", type, count)));
        return text.toString();
    }
}
