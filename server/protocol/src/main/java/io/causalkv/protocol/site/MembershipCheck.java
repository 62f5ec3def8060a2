package io.causalkv.protocol.site;

import io.causalkv.core.map.Node;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.MapExchange;

/**
 * Decides whether this node can rule out that its site's registrars have been removed as dead, and have successors. A
 * recent frontier does that, because it comes from a quorum of failure groups that have no newer map.
 */
final class MembershipCheck {
    /** The age, in failure timeouts, up to which a frontier counts. It exceeds the stall at the start of an outage. */
    static final int MAX_FRONTIER_AGE_TIMEOUTS = 4;

    private final LocalNode node;
    private final FrontierTracker tracker;
    private final MapExchange maps;

    /** False if the cluster has so few groups that two failed ones stop the frontier. The survivor must then go on reading. */
    private boolean required;

    private long confirmedTimestamp;

    MembershipCheck(LocalNode node, FrontierTracker tracker, MapExchange maps) {
        this.node = node;
        this.tracker = tracker;
        this.maps = maps;
    }

    void followMap() {
        required = new GroupQuorum(
                        node.getMap(), node.getMap().getNodes().stream().mapToInt(Node::id))
                .survivesTwoFailures();
    }

    boolean isRequired() {
        return required;
    }

    /** Call it in every tick too, so that a frontier counts although a new map is heard of before the next check. */
    boolean confirmMembership() {
        if (maps.hasNewestKnownMap()) {
            confirmedTimestamp = tracker.getHeardTimestamp();
        }
        return !required
                || node.clock().getTimeMicros() - confirmedTimestamp
                        <= MAX_FRONTIER_AGE_TIMEOUTS * node.getTimeoutMicros();
    }
}
