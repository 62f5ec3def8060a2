package io.causalkv.bench;

import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.report.ReportSummary;
import io.causalkv.bench.report.TimelinePoint;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;

/** Prints the progress of a run as plain lines. */
public final class ProgressPrinter implements RunListener {
    private static final long PRELOAD_INTERVAL_NANOS = 2_000_000_000;
    private static final double MIN_REPORTED_DELAY_MILLIS = 100;

    private final Consumer<String> output;
    private long nextPreloadNanos = System.nanoTime();

    public ProgressPrinter(Consumer<String> output) {
        this.output = output;
    }

    @Override
    public void handlePreload(long loadedCount, long keyCount) {
        if (System.nanoTime() >= nextPreloadNanos) {
            nextPreloadNanos = System.nanoTime() + PRELOAD_INTERVAL_NANOS;
            output.accept(ReportSummary.formatValues("loading keys: %,d of %,d", loadedCount, keyCount));
        }
    }

    @Override
    public void handleStart(Instant startTime, RunClock clock) {
        output.accept("warming up; time 0 is " + startTime.truncatedTo(ChronoUnit.MILLIS));
    }

    @Override
    public void handleSecond(TimelinePoint point) {
        output.accept(ReportSummary.formatPoint(point)
                + (point.errors().isEmpty() ? "" : " " + point.errors())
                + (point.startDelayP99() < MIN_REPORTED_DELAY_MILLIS
                        ? ""
                        : ReportSummary.formatValues("  generator delay p99 %.0f ms", point.startDelayP99())));
    }

    @Override
    public void handleFaults(FaultSchedule.Event event) {
        event.injected().forEach(fault -> output.accept("fault: " + fault));
        event.healed().forEach(fault -> output.accept("healed: " + fault));
    }

    @Override
    public void handleConvergence(double seconds) {
        output.accept(ReportSummary.formatValues(
                "the replicas agree after %.1f s; all their keys are compared after the load", seconds));
    }

    @Override
    public void handleStep(String description) {
        output.accept(description);
    }
}
