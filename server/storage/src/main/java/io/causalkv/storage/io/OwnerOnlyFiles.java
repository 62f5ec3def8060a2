package io.causalkv.storage.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;

/** Keeps other users of the machine from reading a node's data. */
public final class OwnerOnlyFiles {
    private static final int GROUP_AND_OTHER_BITS = 0b000_111_111;

    private OwnerOnlyFiles() {}

    /** Sets the umask of the process, which is the only control over the mode of the files that RocksDB creates. */
    public static void restrictNewFiles() {
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow("umask"), FunctionDescriptor.ofVoid(JAVA_INT))
                    .invokeExact(GROUP_AND_OTHER_BITS);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call umask", e);
        }
    }

    /** Restricts {@code root} and everything below it. The root is last, and marks the work as done. A file of
     * another user stays as it is: a container whose user id has changed uses it through its group. */
    public static void restrictExistingFiles(Path root) throws IOException {
        if (PosixFilePermissions.toString(Files.getPosixFilePermissions(root)).endsWith("------")) {
            return;
        }
        Object userId = Files.getAttribute(Path.of("/proc/self/stat"), "unix:uid");
        try (Stream<Path> paths = Files.walk(root.toRealPath())) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                if (!Files.isSymbolicLink(path)
                        && Files.getAttribute(path, "unix:uid").equals(userId)) {
                    Files.setPosixFilePermissions(
                            path, PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwx------" : "rw-------"));
                }
            }
        }
    }
}
