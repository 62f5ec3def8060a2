package io.causalkv.bench.workload;

/** The popularity of a keyspace's keys. */
public sealed interface Distribution {
    record Uniform() implements Distribution {}

    /** The key of rank {@code r} has a probability proportional to {@code r^-theta}. */
    record Zipf(double theta) implements Distribution {}

    /**
     * Writes go to the keys in rotation; reads follow a Zipf distribution over the most recently written.
     *
     * @param newKeyCount further keys, which are not preloaded, and with which the rotation begins
     */
    record Latest(double theta, int newKeyCount) implements Distribution {
        public Latest(double theta) {
            this(theta, 0);
        }
    }

    /** {@code hotKeyCount} keys receive {@code hotFraction} of the operations. */
    record Hotspot(int hotKeyCount, double hotFraction) implements Distribution {}
}
