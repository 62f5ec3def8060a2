package io.causalkv.bench.plan;

import io.causalkv.bench.workload.ScheduledFault;
import io.causalkv.bench.workload.Workload;
import io.causalkv.cluster.Fault;
import io.causalkv.core.map.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The faults of a run, as a sequence of events and of the periods between them. Immutable. */
public final class FaultSchedule {
    /** Failures this soon after a fault or a heal are not judged. */
    private static final long GRACE_MICROS = 3_000_000;

    private static final int UNSTEADY_SECOND_COUNT = 5;

    private final Workload workload;
    private final List<Event> events = new ArrayList<>();
    private final List<FaultPeriod> periods = new ArrayList<>();

    /** The faults that begin and end in one instant. */
    public record Event(long timeMicros, List<Fault> injected, List<Fault> healed) {}

    FaultSchedule(Workload workload, ClusterMap map) {
        this.workload = workload;
        List<Fault> active = new ArrayList<>();
        periods.add(new FaultPeriod(Long.MIN_VALUE, active, map));
        long[] times = workload.faults().stream()
                .flatMapToLong(fault -> LongStream.of(getStartMicros(fault), getHealMicros(fault)))
                .sorted()
                .distinct()
                .toArray();
        for (long time : times) {
            var event = new Event(
                    time, selectFaults(FaultSchedule::getStartMicros, time), selectFaults(this::getHealMicros, time));
            events.add(event);
            active.addAll(event.injected());
            event.healed().forEach(active::remove);
            periods.add(new FaultPeriod(time, active, map));
        }
    }

    public List<Event> getEvents() {
        return List.copyOf(events);
    }

    public FaultPeriod getPeriodAt(long timeMicros) {
        int index = periods.size() - 1;
        while (periods.get(index).getStartMicros() > timeMicros) {
            index--;
        }
        return periods.get(index);
    }

    /** Returns whether an interval lies after time 0 and within one period, past its grace time. */
    public boolean isJudged(long startMicros, long endMicros) {
        return startMicros >= 0 && getPeriodAt(endMicros).getStartMicros() <= startMicros - GRACE_MICROS;
    }

    /** Returns false for the five seconds that begin with the second of each fault and heal. */
    public boolean isSteady(int second) {
        return events.stream()
                .mapToInt(event -> second - RunClock.toSecond(event.timeMicros()))
                .noneMatch(age -> age >= 0 && age < UNSTEADY_SECOND_COUNT);
    }

    public static long getStartMicros(ScheduledFault fault) {
        return Math.round(fault.atSeconds() * RunClock.MICROS_PER_SECOND);
    }

    public long getHealMicros(ScheduledFault fault) {
        return Math.round(Math.min(fault.atSeconds() + fault.forSeconds(), workload.durationSeconds())
                * RunClock.MICROS_PER_SECOND);
    }

    private List<Fault> selectFaults(ToLongFunction<ScheduledFault> toTime, long timeMicros) {
        return workload.faults().stream()
                .filter(fault -> toTime.applyAsLong(fault) == timeMicros)
                .map(ScheduledFault::fault)
                .toList();
    }
}
