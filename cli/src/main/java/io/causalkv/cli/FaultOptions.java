package io.causalkv.cli;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.FaultTarget;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin for the options that some fault actions take. */
final class FaultOptions {
    @Option(
            names = "--from",
            paramLabel = "TARGET",
            split = ",",
            description = "The other side of a partition (default: everything else). Repeatable.")
    private List<String> from = new ArrayList<>();

    @Option(names = "--skew-ms", paramLabel = "MS", description = "The offset of clock_skew; may be negative.")
    private long skewMillis;

    List<Fault> createFaults(String action, List<String> targets) {
        List<FaultTarget> otherSide = from.stream().map(FaultTarget::parseText).toList();
        return targets.stream()
                .map(target ->
                        new Fault(FaultAction.parseName(action), FaultTarget.parseText(target), otherSide, skewMillis))
                .toList();
    }
}
