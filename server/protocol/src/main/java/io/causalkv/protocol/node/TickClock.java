package io.causalkv.protocol.node;

import io.causalkv.protocol.host.HostClock;

/**
 * Monotonic time without the delays of this node's own ticks. It measures a silence after which the node would add work,
 * as by a takeover. On a machine that is short of CPU time all messages are late, and that work would delay them further.
 */
public final class TickClock {
    private final HostClock clock;
    private final long tickMicros;
    private long lastTickMonotonicMicros;
    private long lastTickMicros;

    public TickClock(HostClock clock, long tickMicros) {
        this.clock = clock;
        this.tickMicros = tickMicros;
        lastTickMonotonicMicros = clock.getMonotonicMicros();
    }

    public void recordTick() {
        lastTickMicros = getMicros();
        lastTickMonotonicMicros = clock.getMonotonicMicros();
    }

    /** Returns a time that starts at 0, and stops while a tick is overdue by more than half of its interval. */
    public long getMicros() {
        return lastTickMicros + Math.min(clock.getMonotonicMicros() - lastTickMonotonicMicros, tickMicros * 3 / 2);
    }
}
