package io.causalkv.backup.file;

import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Creates files that only their owner can read, whatever the umask. */
public final class PrivateFiles {
    private PrivateFiles() {}

    public static OutputStream createFile(Path file) throws IOException {
        return Channels.newOutputStream(Files.newByteChannel(
                file,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
    }

    /** Creates or replaces {@code file}, atomically and durably. */
    public static void replaceFile(Path file, byte[] contents) throws IOException {
        // Disk.replaceFile keeps the mode of an existing temporary file.
        Files.deleteIfExists(Disk.getTemporaryPath(file));
        createFile(Disk.getTemporaryPath(file)).close();
        Disk.replaceFile(file.toAbsolutePath(), contents);
    }

    public static void syncFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }
}
