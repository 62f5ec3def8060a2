package io.causalkv.audit.fault;

import io.causalkv.cluster.FaultTarget;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A fault that another program injects. Times are microseconds since the Unix epoch.
 *
 * @param beginMicros nothing fails before it
 * @param completeMicros the whole fault is in force from then on
 * @param healMicros the heal does not begin before it
 * @param downSites empty unless the fault is an outage of whole sites
 * @param promisesAvailability whether at most two groups are down
 */
public record ExternalFault(
        long beginMicros, long completeMicros, long healMicros, Set<String> downSites, boolean promisesAvailability) {
    /** The time for convergence, and for reading every key afterwards. */
    private static final long MIN_GAP_MICROS = EpisodeChecker.CONVERGENCE_MICROS + 10_000_000;

    private static final int TIME_FIELD_COUNT = 3;

    /**
     * Parses lines of the form {@code BEGIN COMPLETE HEAL [group:NAME|site:NAME]...}, with times in Unix seconds.
     *
     * @throws IllegalArgumentException with the number of the first invalid line
     */
    public static List<ExternalFault> parseSchedule(List<String> lines, Topology topology) {
        List<ExternalFault> faults = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replaceFirst("#.*", "").strip();
            if (line.isEmpty()) {
                continue;
            }
            try {
                ExternalFault fault = parseLine(line, topology);
                if (!faults.isEmpty() && fault.beginMicros < faults.getLast().healMicros + MIN_GAP_MICROS) {
                    throw new IllegalArgumentException(String.format(
                            Locale.ROOT,
                            "BEGIN must be at least %d s after the previous HEAL",
                            MIN_GAP_MICROS / 1_000_000));
                }
                faults.add(fault);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        String.format(Locale.ROOT, "line %d of the schedule: %s", index + 1, e.getMessage()), e);
            }
        }
        if (faults.isEmpty()) {
            throw new IllegalArgumentException("the schedule has no fault");
        }
        return faults;
    }

    private static ExternalFault parseLine(String line, Topology topology) {
        String[] fields = line.split("\\s+", -1);
        if (fields.length < TIME_FIELD_COUNT) {
            throw new IllegalArgumentException("expected BEGIN COMPLETE HEAL [TARGET]...");
        }
        long[] times = Arrays.stream(fields, 0, TIME_FIELD_COUNT)
                .mapToLong(field -> Math.round(Double.parseDouble(field) * 1e6))
                .toArray();
        if (times[0] > times[1] || times[1] > times[2]) {
            throw new IllegalArgumentException("expected BEGIN <= COMPLETE <= HEAL");
        }
        List<FaultTarget> targets = Arrays.stream(fields, TIME_FIELD_COUNT, fields.length)
                .map(FaultTarget::parseText)
                .toList();
        if (targets.stream().anyMatch(target -> target.kind() == FaultTarget.Kind.NODE)) {
            throw new IllegalArgumentException("a TARGET is a group or a site; name none for the fault of one node");
        }
        Set<String> downSites = targets.stream()
                .flatMap(target -> target.findSites(topology).stream())
                .map(Site::name)
                .collect(Collectors.toSet());
        return new ExternalFault(times[0], times[1], times[2], downSites, targets.size() <= 2);
    }
}
