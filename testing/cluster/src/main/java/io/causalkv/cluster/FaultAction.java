package io.causalkv.cluster;

import io.causalkv.topology.yaml.Suggestions;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What a {@link Fault} does to its target until it is healed. */
public enum FaultAction {
    /** SIGKILL. The heal restarts the node. */
    KILL,
    /** SIGSTOP. The heal resumes the node. */
    PAUSE,
    /** SIGSTOP, so that peers get no reset. The heal kills the node, discards its unsynced writes and starts it as after a reboot. */
    POWER_LOSS,
    /** SIGKILL, and the node's data is deleted. The heal restarts it with an empty disk. */
    WIPE,
    /** Drops all traffic between the target and the fault's {@code from}. */
    PARTITION,
    /** Drops what the target sends to the fault's {@code from}. */
    ONE_WAY_PARTITION,
    /** Limits the rate of each connection from the target's nodes to those of the fault's {@code from}. */
    BANDWIDTH_LIMIT,
    /** Offsets the wall clock. */
    CLOCK_SKEW,
    /** The node keeps running. The heal kills it, and restarts it with the disk that it had at the fault. */
    DISK_ROLLBACK,
    /** Reads, writes and fsyncs block. */
    DISK_STALL,
    /** Every write takes longer. */
    SLOW_DISK,
    /** Writes fail for lack of space. */
    DISK_FULL,
    /** The next fsync fails, which stops the node. The heal restarts it. */
    DISK_FAILURE;

    /** Returns the action whose {@link #getName name} is {@code name}. */
    public static FaultAction parseName(String name) {
        List<String> names = Arrays.stream(values()).map(FaultAction::getName).toList();
        if (!names.contains(name)) {
            throw new IllegalArgumentException(Suggestions.describeUnknown("action", name, names));
        }
        return values()[names.indexOf(name)];
    }

    /** Returns the name in workloads and on the command line. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean affectsLinks() {
        return this == PARTITION || this == ONE_WAY_PARTITION || this == BANDWIDTH_LIMIT;
    }

    /** Returns whether the target's processes do not run until the heal. */
    public boolean stopsProcess() {
        return this == KILL || this == PAUSE || this == POWER_LOSS || this == WIPE;
    }
}
