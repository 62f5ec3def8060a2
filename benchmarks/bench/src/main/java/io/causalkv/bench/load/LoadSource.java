package io.causalkv.bench.load;

import io.causalkv.bench.measure.IntervalResult;
import io.causalkv.core.context.Context;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Where a run's load comes from: the threads of this process, or generators on other machines. */
public interface LoadSource {
    /**
     * Writes the keys.
     *
     * @param onProgress receives the number of keys written so far, several times a second
     * @return a context that covers these writes and that every live replica has reached
     */
    Context preloadKeys(LongConsumer onProgress) throws IOException, InterruptedException;

    /**
     * Runs the warm-up and the workload, and returns when the history holds the outcome of every operation.
     *
     * @param startTime the wall-clock time of time 0
     * @param startContext covers the whole preload
     * @param sink receives results every second, from several threads; it must not block
     */
    void runLoad(Instant startTime, Context startContext, Consumer<IntervalResult> sink)
            throws IOException, InterruptedException;
}
