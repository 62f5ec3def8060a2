package io.causalkv.control;

import io.causalkv.core.map.FeatureLevels;
import java.time.Duration;

/**
 * The constants of a node's control plane.
 *
 * @param maxFeatureLevel the highest level that the node reports as supported
 * @param deadVoterTimeout the silence after which another node takes over a voter's role; it outlasts a restart
 */
record ControlSettings(int maxFeatureLevel, Duration deadVoterTimeout) {
    static final ControlSettings DEFAULT = new ControlSettings(FeatureLevels.SUPPORTED.max(), Duration.ofMinutes(1));
}
