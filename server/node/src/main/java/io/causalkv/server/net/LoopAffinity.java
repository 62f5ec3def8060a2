package io.causalkv.server.net;

import io.netty.channel.EventLoop;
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
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs each of some event loops on its own CPU, and the other threads of the process elsewhere. Linux tends to run a woken
 * thread on the CPU of its waker, so on a busy machine a loop waits behind other threads while other CPUs are
 * idle. See journal/node-speed.md.
 */
public final class LoopAffinity implements Closeable {
    /** The highest CPU number of glibc's {@code cpu_set_t}. */
    public static final int MAX_CPU = 1023;

    private static final int MASK_WORD_COUNT = (MAX_CPU + 1) / Long.SIZE;
    private static final int CALLING_THREAD = 0;
    private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

    private final BitSet loopCpus = new BitSet();
    private final BitSet otherCpus = readAffinity(CALLING_THREAD);
    private final Set<Integer> loopThreadIds = new HashSet<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("causalkv-affinity").daemon().factory());

    private LoopAffinity() {}

    /**
     * Pins {@code loops} to consecutive CPUs, which may be outside the affinity that the process was started with.
     *
     * @throws IllegalArgumentException if a CPU is not available, or none is left for the other threads
     */
    public static LoopAffinity pinLoops(List<? extends EventLoop> loops, int firstCpu) {
        var affinity = new LoopAffinity();
        for (int index = 0; index < loops.size(); index++) {
            affinity.pinLoop(loops.get(index), firstCpu + index);
        }
        // A thread inherits the affinity of its creator, and a loop starts threads on demand.
        var _ = affinity.executor.scheduleWithFixedDelay(affinity::moveOtherThreads, 0, 1, TimeUnit.SECONDS);
        return affinity;
    }

    @Override
    public void close() {
        executor.close();
    }

    private void pinLoop(EventLoop loop, int cpu) {
        int threadId = loop.submit(
                        () -> parseThreadId(Path.of("/proc/thread-self").toRealPath()))
                .syncUninterruptibly()
                .getNow();
        if (cpu < 0 || cpu > MAX_CPU || !trySetAffinity(threadId, createMask(cpu))) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "CPU %d is not available for an event loop", cpu));
        }
        loopThreadIds.add(threadId);
        loopCpus.set(cpu);
        otherCpus.clear(cpu);
        if (otherCpus.isEmpty()) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "an event loop on CPU %d leaves no CPU for other threads", cpu));
        }
    }

    /** Ignores the threads that exit meanwhile. */
    private void moveOtherThreads() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                int threadId = parseThreadId(thread);
                if (!loopThreadIds.contains(threadId) && readAffinity(threadId).intersects(loopCpus)) {
                    trySetAffinity(threadId, otherCpus);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BitSet createMask(int cpu) {
        var mask = new BitSet();
        mask.set(cpu);
        return mask;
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
