package io.causalkv.control;

import java.util.List;

/** The administrative commands of the control plane. {@link ControlCodec} encodes their payloads. */
final class ControlCommands {
    /** Any node returns its {@link NodeReport}. */
    static final String REPORT = "control.node-report";
    /** Takes a {@link Start}. The node starts its Raft server unless it is running. */
    static final String START = "control.start";
    /** As {@link #START}, for a node that is not a voter. It discards Raft state with which it cannot start. */
    static final String JOIN = "control.join";

    /** The leader returns a {@link ControlStatus}. */
    static final String STATUS = "control.status";
    /** Takes a target. The leader returns once it is committed. */
    static final String SUBMIT = "control.submit";

    /** The leader returns once the map has the highest feature level that all nodes support. */
    static final String UPGRADE = "control.upgrade";

    /** Takes node ids. The leader returns once the map counts them as stopped. */
    static final String CONFIRM_STOPPED = "control.confirm-stopped";

    /** From feature level 6. Any node returns its {@link io.causalkv.topology.change.SilenceTracker.Observation} as JSON. */
    static final String SILENCE_STARTS = "control.silence-starts";

    /** From feature level 6. The leader returns a {@link VoterStatus} as JSON, and looks for voters without state at once. */
    static final String CHECK_VOTERS = "control.check-voters";

    static final byte[] NO_PAYLOAD = {};

    /**
     * Asks a node to take part in the Raft group of a generation.
     *
     * @param founderIds the voters of a new group, or none to wait for the leader of an existing one. A node that has
     *     lost its disk therefore has no vote until it has received the log.
     */
    record Start(int generation, List<Integer> founderIds) {}

    /**
     * The leader's view of its group.
     *
     * @param complete whether the group lacks no voter, and no change of its voters is pending
     * @param upToDateIds the voters that answer, and have committed the current configuration
     */
    record VoterStatus(boolean complete, List<Integer> voterIds, List<Integer> upToDateIds) {}

    private ControlCommands() {}
}
