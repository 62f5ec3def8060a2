package io.causalkv.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A context of Linux's native asynchronous I/O, for files that are opened for direct I/O. Unlike io_uring, it is
 * permitted in default container profiles. Not thread-safe.
 */
public final class AioContext implements AutoCloseable {
    public static final int NO_FILE = -1;

    private static final int AT_FDCWD = -100;
    private static final int O_WRONLY = 0x1;
    private static final int O_DSYNC = 0x1000;
    private static final int O_CLOEXEC = 0x80000;
    private static final short OPCODE_READ = 0;
    private static final short OPCODE_WRITE = 1;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    // The layouts of struct iocb and struct io_event.
    private static final int IOCB_BYTES = 64;
    private static final int IOCB_OPCODE_OFFSET = 16;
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
    private final MemorySegment timeout = arena.allocate(JAVA_LONG, 2);
    private final MemorySegment requests;
    private final MemorySegment requestPointers;
    private final MemorySegment events;
    private final long[] results;
    private final Abi abi;
    private final long contextId;
    private long pendingCount;

    private AioContext(Abi abi, long contextId, int capacity) {
        this.abi = abi;
        this.contextId = contextId;
        requests = arena.allocate((long) capacity * IOCB_BYTES, Long.BYTES);
        requestPointers = arena.allocate(ADDRESS, capacity);
        events = arena.allocate((long) capacity * EVENT_BYTES, Long.BYTES);
        results = new long[capacity];
        for (int index = 0; index < capacity; index++) {
            MemorySegment request = requests.asSlice((long) index * IOCB_BYTES, IOCB_BYTES);
            request.set(JAVA_LONG, 0, index);
            requestPointers.setAtIndex(ADDRESS, index, request);
        }
    }

    /** Returns a context for {@code capacity} requests at a time; null on other platforms or if the kernel has none. */
    public static @Nullable AioContext tryCreateContext(int capacity) {
        Abi abi = switch (System.getProperty("os.name") + "/" + System.getProperty("os.arch")) {
            case "Linux/amd64" -> new Abi(206, 207, 209, 208, 257, 3, 0x4000);
            case "Linux/aarch64" -> new Abi(0, 1, 2, 4, 56, 57, 0x10000);
            default -> null;
        };
        try (Arena scratch = Arena.ofConfined()) {
            MemorySegment contextId = scratch.allocate(JAVA_LONG);
            return abi == null || callKernel(abi.setup, capacity, contextId.address(), 0, 0, 0) != 0
                    ? null
                    : new AioContext(abi, contextId.get(JAVA_LONG, 0), capacity);
        }
    }

    /** Returns a file descriptor for direct reads, or {@link #NO_FILE}. */
    public int openForReading(Path file) {
        return openFile(file, 0);
    }

    /** Returns a file descriptor for direct writes that complete once they are durable, or {@link #NO_FILE}. */
    public int openForDurableWrites(Path file) {
        return openFile(file, O_WRONLY | O_DSYNC);
    }

    public void closeFile(int descriptor) {
        callKernel(abi.close, descriptor, 0, 0, 0, 0);
    }

    public void setRead(int index, int descriptor, long position, long address, int length) {
        setRequest(index, OPCODE_READ, descriptor, position, address, length);
    }

    public void setWrite(int index, int descriptor, long position, long address, int length) {
        setRequest(index, OPCODE_WRITE, descriptor, position, address, length);
    }

    /** Submits the first {@code count} requests, and returns whether the kernel accepted all. None may be pending. */
    public boolean submitRequests(int count) {
        Arrays.fill(results, 0, count, -1);
        pendingCount = Math.max(0, callKernel(abi.submit, contextId, count, requestPointers.address(), 0, 0));
        return pendingCount == count;
    }

    /** Waits up to {@code timeoutNanos}, or less after a signal, and returns whether all requests have completed. */
    public boolean awaitRequests(long timeoutNanos) {
        if (pendingCount > 0) {
            timeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / NANOS_PER_SECOND);
            timeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % NANOS_PER_SECOND);
            long eventCount = callKernel(
                    abi.getEvents, contextId, pendingCount, pendingCount, events.address(), timeout.address());
            for (long event = 0; event < eventCount * EVENT_BYTES; event += EVENT_BYTES) {
                results[(int) events.get(JAVA_LONG, event)] = events.get(JAVA_LONG, event + EVENT_RESULT_OFFSET);
                pendingCount--;
            }
        }
        return pendingCount == 0;
    }

    /** Returns the bytes that a completed request transferred, or a negative error number. */
    public long getResult(int index) {
        return results[index];
    }

    /** Waits for the pending requests, after which their buffers may be freed. */
    @Override
    public void close() {
        callKernel(abi.destroy, contextId, 0, 0, 0, 0);
        arena.close();
    }

    private int openFile(Path file, int flags) {
        try (Arena scratch = Arena.ofConfined()) {
            long name = scratch.allocateFrom(file.toString()).address();
            return (int) callKernel(abi.openAt, AT_FDCWD, name, flags | abi.directFlag | O_CLOEXEC, 0, 0);
        }
    }

    private void setRequest(int index, short opcode, int descriptor, long position, long address, int length) {
        long request = (long) index * IOCB_BYTES;
        requests.set(JAVA_SHORT, request + IOCB_OPCODE_OFFSET, opcode);
        requests.set(JAVA_INT, request + IOCB_FILE_OFFSET, descriptor);
        requests.set(JAVA_LONG, request + IOCB_BUFFER_OFFSET, address);
        requests.set(JAVA_LONG, request + IOCB_LENGTH_OFFSET, length);
        requests.set(JAVA_LONG, request + IOCB_POSITION_OFFSET, position);
    }

    /** Returns -1 on an error. */
    private static long callKernel(long number, long first, long second, long third, long fourth, long fifth) {
        try {
            return (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth);
        } catch (Throwable e) {
            throw new IllegalStateException("system call " + number + " failed", e);
        }
    }
}
