package io.causalkv.bench.data;

import io.causalkv.bench.workload.Distribution;
import java.util.function.IntSupplier;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws keys of one keyspace according to its distribution and locality. Not thread-safe. */
public final class KeyChooser {
    private final KeyspaceData data;
    private final WriteCursors cursors;
    private final UniformRandomProvider random;
    private final int homeCount;
    private final int partitionsPerHome;
    private final boolean latest;
    private final IntSupplier globalRanks;
    private final IntSupplier homeRanks;

    public KeyChooser(KeyspaceData data, WriteCursors cursors, UniformRandomProvider random) {
        this.data = data;
        this.cursors = cursors;
        this.random = random;
        homeCount = data.getHomeCount();
        partitionsPerHome = data.getPartitionCount() / homeCount;
        latest = data.getLoad().distribution() instanceof Distribution.Latest;
        globalRanks = createRankSampler(data.getPartitionCount(), 1);
        homeRanks = createRankSampler(Math.max(1, data.getPreloadedPartitionCount() / homeCount), homeCount);
    }

    public KeyspaceData getData() {
        return data;
    }

    /** Returns the id of a key for a session whose site is the home with index {@code homeIndex}. */
    public int chooseKey(int homeIndex, boolean isWrite) {
        int item = data.getItemCount() == 1 ? 0 : random.nextInt(data.getItemCount());
        return data.getKeyId(choosePartition(homeIndex, isWrite), item);
    }

    /** Returns the distinct keys of a multi-get. A repeated draw is replaced by the next key that is not yet chosen. */
    public int[] chooseDistinctKeys(int homeIndex, int keyCount) {
        int[] keyIds = new int[keyCount];
        for (int count = 0; count < keyCount; count++) {
            int keyId = chooseKey(homeIndex, false);
            while (containsKey(keyIds, count, keyId)) {
                // A step of homeCount keeps the home.
                int step = data.getKeyCount() >= keyCount * homeCount ? homeCount : 1;
                keyId = data.getFirstKeyId() + (keyId - data.getFirstKeyId() + step) % data.getKeyCount();
            }
            keyIds[count] = keyId;
        }
        return keyIds;
    }

    private static boolean containsKey(int[] keyIds, int count, int keyId) {
        for (int index = 0; index < count; index++) {
            if (keyIds[index] == keyId) {
                return true;
            }
        }
        return false;
    }

    private int choosePartition(int homeIndex, boolean isWrite) {
        if (partitionsPerHome == 0) {
            return globalRanks.getAsInt();
        }
        boolean local = random.nextDouble() < data.getLoad().locality();
        if (!latest) {
            return local ? toPartition(homeIndex, homeRanks.getAsInt()) : globalRanks.getAsInt();
        }
        int home = local ? homeIndex : random.nextInt(homeCount);
        long sequence = isWrite ? cursors.advanceCursor(home) : cursors.getCursor(home) - homeRanks.getAsInt();
        return toPartition(home, Math.floorMod(sequence, partitionsPerHome));
    }

    private int toPartition(int homeIndex, int rank) {
        return data.getFirstPartition(homeIndex) + rank * homeCount;
    }

    /** Returns a sampler of ranks in {@code [0, rankCount)}, which are one of {@code shareCount} shares of the keys. */
    private IntSupplier createRankSampler(int rankCount, int shareCount) {
        return switch (data.getLoad().distribution()) {
            case Distribution.Uniform() -> () -> random.nextInt(rankCount);
            case Distribution.Zipf(double theta) -> createZipfSampler(rankCount, theta);
            case Distribution.Latest(double theta, int _) -> createZipfSampler(rankCount, theta);
            case Distribution.Hotspot(int hotKeyCount, double hotFraction) -> {
                int hotCount = Math.min(rankCount, Math.ceilDiv(hotKeyCount, shareCount * data.getItemCount()));
                yield () -> hotCount == rankCount || random.nextDouble() < hotFraction
                        ? random.nextInt(hotCount)
                        : random.nextInt(hotCount, rankCount);
            }
        };
    }

    private IntSupplier createZipfSampler(int rankCount, double theta) {
        var sampler = RejectionInversionZipfSampler.of(random, rankCount, theta);
        return () -> sampler.sample() - 1;
    }
}
