package io.causalkv.bench;

import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.report.TimelinePoint;
import java.time.Instant;

/** Follows the progress of a run. It is called from several threads. */
public interface RunListener {
    /** Reports the keys written so far, several times a second. */
    void handlePreload(long loadedCount, long keyCount);

    /** Reports that time 0 is fixed. The warm-up precedes it. */
    void handleStart(Instant startTime, RunClock clock);

    /** Reports a second of the warm-up (negative) or of the run, shortly after its end. */
    void handleSecond(TimelinePoint point);

    /** Reports faults that have been injected or healed. */
    void handleFaults(FaultSchedule.Event event);

    /** Reports that the replicas agree, {@code seconds} after the last heal, or after the load if there is no fault. */
    void handleConvergence(double seconds);

    /** Reports the start of a step after the load, such as "checking the history". */
    void handleStep(String description);
}
