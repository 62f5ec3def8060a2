package io.causalkv.monitoring;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A node's condition in one word. */
public enum NodeState {
    /** Takes part in the frontier. */
    SERVING,
    /** Refuses some key ranges until a peer has supplied them, and serves the others. */
    DAMAGED,
    /** Copies what it missed from its peers. */
    CATCHING_UP,
    /** Has not heard from enough peers to trust its disk and its clock. */
    STARTING,
    /** Has current replicas but is not in the frontier: it is rejoining or shutting down, or its disk is stalled. */
    LEFT_OUT,
    /** Hears from too few failure groups. */
    ISOLATED,
    /** Does not answer. */
    UNREACHABLE;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
