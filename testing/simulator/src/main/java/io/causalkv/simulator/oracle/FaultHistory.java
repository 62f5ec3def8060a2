package io.causalkv.simulator.oracle;

import io.causalkv.simulator.host.SimulatedNode;

/** What the liveness checks need to know about the faults so far. */
public interface FaultHistory {
    /** Returns the last time at which a fault began or ended. */
    long getLastChangeMicros();

    /** Returns whether no active fault targets {@code node}. */
    boolean isHealthy(SimulatedNode node);

    /** Returns whether {@code node} was down within {@code marginMicros} before an active fault began, or later. */
    boolean wasDownBeforeActiveFault(SimulatedNode node, long marginMicros);
}
