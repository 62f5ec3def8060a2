package io.causalkv.comparison;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** A running system's linearizable conditional writes. Thread-safe. A failed request throws an unchecked exception. */
interface ConditionalStore extends Closeable {
    /** The result of {@link #incrementIfEqual} if it was applied. */
    long APPLIED = -1;

    /** Writes {@code value} unless the key's partition has a second item that closes it, and returns whether it did. */
    boolean writeUnlessClosed(String key, long value);

    /** Replaces {@code expected} with its successor, where an absent key counts as 0. Returns {@link #APPLIED} or the current value. */
    long incrementIfEqual(String key, long expected);

    /** Returns the user and system time of all servers. */
    Duration readCpuTime() throws IOException;
}
