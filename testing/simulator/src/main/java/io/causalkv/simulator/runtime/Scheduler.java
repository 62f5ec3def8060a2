package io.causalkv.simulator.runtime;

/** Runs actions later in simulated time. */
public interface Scheduler {
    void scheduleAfter(long delayMicros, Runnable action);

    default void scheduleRepeating(long intervalMicros, Runnable action) {
        scheduleAfter(intervalMicros, () -> {
            action.run();
            scheduleRepeating(intervalMicros, action);
        });
    }
}
