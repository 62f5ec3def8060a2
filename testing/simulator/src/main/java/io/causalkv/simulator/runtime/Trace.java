package io.causalkv.simulator.runtime;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The destination and detail of a run's trace. Tracing never changes the run. */
public record Trace(Level level, Consumer<String> output) {
    public static final Trace NONE = new Trace(Level.NONE, _ -> {});

    /** Each level includes those before it. */
    public enum Level {
        NONE,
        /** Faults, node events and the start and result of each operation. */
        OPERATIONS,
        /** Also every request, reply, peer message and log record. */
        MESSAGES
    }

    public boolean includesLevel(Level required) {
        return level.compareTo(required) >= 0;
    }

    void printLine(Level required, long timeMicros, Supplier<String> text) {
        if (includesLevel(required)) {
            output.accept(String.format(
                    Locale.ROOT,
                    "%3d.%06d %s",
                    timeMicros / EventQueue.SECOND,
                    timeMicros % EventQueue.SECOND,
                    text.get()));
        }
    }
}
