package io.causalkv.core.map;

import io.causalkv.core.context.NodeSet;
import java.time.Duration;

/**
 * How the control plane replaces dead nodes, from feature level 5.
 *
 * @param timeoutSeconds the silence after which a node is replaced, or {@link #DISABLED}
 * @param spareNodeIds the nodes that get no replica until they replace another node of their site
 */
public record ReplacementPolicy(int timeoutSeconds, NodeSet spareNodeIds) {
    public static final int DISABLED = 0;
    public static final ReplacementPolicy DEFAULT = new ReplacementPolicy(30 * 60, NodeSet.EMPTY);

    public boolean isDue(Duration silence) {
        return timeoutSeconds != DISABLED && silence.toSeconds() >= timeoutSeconds;
    }
}
