package io.causalkv.storage.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads many file ranges with one submission and one wake-up. Not thread-safe.
 */
public final class AsyncReader implements AutoCloseable {
    public static final int NO_FILE = AioContext.NO_FILE;
    public static final int MAX_READ_COUNT = 64;
    /** The longest range that one read may request. */
    public static final int MAX_READ_BYTES = 48 << 10;
    /** Every supported file system accepts this alignment. Many accept less. */
    public static final int MAX_ALIGNMENT = 4096;

    private static final int BUFFER_BYTES = MAX_READ_BYTES + MAX_ALIGNMENT;
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Arena arena = Arena.ofShared();
    private final MemorySegment buffers = NativeMemory.allocateSegment(arena, (long) MAX_READ_COUNT * BUFFER_BYTES);
    private final int[] paddings = new int[MAX_READ_COUNT];
    private final int[] lengths = new int[MAX_READ_COUNT];
    private final AioContext context;
    private int readCount;
    private long executedCount;

    private AsyncReader(AioContext context) {
        this.context = context;
    }

    /** Returns null on other platforms, or if the kernel grants no context. */
    public static @Nullable AsyncReader tryCreateReader() {
        AioContext context = AioContext.tryCreateContext(MAX_READ_COUNT);
        return context == null ? null : new AsyncReader(context);
    }

    /** Returns a file descriptor for direct reads, or {@link #NO_FILE}. */
    public int openFile(Path file) {
        return context.openForReading(file);
    }

    public void closeFile(int descriptor) {
        context.closeFile(descriptor);
    }

    /** Adds a read to the next {@link #executeReads}, and returns its index. {@code alignment} is a power of two. */
    public int addRead(int descriptor, long position, int length, int alignment) {
        if (length < 0 || length > MAX_READ_BYTES || alignment > MAX_ALIGNMENT) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "length=%d or alignment=%d is too large", length, alignment));
        }
        int index = readCount++;
        paddings[index] = (int) (position & (alignment - 1));
        lengths[index] = length;
        context.setRead(
                index,
                descriptor,
                position - paddings[index],
                buffers.address() + (long) index * BUFFER_BYTES,
                (paddings[index] + length + alignment - 1) & -alignment);
        return index;
    }

    /** Submits the added reads, and waits for all of them. It overwrites the results of earlier reads. */
    public void executeReads() {
        context.submitRequests(readCount);
        executedCount += readCount;
        readCount = 0;
        boolean completed = false;
        while (!completed) {
            completed = context.awaitRequests(WAIT_NANOS);
        }
    }

    /** Returns the number of reads since the reader was created. */
    public long getExecutedCount() {
        return executedCount;
    }

    /** Returns the bytes of an executed read, or null if it failed, was short or could not be submitted. */
    public @Nullable MemorySegment getResult(int index) {
        return context.getResult(index) < paddings[index] + lengths[index]
                ? null
                : buffers.asSlice((long) index * BUFFER_BYTES + paddings[index], lengths[index]);
    }

    @Override
    public void close() {
        context.close();
        arena.close();
    }
}
