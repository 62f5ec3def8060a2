package io.causalkv.comparison;

import java.io.Closeable;
import java.io.IOException;

/** A system in the comparison. Between rounds it uses no CPU. {@link #close} stops it and deletes its data. */
interface MeasuredSystem extends Closeable {
    /** Measures the workload at the highest rate that the system sustains. */
    Measurement measureRound() throws IOException, InterruptedException;
}
