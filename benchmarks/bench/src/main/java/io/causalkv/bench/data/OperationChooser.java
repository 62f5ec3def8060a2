package io.causalkv.bench.data;

import io.causalkv.bench.workload.KeyspaceLoad;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.GuideTableDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Draws the keyspace and the type of operations according to a workload's mix. Not thread-safe. */
public final class OperationChooser {
    private final UniformRandomProvider random;
    private final List<KeyChooser> keyChoosers;
    private final SharedStateDiscreteSampler keyspaceIndexes;

    /** The type of an operation. */
    public enum OperationType {
        GET,
        MULTI_GET,
        SCAN,
        PUT,
        DELETE
    }

    /** Creates a chooser. {@code cursors} has one element for each keyspace. */
    public OperationChooser(Dataset dataset, List<WriteCursors> cursors, UniformRandomProvider random) {
        this.random = random;
        List<KeyspaceData> keyspaces = dataset.getKeyspaces();
        keyChoosers = IntStream.range(0, keyspaces.size())
                .mapToObj(index -> new KeyChooser(keyspaces.get(index), cursors.get(index), random))
                .toList();
        keyspaceIndexes = GuideTableDiscreteSampler.of(
                random,
                keyspaces.stream().mapToDouble(data -> data.getLoad().weight()).toArray());
    }

    public KeyChooser getKeyspace(int keyspaceIndex) {
        return keyChoosers.get(keyspaceIndex);
    }

    public KeyChooser chooseKeyspace() {
        return keyChoosers.get(keyspaceIndexes.sample());
    }

    public OperationType chooseType(KeyspaceLoad load) {
        if (random.nextDouble() >= load.readFraction()) {
            return random.nextDouble() < load.deleteFraction() ? OperationType.DELETE : OperationType.PUT;
        }
        if (load.scanLimit() > 0) {
            return OperationType.SCAN;
        }
        return load.multiGetKeyCount() > 0 ? OperationType.MULTI_GET : OperationType.GET;
    }
}
