package io.causalkv.bench.data;

import io.causalkv.bench.workload.KeyspaceLoad;
import io.causalkv.core.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** All keys of a run, numbered consecutively from 0. Every generator derives the same keys from the seed. Immutable. */
public final class Dataset {
    public static final int NO_KEY = -1;

    private final List<KeyspaceData> keyspaces = new ArrayList<>();
    private final int keyCount;

    public Dataset(List<KeyspaceLoad> loads, List<String> homes, long seed) {
        var salts = new SplittableRandom(seed);
        int nextKeyId = 0;
        for (KeyspaceLoad load : loads) {
            var data = new KeyspaceData(load, homes, nextKeyId, salts.nextInt());
            keyspaces.add(data);
            nextKeyId = Math.addExact(nextKeyId, data.getKeyCount());
        }
        keyCount = nextKeyId;
    }

    public int getKeyCount() {
        return keyCount;
    }

    public int getPreloadedKeyCount() {
        return keyspaces.stream()
                .mapToInt(data -> data.getPreloadedPartitionCount() * data.getItemCount())
                .sum();
    }

    public List<KeyspaceData> getKeyspaces() {
        return List.copyOf(keyspaces);
    }

    public KeyspaceData getKeyspaceOf(int keyId) {
        int index = keyspaces.size() - 1;
        while (keyspaces.get(index).getFirstKeyId() > keyId) {
            index--;
        }
        return keyspaces.get(index);
    }

    public Key createKey(int keyId) {
        return getKeyspaceOf(keyId).createKey(keyId);
    }

    /** Returns the preloaded keys of a home that are in the stripes from {@code startStripe} up to {@code endStripe}. Lazy. */
    public PrimitiveIterator.OfInt iterateKeyIds(int homeIndex, long startStripe, long endStripe, long stripeCount) {
        return keyspaces.stream()
                .map(data -> data.listKeyIds(homeIndex, startStripe, endStripe, stripeCount))
                .reduce(IntStream.empty(), IntStream::concat)
                .iterator();
    }

    /** Returns the id of {@code key}, or {@link #NO_KEY} if the key belongs to another user of the cluster. */
    public int findKeyId(Key key) {
        String name = key.getKeyspace();
        for (KeyspaceData data : keyspaces) {
            int keyId = data.getLoad().name().equals(name) ? data.findKeyId(key) : NO_KEY;
            if (keyId != NO_KEY) {
                return keyId;
            }
        }
        return NO_KEY;
    }
}
