package io.causalkv.control;

import io.causalkv.core.map.FeatureLevels;

/**
 * The constants of a node's control plane.
 *
 * @param maxFeatureLevel the highest level that the node reports as supported
 */
record ControlSettings(int maxFeatureLevel) {
    static final ControlSettings DEFAULT = new ControlSettings(FeatureLevels.SUPPORTED.max());
}
