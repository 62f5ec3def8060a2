package io.causalkv.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file whose blocks are released for the writes of a start on a full volume. One thread at a time may use it. */
public final class SpaceReserve {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReserve.class);

    /** For RocksDB's manifest, its copy, and the options and log files. */
    private static final long METADATA_BYTES = 4L << 20;

    /** The number of starts that the reserve covers if all released space is consumed after each. */
    private static final int START_COUNT = 4;

    private static final int O_WRONLY = 1;

    private final Path file;
    private final Disk disk;
    private final long bytesPerStart;
    private boolean allocated;
    private boolean allocationFailed;

    /** A start may have to create one log segment of {@code segmentBytes}. */
    public SpaceReserve(Path file, long segmentBytes, Disk disk) {
        this.file = file;
        this.disk = disk;
        this.bytesPerStart = segmentBytes + METADATA_BYTES;
    }

    /** Releases the space that the volume lacks for one start, as far as the reserve has it. */
    public void releaseForStart() throws IOException {
        disk.measureFreeSpace();
        long missingBytes = bytesPerStart - disk.getFreeBytes();
        if (missingBytes <= 0 || !Files.exists(file)) {
            return;
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(Math.max(0, channel.size() - missingBytes));
            // A journaling file system reuses the blocks only after the commit.
            channel.force(true);
            LOGGER.warn("event=space_reserve_released file={} remaining_bytes={}", file, channel.size());
        }
        disk.measureFreeSpace();
    }

    /** Restores the full size, if that leaves the space for a start above {@code minFreeDiskBytes}. A failure is only logged. */
    public void refillReserve() {
        long fullBytes = START_COUNT * bytesPerStart;
        // A copy of the directory may have made the file sparse, so its length counts only after an allocation.
        long missingBytes = fullBytes - (allocated ? file.toFile().length() : 0);
        if (missingBytes <= 0 || disk.getSpareBytes() < missingBytes + bytesPerStart) {
            return;
        }
        try {
            Files.write(file, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            allocateBlocks(fullBytes);
            allocated = true;
            allocationFailed = false;
        } catch (IOException e) {
            if (!allocationFailed) {
                LOGGER.warn("event=space_reserve_not_allocated file={} cause=\"{}\"", file, e.getMessage());
            }
            allocationFailed = true;
        }
    }

    /** The JDK has no call that allocates blocks without writing them. */
    private void allocateBlocks(long byteCount) throws IOException {
        MethodHandle open = findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        MethodHandle allocate =
                findFunction("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
        MethodHandle close = findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
        int result;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), O_WRONLY);
            result = descriptor;
            if (descriptor >= 0) {
                result = (int) allocate.invokeExact(descriptor, 0L, byteCount);
                close.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call posix_fallocate", e);
        }
        if (result != 0) {
            throw new IOException(result < 0 ? "open failed" : "posix_fallocate failed with errno=" + result);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
