package io.causalkv.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Locale;

/**
 * Large native allocations. {@link Arena#allocate} does not fit, because it commits every page at once and cannot
 * request transparent huge pages.
 */
public final class NativeMemory {
    private static final long HUGE_PAGE_BYTES = 2L << 20;
    /** A multiple of the base page size of every supported platform. */
    private static final long MAX_PAGE_BYTES = 64 << 10;

    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final MethodHandle CALLOC =
            findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final MethodHandle MADVISE =
            findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private NativeMemory() {}

    /** Returns zeroed memory that is aligned to a huge page, committed on first use, and freed with {@code arena}. */
    public static MemorySegment allocateSegment(Arena arena, long byteCount) {
        long paddedBytes = byteCount + HUGE_PAGE_BYTES;
        var block = (MemorySegment) callFunction(CALLOC, 1L, paddedBytes);
        if (block.address() == 0) {
            throw new OutOfMemoryError(
                    String.format(Locale.ROOT, "cannot allocate %d bytes of native memory", paddedBytes));
        }
        MemorySegment segment = block.reinterpret(paddedBytes, arena, address -> callFunction(FREE, address))
                .asSlice(-block.address() & (HUGE_PAGE_BYTES - 1), byteCount);
        // The advice only affects speed, so the result is ignored.
        callFunction(MADVISE, segment, byteCount, MADV_HUGEPAGE);
        return segment;
    }

    /** Commits the pages of {@code segment} without changing their contents. Other threads may use them meanwhile. */
    public static void commitPages(MemorySegment segment) {
        long misalignment = segment.address() & (HUGE_PAGE_BYTES - 1);
        long endAddress = segment.address() + segment.byteSize();
        // Each call holds a lock of the address space, which blocks every thread that maps memory or starts another.
        for (long address = segment.address() - misalignment; address < endAddress; address += HUGE_PAGE_BYTES) {
            callFunction(
                    MADVISE,
                    MemorySegment.ofAddress(address),
                    Math.min(HUGE_PAGE_BYTES, endAddress - address),
                    MADV_POPULATE_WRITE);
        }
    }

    /** Returns the pages that are wholly within {@code segment} to the system. Their contents are lost. */
    public static void releasePages(MemorySegment segment) {
        long endAddress = (segment.address() + segment.byteSize()) & -MAX_PAGE_BYTES;
        for (long address = (segment.address() + MAX_PAGE_BYTES - 1) & -MAX_PAGE_BYTES;
                address < endAddress;
                address += HUGE_PAGE_BYTES) {
            callFunction(
                    MADVISE,
                    MemorySegment.ofAddress(address),
                    Math.min(HUGE_PAGE_BYTES, endAddress - address),
                    MADV_DONTNEED);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("native call " + function + " failed", e);
        }
    }
}
