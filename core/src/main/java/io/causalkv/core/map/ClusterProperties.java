package io.causalkv.core.map;

/**
 * The fields of a {@link ClusterMap} that describe the whole cluster. Each map inherits them from its predecessor.
 *
 * @param featureLevel every node supports the messages and formats of this level, so any node may use them
 */
public record ClusterProperties(int featureLevel) {
    /** The properties of a map of format version 1. */
    public static final ClusterProperties DEFAULT = new ClusterProperties(1);
}
