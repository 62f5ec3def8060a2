package io.causalkv.resp;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Fields;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The script cache of a node, the thread that runs its scripts, and the order of the scripts of each key. */
final class Scripts {
    static final int MAX_SOURCE_BYTES = 256 << 10;

    private static final int MAX_CACHED_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** Lua nests up to 200 calls of C functions, some with a buffer of 8 KiB. */
    private static final long STACK_BYTES = 16 << 20;

    private final RespServer server;
    private final LinkedHashMap<String, byte[]> sourcesByDigest = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Key, Queue<Runnable>> waitingRunsByKey = new HashMap<>();

    /** Its thread ends when it is idle. */
    private final Executor executor = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                    .name("redis-script")
                    .daemon()
                    .stackSize(STACK_BYTES)
                    .factory());

    private long cachedBytes;

    Scripts(RespServer server) {
        this.server = server;
    }

    /** Returns the SHA-1 digest under which {@code source} is cached until others displace it. */
    String cacheSource(byte[] source) {
        if (source.length > MAX_SOURCE_BYTES) {
            throw Fields.createMalformed(
                    "the script has " + source.length + " bytes; the limit is " + MAX_SOURCE_BYTES);
        }
        String digest = computeDigest(source);
        if (sourcesByDigest.put(digest, source) == null) {
            cachedBytes += ENTRY_OVERHEAD_BYTES + source.length;
        }
        while (cachedBytes > MAX_CACHED_BYTES) {
            cachedBytes -=
                    ENTRY_OVERHEAD_BYTES + sourcesByDigest.pollFirstEntry().getValue().length;
        }
        return digest;
    }

    byte @Nullable [] findSource(byte[] digest) {
        return sourcesByDigest.get(Arguments.toText(digest).toLowerCase(Locale.ROOT));
    }

    /** Runs {@code script} on the scripts' thread, and then the next step of {@code execution} with its reply. */
    void runScript(Execution execution, Supplier<RespValue> script, Consumer<RespValue> step) {
        ClusterMap map = server.getMap();
        executor.execute(() -> {
            try {
                RedisKeys.bindMap(map);
                RespValue reply = script.get();
                execution.submitStep(() -> step.accept(reply));
            } catch (RuntimeException | Error e) {
                execution.submitStep(() -> {
                    throw e instanceof RuntimeException exception
                            ? exception
                            : new IllegalStateException("the script has failed", e);
                });
            }
        });
    }

    /** Runs {@code run} once the earlier ones of {@code key} have called {@link #releaseKey}, since all but one would have to be repeated. */
    void acquireKey(Key key, Runnable run) {
        Queue<Runnable> waitingRuns = waitingRunsByKey.putIfAbsent(key, new ArrayDeque<>());
        if (waitingRuns == null) {
            run.run();
        } else {
            waitingRuns.add(run);
        }
    }

    void releaseKey(Key key) {
        Runnable next = Objects.requireNonNull(waitingRunsByKey.get(key)).poll();
        if (next == null) {
            waitingRunsByKey.remove(key);
        } else {
            server.submitTask(next);
        }
    }

    private static String computeDigest(byte[] source) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(source));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-1", e);
        }
    }
}
