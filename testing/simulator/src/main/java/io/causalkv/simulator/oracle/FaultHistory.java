package io.causalkv.simulator.oracle;

import io.causalkv.simulator.host.SimulatedNode;

/** What the liveness checks need to know about the faults so far. */
public interface FaultHistory {
    /** Returns the last time at which a fault began or ended. */
    long getLastChangeMicros();

    /** Returns whether no active fault takes {@code node} down. */
    boolean isHealthy(SimulatedNode node);

    /** Returns whether an active fault slows a disk or limits a bandwidth. */
    default boolean hasSlowNode() {
        return false;
    }

    /** Returns whether an active or ended fault has taken {@code node} down. */
    boolean hasHadOutage(SimulatedNode node);

    /**
     * Returns for how long both nodes were up between the previous outage of {@code survivor} and the current one of
     * {@code failed}, or {@link Long#MAX_VALUE} if {@code survivor} had no earlier outage.
     */
    long computeLastOverlapMicros(SimulatedNode survivor, SimulatedNode failed);

    /** Returns whether {@code survivor} has returned from a power loss during the current outage of {@code failed}. */
    boolean hasRebootedDuringOutage(SimulatedNode survivor, SimulatedNode failed);

    /**
     * Returns whether one fault has taken {@code failed} down, and all others are restarts of single nodes since then, each at least {@code
     * intervalMicros} after the previous change.
     */
    boolean hasOnlyRestartsDuringOutage(SimulatedNode failed, long intervalMicros);
}
