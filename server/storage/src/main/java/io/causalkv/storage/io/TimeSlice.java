package io.causalkv.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The scheduler's time slice of a thread. From Linux 6.12 on, a thread with a short slice preempts others when it wakes, where it
 * would wait for up to 3 ms. Its share of the CPU is unchanged, so that needs no privilege. See journal/heal.md.
 */
public final class TimeSlice {
    static final long SHORT_NANOS = 300_000;

    // glibc has no wrappers before version 2.41. The numbers are those of Linux on AArch64 and x86-64.
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final long SCHED_SETATTR = System.getProperty("os.arch").equals("aarch64") ? 274 : 314;
    private static final long SCHED_GETATTR = SCHED_SETATTR + 1;
    private static final long CALLING_THREAD = 0;
    private static final int SCHED_OTHER = 0;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTE_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long RUNTIME_OFFSET = 24;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private TimeSlice() {}

    /** Shortens the calling thread's slice, and keeps its policy and nice value. That only affects latency, so a refusal is ignored. */
    public static void shortenSlice() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (IS_LINUX
                    && callKernel(SCHED_GETATTR, attributes, ATTRIBUTE_BYTES) == 0
                    && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_NANOS);
                callKernel(SCHED_SETATTR, attributes, 0);
            }
        }
    }

    /** Returns the calling thread's slice, or 0 if the kernel does not report one. */
    static long readSliceNanos() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            callKernel(SCHED_GETATTR, attributes, ATTRIBUTE_BYTES);
            return attributes.get(JAVA_LONG, RUNTIME_OFFSET);
        }
    }

    private static long callKernel(long number, MemorySegment attributes, long sizeOrFlags) {
        try {
            return (long) SYSCALL.invokeExact(number, CALLING_THREAD, attributes, sizeOrFlags, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("system call number=" + number + " failed", e);
        }
    }
}
