package io.causalkv.simulator.scenario;

/**
 * An action that affects {@code target} for a time.
 *
 * @param startMicros relative to the start of the workload
 */
public record Fault(Action action, Scope target, long startMicros, long durationMicros) {
    private static final long MAX_BRIEF_PAUSE_MICROS = 300_000;

    public long getEndMicros() {
        return startMicros + durationMicros;
    }

    /** Returns whether the fault is a pause that no promise allows for, because nobody would call its target down. */
    public boolean isBriefPause() {
        return action == NodeAction.PAUSE && durationMicros <= MAX_BRIEF_PAUSE_MICROS;
    }

    /** Returns false for a fault of only some of the target's links, which leaves the target up. */
    public boolean affectsWholeTarget() {
        return !(action instanceof LinkAction link)
                || link.peers().inverted()
                || link.peers().equals(target.invertScope());
    }

    /** What a fault does. */
    public sealed interface Action permits NodeAction, SlowDisk, BandwidthLimit, ClockSkew, LinkAction {}

    /** The actions that have no parameter. */
    public enum NodeAction implements Action {
        /** Ends the process, which resets its connections and loses what is not durable. */
        KILL,
        /** As {@link #KILL}, but resets no connection. */
        POWER_LOSS,
        /** Drains the node and then ends the process. */
        SHUTDOWN,
        PAUSE,
        /** As {@link #PAUSE}, but the machine's clocks stop too. Its wall clock is corrected a second after the end. */
        SUSPEND,
        /** Restarts the node with an empty disk. */
        WIPE,
        /** Copies the disk for a later {@link #OLD_DISK}, and has no other effect. */
        COPY_DISK,
        /** Restarts the node with the latest copy of its disk. */
        OLD_DISK,
        /** As {@link #OLD_DISK}, but the replaced disk becomes the copy, as an image of the whole machine. */
        EXCHANGED_DISK,
        /** Damages blocks of the store, which the node meets by the end of the fault. */
        DAMAGED_BLOCKS,
        /** Restarts the node without some records from the middle of its log. */
        DAMAGED_LOG,
        /** Restarts the node without some or all records of its checkpoint. */
        DAMAGED_CHECKPOINT,
        /** Restarts the node without the copies of the sites' pasts that it keeps outside its disk. */
        LOST_SITE_PASTS,
        DISK_STALL,
        DISK_FULL
    }

    /** Gives each disk operation a uniformly distributed latency. */
    public record SlowDisk(long minLatencyMicros, long maxLatencyMicros) implements Action {
        public SlowDisk(long maxLatencyMicros) {
            this(1, maxLatencyMicros);
        }
    }

    /** Limits each link between the target's nodes and all others. See {@link io.causalkv.simulator.host.LinkRate}. */
    public record BandwidthLimit(Direction direction, long bytesPerSecond) implements Action {}

    public record ClockSkew(long skewMicros) implements Action {}

    /** Drops or delays the messages of {@code messageType} between the target and {@code peers}. */
    public record LinkAction(
            Scope peers, Direction direction, Class<?> messageType, double lossProbability, long maxDelayMicros)
            implements Action {
        /** Longer than any fault, so that messages arrive at the heal, as they do on a connection that survives. */
        private static final long UNLIMITED_DELAY_MICROS = Long.MAX_VALUE / 4;

        public static LinkAction dropMessages(Scope peers, Direction direction) {
            return new LinkAction(peers, direction, Object.class, 1, 0);
        }

        public static LinkAction delayMessages(Scope peers, Direction direction, long maxDelayMicros) {
            return new LinkAction(peers, direction, Object.class, 0, maxDelayMicros);
        }

        public static LinkAction holdMessages(Scope peers, Direction direction) {
            return delayMessages(peers, direction, UNLIMITED_DELAY_MICROS);
        }

        boolean blocksAllMessages() {
            return messageType == Object.class && (lossProbability == 1 || maxDelayMicros == UNLIMITED_DELAY_MICROS);
        }

        public LinkAction restrictToType(Class<?> type) {
            return new LinkAction(peers, direction, type, lossProbability, maxDelayMicros);
        }
    }

    /** The affected direction of a link, as the target sees it. */
    public enum Direction {
        BOTH,
        OUTBOUND,
        INBOUND
    }
}
