package io.causalkv.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads many file ranges with one submission and one wake-up, through Linux's native AIO with direct I/O. Unlike
 * io_uring, that is permitted in default container profiles. Not thread-safe.
 */
public final class AsyncReader implements AutoCloseable {
    public static final int NO_FILE = -1;
    public static final int MAX_READ_COUNT = 64;
    /** The longest range that one read may request. */
    public static final int MAX_READ_BYTES = 32 << 10;
    /** Every supported file system accepts this alignment. Many accept less. */
    public static final int MAX_ALIGNMENT = 4096;

    private static final int BUFFER_BYTES = MAX_READ_BYTES + MAX_ALIGNMENT;
    private static final int AT_FDCWD = -100;
    private static final int O_CLOEXEC = 0x80000;
    // The layouts of struct iocb and struct io_event. A zero opcode is a read.
    private static final int IOCB_BYTES = 64;
    private static final int IOCB_FILE_OFFSET = 20;
    private static final int IOCB_BUFFER_OFFSET = 24;
    private static final int IOCB_LENGTH_OFFSET = 32;
    private static final int IOCB_POSITION_OFFSET = 40;
    private static final int EVENT_BYTES = 32;
    private static final int EVENT_RESULT_OFFSET = 16;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    /** The system call numbers, and the value of O_DIRECT, of one architecture. glibc has no wrappers for AIO. */
    private record Abi(int setup, int destroy, int submit, int getEvents, int openAt, int close, int directFlag) {}

    private final Arena arena = Arena.ofShared();
    private final MemorySegment buffers = NativeMemory.allocateSegment(arena, (long) MAX_READ_COUNT * BUFFER_BYTES);
    private final MemorySegment requests = arena.allocate((long) MAX_READ_COUNT * IOCB_BYTES, Long.BYTES);
    private final MemorySegment requestPointers = arena.allocate(ADDRESS, MAX_READ_COUNT);
    private final MemorySegment events = arena.allocate((long) MAX_READ_COUNT * EVENT_BYTES, Long.BYTES);
    private final int[] paddings = new int[MAX_READ_COUNT];
    private final int[] lengths = new int[MAX_READ_COUNT];
    private final long[] results = new long[MAX_READ_COUNT];
    private final Abi abi;
    private final long context;
    private int readCount;

    private AsyncReader(Abi abi, long context) {
        this.abi = abi;
        this.context = context;
        for (int index = 0; index < MAX_READ_COUNT; index++) {
            MemorySegment request = requests.asSlice((long) index * IOCB_BYTES, IOCB_BYTES);
            request.set(JAVA_LONG, 0, index);
            request.set(JAVA_LONG, IOCB_BUFFER_OFFSET, buffers.address() + (long) index * BUFFER_BYTES);
            requestPointers.setAtIndex(ADDRESS, index, request);
        }
    }

    /** Returns null on other platforms, or if the kernel grants no context. */
    public static @Nullable AsyncReader tryCreateReader() {
        Abi abi = switch (System.getProperty("os.name") + "/" + System.getProperty("os.arch")) {
            case "Linux/amd64" -> new Abi(206, 207, 209, 208, 257, 3, 0x4000);
            case "Linux/aarch64" -> new Abi(0, 1, 2, 4, 56, 57, 0x10000);
            default -> null;
        };
        try (Arena scratch = Arena.ofConfined()) {
            MemorySegment context = scratch.allocate(JAVA_LONG);
            return abi == null || callKernel(abi.setup, MAX_READ_COUNT, context.address(), 0, 0) != 0
                    ? null
                    : new AsyncReader(abi, context.get(JAVA_LONG, 0));
        }
    }

    /** Returns a file descriptor for direct reads, or {@link #NO_FILE}. */
    public int openFile(Path file) {
        try (Arena scratch = Arena.ofConfined()) {
            long name = scratch.allocateFrom(file.toString()).address();
            return (int) callKernel(abi.openAt, AT_FDCWD, name, abi.directFlag | O_CLOEXEC, 0);
        }
    }

    public void closeFile(int descriptor) {
        callKernel(abi.close, descriptor, 0, 0, 0);
    }

    /** Adds a read to the next {@link #executeReads}, and returns its index. {@code alignment} is a power of two. */
    public int addRead(int descriptor, long position, int length, int alignment) {
        if (length < 0 || length > MAX_READ_BYTES || alignment > MAX_ALIGNMENT) {
            throw new IllegalArgumentException("length=%d or alignment=%d is too large".formatted(length, alignment));
        }
        int index = readCount++;
        long request = (long) index * IOCB_BYTES;
        paddings[index] = (int) (position & (alignment - 1));
        lengths[index] = length;
        requests.set(JAVA_INT, request + IOCB_FILE_OFFSET, descriptor);
        requests.set(JAVA_LONG, request + IOCB_POSITION_OFFSET, position - paddings[index]);
        requests.set(JAVA_LONG, request + IOCB_LENGTH_OFFSET, (paddings[index] + length + alignment - 1) & -alignment);
        return index;
    }

    /** Submits the added reads, and waits for all of them. It overwrites the results of earlier reads. */
    public void executeReads() {
        Arrays.fill(results, 0, readCount, -1);
        long pendingCount = Math.max(0, callKernel(abi.submit, context, readCount, requestPointers.address(), 0));
        readCount = 0;
        while (pendingCount > 0) {
            // With valid arguments, only a signal makes this call fail or return early.
            long eventCount = callKernel(abi.getEvents, context, pendingCount, pendingCount, events.address());
            for (long event = 0; event < eventCount * EVENT_BYTES; event += EVENT_BYTES) {
                results[(int) events.get(JAVA_LONG, event)] = events.get(JAVA_LONG, event + EVENT_RESULT_OFFSET);
                pendingCount--;
            }
        }
    }

    /** Returns the bytes of an executed read, or null if it failed, was short or could not be submitted. */
    public @Nullable MemorySegment getResult(int index) {
        return results[index] < paddings[index] + lengths[index]
                ? null
                : buffers.asSlice((long) index * BUFFER_BYTES + paddings[index], lengths[index]);
    }

    @Override
    public void close() {
        callKernel(abi.destroy, context, 0, 0, 0);
        arena.close();
    }

    /** Returns -1 on an error. The fifth argument, which is the timeout of io_getevents, is always null. */
    private static long callKernel(long number, long first, long second, long third, long fourth) {
        try {
            return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("system call " + number + " failed", e);
        }
    }
}
