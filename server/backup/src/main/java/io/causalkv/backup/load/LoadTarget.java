package io.causalkv.backup.load;

import io.causalkv.backup.Progress;
import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;

/**
 * The cluster that an import or a restore writes to, and the options that both have.
 *
 * @param user the name with which {@code client} and {@code connector} authenticate, or empty
 * @param startNanos the {@link System#nanoTime} at which the operator began the command; all later writes win
 * @param stateDirectory where {@link LoadState} is kept
 * @param retryTimeout for how long unwritable shards are retried once all others are complete
 * @param maxItemsPerSecond a limit on the rate of writes, or 0
 * @param relocatableKeyspaces the restricted keyspaces that may leave their regions
 */
public record LoadTarget(
        ClusterMap map,
        CausalKvClient client,
        Function<Node, NodeConnection> connector,
        String user,
        long startNanos,
        Path stateDirectory,
        Duration retryTimeout,
        long maxItemsPerSecond,
        Set<String> relocatableKeyspaces,
        Progress progress) {
    /** Throws {@link IllegalArgumentException} if the cluster would refuse the put of {@code item}. */
    public void checkItem(VersionedValue item) {
        Key key = item.key();
        if (map.findShard(key.getLocator()) == null || map.hasCollidingHome(key)) {
            throw new IllegalArgumentException("the home of key " + key + " is not a site of this cluster");
        }
        checkKeyspace(key);
        checkExpiry(item);
    }

    public void checkExpiry(Versioned item) {
        if (item.expiry() != Versioned.NO_EXPIRY && !FeatureLevels.hasLevel5(map)) {
            throw new IllegalArgumentException(FeatureLevels.describeMissingLevel5("expiry", map));
        }
    }

    public void checkKeyspace(Key key) {
        if (!map.hasWritableKeyspace(key)) {
            throw new IllegalArgumentException(
                    "the topology does not list the keyspace of key " + key + "; add it with 'topology set-keyspace'");
        }
    }

    public ClusterHolds connectToHolds() {
        return new ClusterHolds(map, connector, user);
    }

    /** Returns the saved state of the load called {@code name} in this cluster, or an empty one. */
    public LoadState readState(String name) {
        return LoadState.readState(
                stateDirectory.resolve(String.format(Locale.ROOT, "%08x-%s", map.getClusterId(), name)));
    }
}
