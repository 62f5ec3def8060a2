package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Ring;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call that sends requests to the shards of one map. A node with a newer map answers for its own definition of a shard,
 * so the replies count only once the engine has that map too.
 */
abstract class ShardFanOut<T> implements PolledTask {
    final Dispatcher dispatcher;
    final SessionState session;
    final long deadlineMicros;

    private final Callback<T> callback;
    private @Nullable Consumer<ClusterMap> waitingStep = this::startRequests;
    private boolean finished;

    ShardFanOut(Dispatcher dispatcher, SessionState session, Callback<T> callback) {
        this.dispatcher = dispatcher;
        this.session = session;
        this.callback = callback;
        deadlineMicros = dispatcher.host.getMonotonicMicros() + dispatcher.config.timeoutMicros();
    }

    abstract void startRequests(ClusterMap map);

    /** Returns the epoch of the newest map that the call has heard of. */
    int getRequiredEpoch() {
        return session.getContext().getEpoch();
    }

    @Override
    public final void advanceTask() {
        Consumer<ClusterMap> step = waitingStep;
        if (step == null || finished) {
            return;
        }
        Failure terminal = dispatcher.getTerminalFailure();
        ClusterMap map = dispatcher.findMap();
        int epoch = getRequiredEpoch();
        if (terminal != null) {
            failCall(terminal);
        } else if (map != null && map.getEpoch() >= epoch) {
            waitingStep = null;
            step.accept(map);
        } else if (dispatcher.host.getMonotonicMicros() >= deadlineMicros) {
            failCall(new Failure(ErrorCode.TIMEOUT, "the client could not get the cluster map of epoch " + epoch));
        } else {
            dispatcher.pings.recordUse();
            dispatcher.pings.requestPing();
        }
    }

    @Override
    public final boolean isFinished() {
        return finished;
    }

    /** Runs {@code step} once the engine has a map that is as new as those of all replies so far. */
    final void runWithCurrentMap(Consumer<ClusterMap> step) {
        waitingStep = step;
        advanceTask();
    }

    final void startOperation(Operation operation) {
        operation.startOperation(dispatcher.host.getMonotonicMicros(), deadlineMicros);
    }

    final void completeCall(T result) {
        if (!finished) {
            finished = true;
            callback.handleSuccess(result);
        }
    }

    final void failCall(Failure failure) {
        if (!finished) {
            finished = true;
            callback.handleFailure(failure);
        }
    }

    /**
     * Returns a key for each shard that has partitions of {@code keyspace} from {@code minLocator} on, by shard id. An empty
     * name stands for all keyspaces.
     */
    static SortedMap<Integer, Key> listRoutingKeys(ClusterMap map, String keyspace, long minLocator) {
        int tag = keyspace.isEmpty() ? Keyspace.DEFAULT_TAG : Locator.computeTag(keyspace);
        int ringTag = map.getRings().stream().anyMatch(ring -> ring.keyspaceTag() == tag) ? tag : Keyspace.DEFAULT_TAG;
        var keysByShardId = new TreeMap<Integer, Key>();
        for (Ring ring : map.getRings()) {
            if (!keyspace.isEmpty() && ring.keyspaceTag() != ringTag) {
                continue;
            }
            int keyspaceTag = keyspace.isEmpty() ? ring.keyspaceTag() : tag;
            for (int index = 0; index < ring.slices().size(); index++) {
                int endHash = index + 1 < ring.slices().size()
                        ? ring.slices().get(index + 1).startHash()
                        : Locator.PARTITION_HASH_COUNT;
                long lastLocator = Locator.of(keyspaceTag, ring.homeTag(), endHash - 1);
                if (keyspaceTag == Keyspace.DEFAULT_TAG || lastLocator >= minLocator) {
                    keysByShardId.computeIfAbsent(
                            ring.slices().get(index).shardId(), shardId -> Key.ofLocator(keyspace, lastLocator));
                }
            }
        }
        return keysByShardId;
    }
}
