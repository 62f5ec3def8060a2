package io.causalkv.client.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Resolves host names off the event loop, because the system's resolver blocks. It has platform threads of its own: a
 * virtual thread waits for as long as other tasks compute on all carriers.
 */
public final class HostResolver {
    private static final int THREAD_COUNT = 4;
    private static final int MAX_QUEUED_LOOKUPS = 4096;
    private static final ThreadPoolExecutor EXECUTOR = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            5,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_LOOKUPS),
            new DefaultThreadFactory("causalkv-resolver", true));

    static {
        EXECUTOR.allowCoreThreadTimeOut(true);
    }

    private HostResolver() {}

    public static CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        try {
            return literal != null
                    ? CompletableFuture.completedFuture(List.of(literal))
                    : CompletableFuture.supplyAsync(() -> lookUpHost(host), EXECUTOR);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static List<InetAddress> lookUpHost(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException e) {
            throw new UncheckedIOException(e);
        }
    }
}
