package io.causalkv.server;

import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.net.NodeLoop;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs a node's event loop on one CPU, and the other threads of its process elsewhere. Linux tends to run a woken
 * thread on the CPU of its waker, so on a busy machine the loop waits behind its own log thread while other CPUs are
 * idle. See journal/node-speed.md.
 */
final class LoopAffinity implements Closeable {
    private static final int MASK_WORD_COUNT = (NodeConfig.MAX_CPU + 1) / Long.SIZE;
    private static final int CALLING_THREAD = 0;
    private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

    private final int loopCpu;
    private final int loopThreadId;
    private final BitSet otherCpus;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("causalkv-affinity").daemon().factory());

    private LoopAffinity(int loopCpu, int loopThreadId, BitSet otherCpus) {
        this.loopCpu = loopCpu;
        this.loopThreadId = loopThreadId;
        this.otherCpus = otherCpus;
    }

    /** Pins {@code loop} to {@code cpu}, which may be outside the affinity that the process was started with. */
    static LoopAffinity pinLoop(NodeLoop loop, int cpu) throws IOException {
        BitSet otherCpus = readAffinity(CALLING_THREAD);
        otherCpus.clear(cpu);
        if (otherCpus.isEmpty()) {
            throw new IllegalArgumentException("event_loop_cpu=%d leaves no CPU for other threads".formatted(cpu));
        }
        int threadId = loop.callAndWait(
                () -> parseThreadId(Path.of("/proc/thread-self").toRealPath()));
        var loopCpus = new BitSet();
        loopCpus.set(cpu);
        if (!trySetAffinity(threadId, loopCpus)) {
            throw new IllegalArgumentException("event_loop_cpu=%d is not available to this process".formatted(cpu));
        }
        var affinity = new LoopAffinity(cpu, threadId, otherCpus);
        // A thread inherits the affinity of its creator, and the loop starts threads on demand.
        var _ = affinity.executor.scheduleWithFixedDelay(affinity::moveOtherThreads, 0, 1, TimeUnit.SECONDS);
        return affinity;
    }

    @Override
    public void close() {
        executor.close();
    }

    /** Ignores the threads that exit meanwhile. */
    private void moveOtherThreads() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                int threadId = parseThreadId(thread);
                if (threadId != loopThreadId && readAffinity(threadId).get(loopCpu)) {
                    trySetAffinity(threadId, otherCpus);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int parseThreadId(Path procDirectory) {
        return Integer.parseInt(String.valueOf(procDirectory.getFileName()));
    }

    /** Returns no CPU if the thread does not exist. */
    private static BitSet readAffinity(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(ValueLayout.JAVA_LONG, MASK_WORD_COUNT);
            callFunction(GET_AFFINITY, threadId, mask);
            return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG));
        }
    }

    private static boolean trySetAffinity(int threadId, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            return callFunction(SET_AFFINITY, threadId, arena.allocateFrom(ValueLayout.JAVA_LONG, cpus.toLongArray()))
                    == 0;
        }
    }

    private static int callFunction(MethodHandle function, int threadId, MemorySegment mask) {
        try {
            return (int) function.invokeExact(threadId, mask.byteSize(), mask);
        } catch (Throwable e) {
            throw new IllegalStateException("the affinity call for threadId=" + threadId + " failed", e);
        }
    }

    private static MethodHandle findFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS));
    }
}
