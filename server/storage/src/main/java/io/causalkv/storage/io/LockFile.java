package io.causalkv.storage.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Mutual exclusion among processes and threads, by an empty file that is never deleted. Not reentrant. */
public final class LockFile {
    /** A file lock excludes only other processes, and the closing of any descriptor of the file releases it. */
    private static final Map<Path, Object> MONITORS = new ConcurrentHashMap<>();

    /** The code that runs under the lock. */
    public interface Action {
        void run() throws IOException;
    }

    private LockFile() {}

    /** Waits for the exclusive lock of {@code name} in {@code directory}, and runs {@code action} under it. */
    public static void runLocked(Path directory, String name, Action action) throws IOException {
        Path file = directory.toRealPath().resolve(name);
        synchronized (MONITORS.computeIfAbsent(file, _ -> new Object())) {
            try (FileChannel channel = FileChannel.open(
                    file,
                    Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
                channel.lock();
                action.run();
            }
        }
    }
}
