package io.causalkv.resp;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Fields;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The script cache of a node, the thread and the processes that run its scripts, and the order of the scripts of each key. */
final class Scripts {
    static final int MAX_SOURCE_BYTES = 256 << 10;

    private static final int MAX_CACHED_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final RespServer server;
    private final LinkedHashMap<String, byte[]> sourcesByDigest = new LinkedHashMap<>(16, 0.75f, true);

    /** The first run of a key is the one that proceeds. */
    private final Map<Key, SequencedSet<ScriptRun>> runsByKey = new HashMap<>();

    /** Only the scripts' thread uses it. */
    private final LuaProcessPool processes = new LuaProcessPool();

    private final Executor executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("redis-script").daemon().factory());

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

    /**
     * Runs {@code script} on the scripts' thread, and then the next step of {@code execution} with its reply.
     *
     * @param isAbandoned whether the script need not start; asked on that thread
     */
    void runScript(
            Execution execution,
            BooleanSupplier isAbandoned,
            Function<LuaProcess, RespValue> script,
            Consumer<RespValue> step) {
        ClusterMap map = server.getMap();
        String userName = execution.getPrincipal().getName();
        executor.execute(() -> {
            if (isAbandoned.getAsBoolean()) {
                return;
            }
            try {
                RedisKeys.bindMap(map);
                RespValue reply = script.apply(processes.getProcess(userName, System.nanoTime()));
                execution.submitStep(() -> step.accept(reply));
            } catch (RuntimeException | Error e) {
                execution.submitStep(() -> {
                    throw switch (e) {
                        case InvalidInputException refusal ->
                            new InvalidInputException(
                                    refusal.getCode(), "the script has written nothing, because " + e.getMessage());
                        default -> new IllegalStateException("the script has failed", e);
                    };
                });
            }
        });
    }

    /** Runs {@code run} once the earlier ones of {@code key} are removed, since all but one would have to be repeated. */
    void addRun(Key key, ScriptRun run) {
        SequencedSet<ScriptRun> runs = runsByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>());
        runs.add(run);
        if (runs.getFirst() == run) {
            run.startAttempt();
        }
    }

    /** Returns the runs of {@code key} that have not started. */
    List<ScriptRun> listWaitingRuns(Key key) {
        return runsByKey.getOrDefault(key, Collections.emptySortedSet()).stream()
                .skip(1)
                .toList();
    }

    /** Has no effect if {@code run} is removed already. */
    void removeRun(Key key, ScriptRun run) {
        SequencedSet<ScriptRun> runs = runsByKey.get(key);
        if (runs == null) {
            return;
        }
        boolean wasFirst = runs.getFirst() == run;
        runs.remove(run);
        if (runs.isEmpty()) {
            runsByKey.remove(key);
        } else if (wasFirst) {
            server.submitTask(runs.getFirst()::startAttempt);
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
