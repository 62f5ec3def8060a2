package io.causalkv.client.engine;

import java.util.HashMap;
import java.util.Map;

/**
 * Paces the writes to shards that wait for a second replica to start. All of them would be refused alike, and their retries would
 * load the one survivor and the starting nodes. So a few writes probe the shard, and the others wait in the client until
 * the refusals end. See journal/loop-scheduling.md.
 */
final class WriteProbes {
    private static final long WINDOW_MICROS = 100_000;

    /** A client with fewer operations adds little load. Pacing can cost a second, which a shard with slow disks does not have. */
    private static final int MIN_OPERATION_COUNT = 256;

    private static final int INITIAL_PROBES_PER_WINDOW = 8;

    /** The writes resume if no probe has been refused for this long. It exceeds the longest pass over a shard's replicas. */
    private static final long REFUSAL_TIMEOUT_MICROS = 1_000_000;

    private static final class RefusedShard {
        long refusalMicros;
        long windowStartMicros = Long.MIN_VALUE / 2;
        int probeCount;
        int maxProbeCount = INITIAL_PROBES_PER_WINDOW;
    }

    private final Map<Integer, RefusedShard> shardsById = new HashMap<>();

    /** Records that a replica has refused a write for the lack of a follower, and that no other has accepted it. */
    void recordRefusal(int shardId, long nowMicros) {
        shardsById.computeIfAbsent(shardId, id -> new RefusedShard()).refusalMicros = nowMicros;
    }

    /** Doubles the rate in each round trip. The writes that have waited would otherwise reach the survivor in one burst. */
    void recordSuccess(int shardId) {
        RefusedShard shard = shardsById.isEmpty() ? null : shardsById.get(shardId);
        if (shard != null) {
            shard.maxProbeCount++;
        }
    }

    /** Returns whether a write may start a pass over the replicas now, while the client has {@code operationCount} in progress. */
    boolean tryStartPass(int shardId, int operationCount, long nowMicros) {
        RefusedShard shard = shardsById.isEmpty() ? null : shardsById.get(shardId);
        if (shard == null) {
            return true;
        }
        if (nowMicros - shard.refusalMicros > REFUSAL_TIMEOUT_MICROS) {
            shardsById.remove(shardId);
        } else if (nowMicros - shard.windowStartMicros >= WINDOW_MICROS) {
            shard.windowStartMicros = nowMicros;
            shard.probeCount = 0;
        } else if (shard.probeCount >= shard.maxProbeCount && operationCount >= MIN_OPERATION_COUNT) {
            return false;
        }
        shard.probeCount++;
        return true;
    }
}
