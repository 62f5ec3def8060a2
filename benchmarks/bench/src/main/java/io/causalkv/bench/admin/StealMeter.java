package io.causalkv.bench.admin;

import io.causalkv.bench.plan.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;

/** Measures the share of this machine's CPU time that its hypervisor withholds during the timed part of a run. */
record StealMeter(RunClock clock, int durationSeconds) implements Callable<Double> {
    /** The times of /proc/stat end with steal time here. Those after it are also counted as user time. */
    private static final int STEAL_INDEX = 7;

    @Override
    public Double call() throws IOException, InterruptedException {
        String start = readTimesAt(0);
        return computeFraction(start, readTimesAt(durationSeconds));
    }

    /** Returns the share of steal time between two readings of the first line of /proc/stat. */
    static double computeFraction(String startLine, String endLine) {
        long[] start = parseTimes(startLine);
        long[] end = parseTimes(endLine);
        long totalTicks = Arrays.stream(end).sum() - Arrays.stream(start).sum();
        return (double) (end[STEAL_INDEX] - start[STEAL_INDEX]) / Math.max(1, totalTicks);
    }

    private String readTimesAt(int second) throws IOException, InterruptedException {
        clock.sleepUntil(second * RunClock.MICROS_PER_SECOND);
        return Files.readAllLines(Path.of("/proc/stat")).getFirst();
    }

    private static long[] parseTimes(String line) {
        return Arrays.stream(line.split(" +", -1), 1, STEAL_INDEX + 2)
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
