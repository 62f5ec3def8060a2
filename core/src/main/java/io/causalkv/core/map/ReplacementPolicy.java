package io.causalkv.core.map;

import io.causalkv.core.context.NodeSet;
import java.time.Duration;

/**
 * How the cluster replaces dead nodes and lost disks, from feature level 5.
 *
 * @param timeoutSeconds the silence after which a node is replaced, or {@link #DISABLED}
 * @param spareNodeIds the nodes that get no replica until they replace another node of their site
 * @param copyMegabytesPerSecond the most that a node receives for rebuilds, moves and repairs, in 10^6 bytes
 */
public record ReplacementPolicy(int timeoutSeconds, NodeSet spareNodeIds, int copyMegabytesPerSecond) {
    public static final int DISABLED = 0;
    public static final int MAX_COPY_MEGABYTES_PER_SECOND = 100_000;

    /** The rate takes a fifth of a link of 10 Gbit/s, and copies 7 TB that compress three times in under 3 hours. */
    public static final ReplacementPolicy DEFAULT = new ReplacementPolicy(30 * 60, NodeSet.EMPTY, 250);

    public ReplacementPolicy {
        if (copyMegabytesPerSecond < 1 || copyMegabytesPerSecond > MAX_COPY_MEGABYTES_PER_SECOND) {
            throw new IllegalArgumentException("the copy rate of " + copyMegabytesPerSecond + " MB/s is outside 1 to "
                    + MAX_COPY_MEGABYTES_PER_SECOND);
        }
    }

    public boolean isDue(Duration silence) {
        return timeoutSeconds != DISABLED && silence.toSeconds() >= timeoutSeconds;
    }
}
