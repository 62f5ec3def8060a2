package io.causalkv.protocol.node;

import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.protocol.host.HostClock;
import io.causalkv.protocol.host.NodeEvent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Cluster time, and the hybrid logical clock that assigns positions.
 *
 * <p>Cluster time is the node's wall clock if that agrees with the median of its peers' wall clocks, and otherwise that
 * median. It runs on the monotonic clock, so it survives a jump of the wall clock while no peer is reachable.
 */
public final class ClusterClock {
    /** A peer's wall clock minus the local monotonic clock. */
    private record Sample(long offsetMicros, long takenAtMicros) {}

    private static final long NEVER = -1;

    private final HostClock clock;
    private final Consumer<NodeEvent> events;
    private final long timeoutMicros;
    private final long toleranceMicros;
    private final Map<Integer, Sample> samples = new HashMap<>();

    private long offsetMicros;
    private long establishedAtMicros = NEVER;
    /** Since when the samples have suggested an offset that is not in use. */
    private long disagreeingSinceMicros = NEVER;

    private long lastPosition;

    ClusterClock(ProtocolConfig config, HostClock clock, Consumer<NodeEvent> events) {
        this.clock = clock;
        this.events = events;
        timeoutMicros = config.failureTimeoutMicros();
        toleranceMicros = config.maxClockAheadMicros() / 4;
    }

    /** Returns false until another node has confirmed the time. No position may be assigned before. */
    public boolean isEstablished() {
        return establishedAtMicros != NEVER;
    }

    /** Returns the cluster time at which this process first knew it. */
    public long getEstablishedTimeMicros() {
        return establishedAtMicros + offsetMicros;
    }

    /** Returns cluster time, or 0 if it is not established. */
    public long getTimeMicros() {
        return isEstablished() ? clock.getMonotonicMicros() + offsetMicros : 0;
    }

    /** Returns the position that {@link #assignPosition} would return. */
    public long peekPosition(long floor) {
        return Math.max(Math.max(lastPosition, floor) + 1, getTimeMicros());
    }

    /** Returns a position above {@code floor} and above all earlier ones. */
    public long assignPosition(long floor) {
        lastPosition = peekPosition(floor);
        return lastPosition;
    }

    void addSample(int peerId, long wallClockMicros) {
        long nowMicros = clock.getMonotonicMicros();
        var sample = new Sample(wallClockMicros - nowMicros, nowMicros);
        // Queueing only lowers a sample, so a recent higher one is the better estimate.
        samples.merge(
                peerId,
                sample,
                (old, _) -> old.offsetMicros > sample.offsetMicros && nowMicros - old.takenAtMicros < timeoutMicros
                        ? old
                        : sample);
    }

    /** Reconsiders the offset, given the number of peers that could have sent a sample. */
    void updateOffset(int peerCount) {
        long nowMicros = clock.getMonotonicMicros();
        samples.values().removeIf(sample -> nowMicros - sample.takenAtMicros > 3 * timeoutMicros);
        long ownOffset = clock.getWallClockMicros() - nowMicros;
        long[] offsets = LongStream.concat(
                        LongStream.of(ownOffset), samples.values().stream().mapToLong(Sample::offsetMicros))
                .sorted()
                .toArray();
        long median = offsets[offsets.length / 2];
        long target = isWithinTolerance(ownOffset, median) ? ownOffset : median;
        long supporterCount = Arrays.stream(offsets)
                .filter(offset -> isWithinTolerance(offset, median))
                .count();
        if (isEstablished() && isWithinTolerance(target, offsetMicros)) {
            disagreeingSinceMicros = NEVER;
            offsetMicros = supporterCount >= 2 ? target : offsetMicros;
            return;
        }
        boolean hasMajorityOfAll = 2 * supporterCount > peerCount + 1;
        boolean hasMajorityOfHeard = offsets.length >= 3 || supporterCount >= 2;
        int majorityIndex = offsets.length - ((peerCount + 1) / 2 + 1);
        if (isEstablished()
                && !hasMajorityOfAll
                && majorityIndex >= 0
                && offsets[majorityIndex] > offsetMicros + toleranceMicros) {
            // The clocks disagree, but a majority are ahead. The slowest of those is not ahead of every correct clock.
            target = offsets[majorityIndex];
        } else if (!(isEstablished() ? hasMajorityOfAll : hasMajorityOfHeard)) {
            disagreeingSinceMicros = NEVER;
            return;
        }
        if (disagreeingSinceMicros == NEVER) {
            disagreeingSinceMicros = nowMicros;
        }
        if (nowMicros - disagreeingSinceMicros >= getConfirmationMicros(target, ownOffset, hasMajorityOfAll)) {
            if (isEstablished() || target != ownOffset) {
                events.accept(
                        new NodeEvent(NodeEvent.Type.CLOCK_CORRECTED, "wall_clock_error_us=" + (ownOffset - target)));
            }
            offsetMicros = target;
            establishedAtMicros = isEstablished() ? establishedAtMicros : nowMicros;
            disagreeingSinceMicros = NEVER;
        }
    }

    /** Returns for how long the samples must suggest the offset {@code target} before it is used. */
    private long getConfirmationMicros(long target, long ownOffset, boolean hasMajorityOfAll) {
        if (!isEstablished()) {
            // The first peers heard may be wrong.
            return hasMajorityOfAll ? 0 : timeoutMicros;
        }
        // Messages that were queued during a pause look like slow clocks. Setting the time back on their evidence
        // alone must wait until the queues have drained, and their samples have expired.
        boolean mayBeQueueing = target < offsetMicros && target != ownOffset;
        return (mayBeQueueing ? 10 : 2) * timeoutMicros;
    }

    private boolean isWithinTolerance(long leftMicros, long rightMicros) {
        return Math.abs(leftMicros - rightMicros) <= toleranceMicros;
    }
}
