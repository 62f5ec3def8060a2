package io.causalkv.checker;

/**
 * What the operator of a test knows about its faults, from which the checker judges whether a failed operation was
 * avoidable. Each method describes the interval of one operation, in the history's time.
 */
public interface FaultTimeline {
    /** Returns false if the interval overlaps the grace period after a fault or a heal. */
    boolean isJudged(long startMicros, long endMicros);

    /** Returns whether the replicas of {@code key} that {@code site} could use span two failure groups. */
    boolean isWritable(int site, int key, long startMicros, long endMicros);

    /** Returns the newest version of {@code key} at the replicas that {@code site} could reach, or an upper bound. */
    Holding findNewestReachable(int site, int key, long startMicros, long endMicros);

    /** What the reachable replicas of a key held. */
    sealed interface Holding {
        /** No replica was reachable, so the refusal was necessary. */
        record Unreachable() implements Holding {}

        /** A replica was reachable and its contents are unknown, so the refusal counts as avoidable. */
        record Unknown() implements Holding {}

        /** The reachable replicas held no version. */
        record Absent() implements Holding {}

        /** A value or a tombstone. */
        record Version(long timestamp, long id) implements Holding {}
    }
}
