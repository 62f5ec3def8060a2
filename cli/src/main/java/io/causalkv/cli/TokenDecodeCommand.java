package io.causalkv.cli;

import static io.causalkv.cli.PositionText.formatPosition;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.token.TokenContents;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "decode", description = "Show what a token depends on. It needs no cluster, and verifies no signature.")
final class TokenDecodeCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "TOKEN", description = "An exported session token.")
    private @Nullable String tokenText;

    @Mixin
    private TokenOptions tokenOptions;

    @Mixin
    private OutputOptions output;

    private record Report(
            String clusterId,
            int epoch,
            boolean signed,
            long timestamp,
            long versionFloor,
            long startTime,
            List<CapReport> caps,
            List<DotReport> dots) {}

    private record CapReport(long position, List<Integer> origins) {}

    /** Has either the hexadecimal locator of a key, or a shard. */
    private record DotReport(
            int origin,
            long position,
            @Nullable String locator,
            @Nullable Integer shardId) {
        static DotReport of(Dot dot) {
            return dot.isShardDot()
                    ? new DotReport(dot.origin(), dot.position(), null, dot.getShardId())
                    : new DotReport(
                            dot.origin(), dot.position(), String.format(Locale.ROOT, "%016x", dot.locator()), null);
        }
    }

    @Override
    public Integer call() throws IOException {
        TokenContents token = tokenOptions
                .decodeToken(tokenText)
                .orElseThrow(() -> new IllegalArgumentException("give a TOKEN or --token-file"));
        Context context = token.context();
        var report = new Report(
                String.format(Locale.ROOT, "%08x", token.clusterId()),
                context.getEpoch(),
                token.signed(),
                context.getTimestamp(),
                token.versionFloor(),
                token.startMicros() == SessionState.NOT_STARTED ? 0 : token.startMicros(),
                context.getCaps().stream()
                        .map(cap -> new CapReport(
                                cap.position(), cap.origins().stream().boxed().toList()))
                        .toList(),
                context.getDots().stream().map(DotReport::of).toList());
        output.printResult(report, () -> formatReport(report));
        return ExitStatus.SUCCESS;
    }

    private static String formatReport(Report report) {
        var table = new TextTable("cluster", report.clusterId());
        table.addRow("map epoch", report.epoch());
        table.addRow("signed", report.signed() ? "yes (not verified)" : "no");
        table.addRow("timestamp", formatPosition(report.timestamp()));
        if (report.versionFloor() != 0) {
            table.addRow("version floor", formatPosition(report.versionFloor()));
        }
        if (report.startTime() != 0) {
            table.addRow("session start", formatPosition(report.startTime()));
        }
        for (CapReport cap : report.caps()) {
            table.addRow("cap", "%s for nodes %s".formatted(formatPosition(cap.position()), cap.origins()));
        }
        for (DotReport dot : report.dots()) {
            String scope = dot.locator() != null ? "locator " + dot.locator() : "all of shard " + dot.shardId();
            table.addRow(
                    "dot",
                    String.format(
                            Locale.ROOT, "%s from node %d, %s", formatPosition(dot.position()), dot.origin(), scope));
        }
        return table.toString();
    }
}
