package io.causalkv.cli;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.FaultTarget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the options that some fault actions take. */
final class FaultOptions {
    @Option(
            names = "--from",
            paramLabel = "TARGET",
            split = ",",
            description = "The other side of a partition or bandwidth_limit (default: everything else). Repeatable.")
    private List<String> from = new ArrayList<>();

    @Option(names = "--skew-ms", paramLabel = "MS", description = "The offset of clock_skew; may be negative.")
    private long skewMillis;

    @Option(names = "--latency-ms", paramLabel = "MS", description = "The time that slow_disk adds to each write.")
    private @Nullable Integer latencyMillis;

    @Option(
            names = "--rate-kbit-s",
            paramLabel = "RATE",
            description = "The rate of each connection under bandwidth_limit.")
    private @Nullable Integer rateKbitPerSecond;

    List<Fault> createFaults(String action, List<String> targets) {
        List<FaultTarget> otherSide = from.stream().map(FaultTarget::parseText).toList();
        return targets.stream()
                .map(target -> new Fault(
                        FaultAction.parseName(action),
                        FaultTarget.parseText(target),
                        otherSide,
                        skewMillis,
                        latencyMillis,
                        rateKbitPerSecond))
                .toList();
    }
}
