package io.causalkv.cli;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.matrix.MatrixCell;
import io.causalkv.bench.matrix.OperationMatrix;
import io.causalkv.bench.workload.ValueSize;
import io.causalkv.cli.BenchClusterOptions.OpenCluster;
import io.causalkv.client.CausalKvClient;
import io.causalkv.core.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-operations",
        description = {
            "Time each operation of the Java client, sync and async, by value size and key distribution.",
            "To leave out WAN delays, give --topology workloads/three-sites.yaml."
        },
        defaultValueProvider = BenchClusterOptions.Defaults.class)
final class BenchOperationsCommand implements Callable<Integer> {
    @Mixin
    private BenchClusterOptions clusterOptions;

    @Option(
            names = "--value-bytes",
            split = ",",
            paramLabel = "N",
            description = "The value sizes (default: 100,1024,1048576).")
    private List<Integer> valueSizes = new ArrayList<>(OperationMatrix.DEFAULT_VALUE_SIZES);

    @Option(
            names = "--keys",
            paramLabel = "N",
            description = "Keys for each size, up to 100 MiB (default: ${DEFAULT-VALUE}).")
    private int maxKeyCount = 100_000;

    @Option(names = "--cell-ms", paramLabel = "N", description = "The time of each row (default: ${DEFAULT-VALUE}).")
    private int cellMillis = 1200;

    @Option(
            names = "--workload-seed",
            paramLabel = "N",
            description = "Determines the keys (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Mixin
    private OutputOptions output;

    private record Result(boolean passed, List<MatrixCell> cells) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (maxKeyCount < 1 || cellMillis < 1) {
            throw new IllegalArgumentException("--keys and --cell-ms must be positive");
        }
        if (valueSizes.stream().anyMatch(size -> size < ValueSize.MIN_BYTES || size > Limits.MAX_VALUE_BYTES)) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "--value-bytes is %s, but each size must be from %d to %d",
                    valueSizes,
                    ValueSize.MIN_BYTES,
                    Limits.MAX_VALUE_BYTES));
        }
        var options = new OperationMatrix.Options(
                valueSizes.stream().sorted().distinct().toList(), maxKeyCount, Duration.ofMillis(cellMillis), seed);
        List<MatrixCell> cells;
        try (OpenCluster cluster = clusterOptions.openCluster(output)) {
            TargetCluster target = cluster.target();
            int nodeId = target.getMap().getNodes().getFirst().id();
            try (CausalKvClient client = target.getAccess()
                    .connectClient(target.getMap().getSiteOf(nodeId).name())) {
                cells = new OperationMatrix(target, client, options, output::printProgress).measureCells();
            }
        }
        boolean passed = cells.stream().allMatch(cell -> cell.failureCount() == 0 && cell.wrongAnswerCount() == 0);
        output.printResult(
                new Result(passed, cells),
                () -> cells.stream()
                        .map(MatrixCell::formatRow)
                        .collect(Collectors.joining("\n", MatrixCell.HEADING + "\n", "")));
        return passed ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }
}
