package io.causalkv.bench.load;

import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.client.engine.EngineConfig;

/**
 * How one process generates its load.
 *
 * @param threadCount event loops, or 0 to derive the number from the rate and the machine
 * @param tickMicros how often an event loop starts the arrivals that are due; latencies include this wait
 * @param maxOperations the bound on the operations in progress of each client, of which a thread has one for each site
 * @param busyPoll whether the event loops poll instead of sleeping. On one host this spares the nodes the cost of waking
 *     them. It is off because each thread then takes a whole core; see journal/node-speed.md
 */
public record GeneratorOptions(
        GeneratorShare share, int threadCount, int tickMicros, int maxOperations, boolean busyPoll) {
    public static final GeneratorOptions DEFAULT = new GeneratorOptions(GeneratorShare.WHOLE, 0, 1000);

    private static final int MAX_THREADS = 256;
    private static final int MAX_TICK_MICROS = 100_000;

    public GeneratorOptions {
        if (threadCount < 0 || threadCount > MAX_THREADS) {
            throw new IllegalArgumentException(
                    "thread count is %d, but must be from 0 to %d".formatted(threadCount, MAX_THREADS));
        }
        if (tickMicros < 1 || tickMicros > MAX_TICK_MICROS) {
            throw new IllegalArgumentException(
                    "tick is %d microseconds, but must be from 1 to %d".formatted(tickMicros, MAX_TICK_MICROS));
        }
        if (maxOperations < 1) {
            throw new IllegalArgumentException("maxOperations is %d, but must be positive".formatted(maxOperations));
        }
    }

    /** Creates options with the client's default bound on operations. */
    public GeneratorOptions(GeneratorShare share, int threadCount, int tickMicros) {
        this(share, threadCount, tickMicros, EngineConfig.DEFAULT.maxOperations(), false);
    }
}
