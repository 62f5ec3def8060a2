package io.causalkv.bench.load;

import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.client.engine.EngineConfig;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How one process generates its load.
 *
 * @param threadCount event loops, or 0 to derive the number from the rate and the machine
 * @param tickMicros how often an event loop starts the arrivals that are due; latencies include this wait
 * @param maxOperations the bound on the operations in progress of each client, of which a thread has one for each site
 * @param firstCpu the first of the CPUs that the event loops take, one each, or null. They then poll instead of
 *     sleeping, which removes their scheduling delay from the latencies and spares nodes on the same host the cost of
 *     waking them. It is off because it needs that many free CPUs; see journal/node-speed.md
 */
public record GeneratorOptions(
        GeneratorShare share,
        int threadCount,
        int tickMicros,
        int maxOperations,
        @Nullable Integer firstCpu) {
    public static final GeneratorOptions DEFAULT = new GeneratorOptions(GeneratorShare.WHOLE, 0, 1000);

    private static final int MAX_THREADS = 256;
    private static final int MAX_TICK_MICROS = 100_000;

    public GeneratorOptions {
        if (threadCount < 0 || threadCount > MAX_THREADS) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "thread count is %d, but must be from 0 to %d", threadCount, MAX_THREADS));
        }
        if (tickMicros < 1 || tickMicros > MAX_TICK_MICROS) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "tick is %d microseconds, but must be from 1 to %d", tickMicros, MAX_TICK_MICROS));
        }
        if (maxOperations < 1) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "maxOperations is %d, but must be positive", maxOperations));
        }
    }

    /** Creates options with the client's default bound on operations. */
    public GeneratorOptions(GeneratorShare share, int threadCount, int tickMicros) {
        this(share, threadCount, tickMicros, EngineConfig.DEFAULT.maxOperations(), null);
    }
}
