package io.causalkv.server.hoststate;

import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the {@link BatchCounterFile}'s newest block in shared memory. It outlives the process, and no image of a disk
 * includes it, so it shows whether the files on the disks are the latest. A reboot deletes it. Not thread-safe.
 */
final class VolatileCounterFile implements AutoCloseable {
    static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

    private static final Logger LOGGER = LoggerFactory.getLogger(VolatileCounterFile.class);
    private static final Set<PosixFilePermission> OWNER_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    private final ByteBuffer buffer = CounterBlock.allocateBlock();

    /** Null if shared memory is unavailable, or a write has failed. */
    private @Nullable Path file;

    private @Nullable CounterBlock initialBlock;
    private @Nullable FileChannel channel;

    /** Reads the copy of {@code counterFile} below {@code memoryDirectory}, if it exists. Blocks. */
    VolatileCounterFile(Path memoryDirectory, Path counterFile) {
        try {
            byte[] pathBytes =
                    counterFile.toAbsolutePath().normalize().toString().getBytes(StandardCharsets.UTF_8);
            file = createUserDirectory(memoryDirectory)
                    .resolve(counterFile.getFileName() + "-" + UUID.nameUUIDFromBytes(pathBytes));
            initialBlock = CounterBlock.findNewestBlock(Disk.readFileOrEmpty(file));
        } catch (IOException e) {
            logFailure(e);
        }
    }

    @Nullable
    CounterBlock getInitialBlock() {
        return initialBlock;
    }

    @Nullable
    Path getPath() {
        return file;
    }

    /** A failure is logged, and leaves the file behind the durable one, so that the next start does not trust it. */
    void writeBlock(CounterBlock block) {
        if (file == null) {
            return;
        }
        try {
            ByteBuffer bytes = block.encodeBlock(buffer);
            if (channel == null) {
                var contents = new byte[bytes.remaining()];
                bytes.get(contents);
                Disk.replaceFile(file, contents);
                channel = FileChannel.open(file, StandardOpenOption.WRITE);
            }
            bytes.limit(CounterBlock.ENCODED_BYTES);
            while (bytes.hasRemaining()) {
                channel.write(bytes, bytes.position());
            }
        } catch (IOException e) {
            file = null;
            logFailure(e);
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private static void logFailure(IOException cause) {
        LOGGER.warn(
                "event=volatile_counter_unavailable cause=\"{}\" detail=\"the node's next start counts as one after a reboot\"",
                cause.toString());
    }

    /** Every user can write to {@code memoryDirectory}, so an existing directory must be private to this one. */
    private static Path createUserDirectory(Path memoryDirectory) throws IOException {
        UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
        Path directory = memoryDirectory.resolve("causalkv-" + user.getName());
        try {
            return Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
        } catch (FileAlreadyExistsException e) {
            PosixFileAttributes attributes =
                    Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            if (!attributes.owner().equals(user) || !attributes.permissions().equals(OWNER_PERMISSIONS)) {
                throw new IOException(directory + " must have owner=" + user.getName() + " and mode=0700", e);
            }
            return directory;
        }
    }
}
