package io.causalkv.client.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names off the event loop, because the system's resolver blocks. Thread-safe.
 *
 * <p>A name has at most one lookup in progress, on a platform thread of its own, so a name server that times out delays
 * no other name. If a lookup fails or is slow, the result is the last known addresses.
 */
public final class HostResolver {
    /** The resolver of this process. */
    public static final HostResolver SYSTEM = new HostResolver(InetAddress::getAllByName, 100);

    private static final Executor EXECUTOR = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            5,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("causalkv-resolver", true));

    /** A blocking lookup. */
    interface NameService {
        InetAddress[] lookUpHost(String host) throws UnknownHostException;
    }

    private final NameService nameService;
    private final long refreshTimeoutMillis;
    private final Map<String, CacheEntry> entriesByHost = new ConcurrentHashMap<>();

    /** Callers wait at most {@code refreshTimeoutMillis} for the lookup of a name with known addresses. */
    HostResolver(NameService nameService, long refreshTimeoutMillis) {
        this.nameService = nameService;
        this.refreshTimeoutMillis = refreshTimeoutMillis;
    }

    /** Returns at least one address, in an order that changes only with the addresses. Fails if {@code host} has never resolved. */
    public CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal != null
                ? CompletableFuture.completedFuture(List.of(literal))
                : entriesByHost.computeIfAbsent(host, CacheEntry::new).joinLookup();
    }

    private final class CacheEntry {
        private final String host;
        private List<InetAddress> knownAddresses = List.of();
        private @Nullable CompletableFuture<List<InetAddress>> pendingResult;

        CacheEntry(String host) {
            this.host = host;
        }

        synchronized CompletableFuture<List<InetAddress>> joinLookup() {
            if (pendingResult == null) {
                var result = new CompletableFuture<List<InetAddress>>();
                EXECUTOR.execute(() -> runLookup(result));
                pendingResult = knownAddresses.isEmpty()
                        ? result
                        : result.completeOnTimeout(knownAddresses, refreshTimeoutMillis, TimeUnit.MILLISECONDS);
            }
            return pendingResult;
        }

        private void runLookup(CompletableFuture<List<InetAddress>> result) {
            try {
                result.complete(finishLookup(List.of(nameService.lookUpHost(host))));
            } catch (UnknownHostException | RuntimeException e) {
                List<InetAddress> addresses = finishLookup(List.of());
                if (addresses.isEmpty()) {
                    result.completeExceptionally(e);
                } else {
                    result.complete(addresses);
                }
            }
        }

        /** Records {@code resolved}, which is empty after a failure, and returns the known addresses. */
        private synchronized List<InetAddress> finishLookup(List<InetAddress> resolved) {
            pendingResult = null;
            if (!resolved.isEmpty() && !Set.copyOf(resolved).equals(Set.copyOf(knownAddresses))) {
                knownAddresses = resolved;
            }
            return knownAddresses;
        }
    }
}
