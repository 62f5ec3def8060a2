package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.ChunkedMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state that the operations and links of one engine share. */
final class Dispatcher {
    /** The most that one tick adds to a silence, so that a pause of the client is not taken for a dead node. */
    private static final long MAX_ELAPSED_MICROS = 50_000;

    private static final long MAP_FETCH_INTERVAL_MICROS = 500_000;
    private static final int LARGE_VALUE_BYTES = 128 << 10;

    final EngineConfig config;
    final EngineHost host;
    final ClusterView view;
    final LinkPool links = new LinkPool(this);
    final PingSchedule pings = new PingSchedule();
    final EngineCounters counters = new EngineCounters();
    final TimerTable<Operation> operations = new TimerTable<>();
    final AttemptBudget retryBudget = new AttemptBudget(0.2, 100, 2000);
    final HedgePolicy hedges = new HedgePolicy();
    final WriteProbes writeProbes = new WriteProbes();
    final TokenKeyFetcher tokenKeys = new TokenKeyFetcher();
    final ReadCache cache = new ReadCache(this);
    final ArrivalMargin arrivalMargin;
    final SeedDiscovery discovery;

    /** Counts the calls of the application. */
    final OperationQuota callQuota;
    /** Counts the requests that those calls fan out to: the keys of multi-gets and batches, and compactions. */
    final OperationQuota partQuota;
    /** The size of the cache bounds its refreshes. */
    final OperationQuota refreshQuota = new OperationQuota(Integer.MAX_VALUE);

    /** The site of the attempt that succeeded last. */
    @Nullable
    Site servingSite;
    /** The node at which the last operation succeeded or failed. */
    int outcomeNodeId = ClientEngine.NO_NODE;

    private final TimerTable<Attempt> attempts = new TimerTable<>();

    /** A direct-mapped cache of the keys whose values were large. */
    private final long[] largeLocators = new long[256];

    private @Nullable ClusterMap map;
    /** The chunks of a recent map; null until the first change. */
    private @Nullable ChunkedMap mapChunks;

    private @Nullable ClusterMap fetchedMap;
    private @Nullable SiteSelector selector;
    private @Nullable Failure terminalFailure;
    private int attemptSequence;
    private long lastTickMicros;
    private long nextMapFetchMicros = Long.MIN_VALUE;

    Dispatcher(EngineConfig config, EngineHost host) {
        this.config = config;
        this.host = host;
        callQuota = new OperationQuota(config.maxOperations());
        partQuota = new OperationQuota(Math.max(config.maxOperations(), EngineConfig.DEFAULT.maxOperations()));
        arrivalMargin = new ArrivalMargin(config.timeoutMicros());
        discovery = new SeedDiscovery(this);
        lastTickMicros = host.getMonotonicMicros();
        view = new ClusterView(lastTickMicros);
    }

    @Nullable
    ClusterMap findMap() {
        return map;
    }

    ClusterMap getMap() {
        return Objects.requireNonNull(map);
    }

    /** Returns null until the engine has a map. */
    @Nullable
    SiteSelector findSelector() {
        return selector;
    }

    /** Returns whether the current binding uses {@code link}, and its node is in the bound site. */
    boolean isAtBoundSite(NodeLink link) {
        int siteId = link.node.siteId();
        return selector != null
                && selector.getCurrent().getSite().id() == siteId
                && link.clientSiteId == links.getClientSiteId(siteId);
    }

    /** Returns a key for a request that any node can answer. It has a replica at the bound site, chosen by {@code number}. */
    Key createRoutingKey(long number) {
        String partition = Long.toString(number);
        if (selector != null) {
            Key nearKey = Key.of("token", selector.getCurrent().getSite().name(), partition, "");
            if (getMap().findShard(nearKey.getLocator()) != null) {
                return nearKey;
            }
        }
        return Key.of("token", partition);
    }

    long getTickMicros() {
        return lastTickMicros;
    }

    /** Call it before the callback of an operation that the cache has answered. */
    void recordCacheHit() {
        // Otherwise hits would withhold the retries that the same reads earn without the cache.
        retryBudget.recordOperation();
        servingSite = Objects.requireNonNull(selector).getCurrent().getSite();
        outcomeNodeId = ClientEngine.NO_NODE;
    }

    /** Returns why the engine has stopped, or null if it is running. */
    @Nullable
    Failure getTerminalFailure() {
        return terminalFailure;
    }

    /** Adopts a newer map. With the first one, binds to the configured site or else to {@code defaultSiteId}. */
    void installMap(ClusterMap newMap, int defaultSiteId) {
        if (terminalFailure != null
                || (map != null
                        && (newMap.getEpoch() <= map.getEpoch() || newMap.getClusterId() != map.getClusterId()))) {
            return;
        }
        map = newMap;
        if (selector != null) {
            selector.handleMapChange();
            links.handleMapChange();
            cache.handleMapChange();
            return;
        }
        Site site = config.site().isEmpty() ? newMap.getSites().get(defaultSiteId) : newMap.findSite(config.site());
        if (site == null) {
            stopEngine(new Failure(
                    ErrorCode.INVALID_REQUEST,
                    "site '%s' is not one of the cluster's sites %s"
                            .formatted(
                                    config.site(),
                                    newMap.getSites().stream().map(Site::name).toList())));
            return;
        }
        links.setPreferredSite(site.id());
        selector = new SiteSelector(this, site.id());
        long nowMicros = host.getMonotonicMicros();
        selector.handleTick(nowMicros, 0);
        discovery.completeWaiters(newMap);
        operations.visitAll(operation -> operation.handleTimer(nowMicros));
    }

    /**
     * Returns whether a node has confirmed the engine's map, time and live set at {@code timeMicros} or later, and otherwise
     * asks one. Those of an idle engine can be half a minute old, which is no ground for a permanent error.
     */
    boolean confirmState(long timeMicros, long nowMicros) {
        if (selector == null) {
            return false;
        }
        if (view.isConfirmedSince(timeMicros, getMap().getEpoch())) {
            return true;
        }
        pings.recordUse();
        pings.requestPing();
        selector.getCurrent().requestStateSince(timeMicros, nowMicros);
        return view.isConfirmedSince(timeMicros, getMap().getEpoch());
    }

    /** Returns whether the caller should fetch the map of {@code epoch}; true for one caller at a time. */
    boolean tryStartMapFetch(int epoch, long nowMicros) {
        if (epoch <= getMap().getEpoch() || nowMicros < nextMapFetchMicros) {
            return false;
        }
        nextMapFetchMicros = nowMicros + MAP_FETCH_INTERVAL_MICROS;
        return true;
    }

    Request.FetchMap createMapRequest() {
        if (mapChunks == null) {
            mapChunks = ChunkedMap.encodeMap(getMap());
        }
        return mapChunks.createRequest(NodeLink.FETCH_MAP_ID);
    }

    /** A reply that another has overtaken may lack chunks. It is ignored, and the fetch is repeated if necessary. */
    void handleMapChunks(Reply.MapChunks reply) {
        ChunkedMap fetched = mapChunks == null ? null : mapChunks.applyReply(reply);
        if (fetched != null) {
            mapChunks = fetched;
            handleFetchedMap(fetched.decodeMap());
        }
    }

    /** Leaves the installation to the next tick: a reply may arrive within a call that iterates over the current map. */
    void handleFetchedMap(ClusterMap fetched) {
        if (fetchedMap == null || fetched.getEpoch() > fetchedMap.getEpoch()) {
            fetchedMap = fetched;
        }
    }

    void handleTick() {
        if (terminalFailure != null) {
            return;
        }
        long nowMicros = host.getMonotonicMicros();
        long elapsedMicros = Math.min(nowMicros - lastTickMicros, MAX_ELAPSED_MICROS);
        lastTickMicros = nowMicros;
        retryBudget.recordElapsed(elapsedMicros);
        hedges.recordElapsed(elapsedMicros);
        pings.recordIdleTime(operations.getSize() == 0 ? elapsedMicros : 0);
        try {
            maintainState(nowMicros, elapsedMicros);
        } finally {
            // An exception that recurs in each tick must not suspend the deadlines.
            operations.visitDue(nowMicros, operation -> operation.handleTimer(nowMicros));
            attempts.visitDue(nowMicros, attempt -> attempt.link.expireAttempt(attempt, nowMicros));
        }
    }

    private void maintainState(long nowMicros, long elapsedMicros) {
        if (fetchedMap != null) {
            ClusterMap newMap = fetchedMap;
            fetchedMap = null;
            nextMapFetchMicros = Long.MIN_VALUE;
            installMap(newMap, 0);
        }
        links.handleTick(nowMicros, elapsedMicros);
        if (selector != null) {
            selector.handleTick(nowMicros, elapsedMicros);
            view.handleTick(nowMicros, pings.isIdle() || selector.getCurrent().getHealth() == Binding.Health.AVAILABLE);
        }
        discovery.handleTick(nowMicros);
        cache.handleTick(nowMicros);
    }

    /** Fails all current and future operations with {@code cause}, and closes all connections. */
    void stopEngine(Failure cause) {
        if (terminalFailure != null) {
            return;
        }
        terminalFailure = cause;
        operations.visitAll(operation -> operation.failOperation(cause.code(), cause.message()));
        discovery.stopDiscovery(cause);
        links.removeLinks(link -> true, cause);
    }

    void registerAttempt(Attempt attempt) {
        int slot = attempts.addElement(
                attempt, attempt.sentMicros + 2 * config.timeoutMicros() + attempt.operation.getGracePeriodMicros());
        attemptSequence = attemptSequence == Integer.MAX_VALUE ? 1 : attemptSequence + 1;
        attempt.id = (long) attemptSequence << 32 | slot;
        counters.attemptCount++;
    }

    @Nullable
    Attempt findAttempt(long id) {
        Attempt attempt = attempts.findElement((int) id);
        return attempt != null && attempt.id == id ? attempt : null;
    }

    void expireAtNextTick(Attempt attempt) {
        attempts.setDueTime((int) attempt.id, lastTickMicros);
    }

    void removeAttempt(Attempt attempt) {
        attempts.removeElement((int) attempt.id);
    }

    List<Attempt> listAttempts(NodeLink link) {
        var result = new ArrayList<Attempt>();
        attempts.visitAll(attempt -> {
            if (attempt.link == link) {
                result.add(attempt);
            }
        });
        return result;
    }

    /** Remembers whether the value at {@code locator} is large, so that requests for it do not delay the others. */
    void recordValueSize(long locator, int byteCount) {
        if (byteCount >= LARGE_VALUE_BYTES) {
            largeLocators[getCacheIndex(locator)] = locator;
        } else if (hasLargeValue(locator)) {
            largeLocators[getCacheIndex(locator)] = 0;
        }
    }

    boolean hasLargeValue(long locator) {
        return largeLocators[getCacheIndex(locator)] == locator;
    }

    Request.Hello createHello(String site, int nodeId) {
        return new Request.Hello(
                NodeLink.HELLO_ID,
                RequestCodec.WIRE_VERSION,
                map == null ? config.clusterId() : map.getClusterId(),
                site,
                config.user(),
                config.password(),
                nodeId,
                false);
    }

    /** Returns a random duration from half of {@code micros} to all of it. */
    long applyJitter(long micros) {
        return micros - host.getRandom().nextLong(micros / 2 + 1);
    }

    private int getCacheIndex(long locator) {
        return (int) locator & (largeLocators.length - 1);
    }
}
