package io.causalkv.comparison;

import java.util.Locale;

/** The systems, in the order of a round. Cassandra precedes causalkv, which is also measured at Cassandra's rate. */
enum SystemName {
    CASSANDRA,
    MONGODB,
    CAUSALKV;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
