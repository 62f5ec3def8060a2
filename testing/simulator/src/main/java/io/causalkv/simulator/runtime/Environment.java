package io.causalkv.simulator.runtime;

import java.util.function.Supplier;

/** The services that all components of one simulation share. */
public record Environment(EventQueue events, SeededRandom random, Counters counters, Trace trace) {
    public Environment(long seed, Trace trace) {
        this(new EventQueue(), new SeededRandom(seed), new Counters(), trace);
    }

    public long getNowMicros() {
        return events.getNowMicros();
    }

    public void traceOperation(Supplier<String> text) {
        trace.printLine(Trace.Level.OPERATIONS, getNowMicros(), text);
    }

    public void traceMessage(Supplier<String> text) {
        trace.printLine(Trace.Level.MESSAGES, getNowMicros(), text);
    }
}
