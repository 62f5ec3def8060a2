package io.causalkv.client.engine;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of hot keys within the engine. A replica states up to which position its reply is the newest, so the
 * engine can check each session's causal past against it. Nodes keep no state for a cache, and send it no invalidation.
 */
final class ReadCache {
    static final int MAX_BYTES = 16 << 20;
    /** Reserved for each key, which also bounds their number and so the rate of refreshes. */
    private static final int MIN_RESERVED_BYTES = 16 << 10;

    private static final int MAX_VALUE_BYTES = 64 << 10;

    private final Dispatcher dispatcher;
    private final HotKeyDetector detector = new HotKeyDetector();
    private final Map<Key, CachedKey> entriesByKey = new LinkedHashMap<>();
    private int reservedBytes;

    ReadCache(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** See {@link CachedKey#findReply}. */
    Reply.@Nullable Value findReply(Key key, Context context, boolean stableSession, boolean isConfirmed) {
        CachedKey entry = entriesByKey.isEmpty() ? null : entriesByKey.get(key);
        return entry == null || dispatcher.getTerminalFailure() != null
                ? null
                : entry.findReply(context, stableSession, isConfirmed, dispatcher.host.getMonotonicMicros());
    }

    /** See {@link CachedKey#tryAwaitRefresh}. */
    boolean tryAwaitRefresh(Key key, Consumer<Boolean> onEnd) {
        CachedKey entry = entriesByKey.isEmpty() ? null : entriesByKey.get(key);
        return entry != null && entry.tryAwaitRefresh(onEnd);
    }

    /** Counts a read that a node has answered, and admits its key if that makes it hot. */
    void recordRead(Operation operation, Reply.Value reply) {
        CacheMode mode = dispatcher.config.cacheMode();
        if (mode == CacheMode.OFF || reply.getValueSize() > MAX_VALUE_BYTES) {
            return;
        }
        Key key = operation.key;
        long nowMicros = dispatcher.getTickMicros();
        HotKeyDetector.Threshold threshold = selectThreshold(operation);
        int maxValueBytes = Math.max(MIN_RESERVED_BYTES, 2 * reply.getValueSize());
        if ((mode == CacheMode.ALL_KEYS
                        || detector.recordRead(
                                key.getLocator(),
                                reply.version(),
                                threshold,
                                nowMicros,
                                dispatcher.view.getClusterTime(nowMicros)))
                && reservedBytes + maxValueBytes <= MAX_BYTES
                && !entriesByKey.containsKey(key)
                && isInAllowedRegion(key)) {
            entriesByKey.put(key, new CachedKey(dispatcher, key, maxValueBytes, threshold, nowMicros));
            reservedBytes += maxValueBytes;
        }
    }

    void handleTick(long nowMicros) {
        if (entriesByKey.isEmpty()) {
            return;
        }
        // A refresh can complete other operations, which may admit keys.
        for (CachedKey entry : List.copyOf(entriesByKey.values())) {
            if (entry.reviewUsage(nowMicros)) {
                entry.refreshIfDue(nowMicros);
            } else {
                removeEntry(entry);
            }
        }
    }

    void handleMapChange() {
        entriesByKey.values().stream()
                .filter(entry -> !isInAllowedRegion(entry.key))
                .toList()
                .forEach(this::removeEntry);
    }

    /** In an outage, ordinary keys look remote to a displaced client, and read-mostly if they cannot be written. */
    private HotKeyDetector.Threshold selectThreshold(Operation operation) {
        if (operation.servedLocally
                || Objects.requireNonNull(operation.binding).getSite().id() != getOwnSiteId()) {
            return HotKeyDetector.Threshold.HIGH;
        }
        int liveCount = 0;
        for (Member member : Objects.requireNonNull(operation.shard).members()) {
            liveCount += dispatcher.view.isLive(member.nodeId()) ? 1 : 0;
        }
        return liveCount < 2 ? HotKeyDetector.Threshold.HIGH : HotKeyDetector.Threshold.LOW;
    }

    private void removeEntry(CachedKey entry) {
        if (entriesByKey.remove(entry.key, entry)) {
            reservedBytes -= entry.maxValueBytes;
        }
    }

    private boolean isInAllowedRegion(Key key) {
        return dispatcher.getMap().allowsCopyAt(key, getOwnSiteId());
    }

    /** The process stays at its preferred site, whichever site it is bound to. */
    private int getOwnSiteId() {
        return Objects.requireNonNull(dispatcher.findSelector()).getPreferredSiteId();
    }
}
