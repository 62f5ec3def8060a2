package io.causalkv.backup.file;

import io.causalkv.storage.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Writes the files of one backup. They have names that are unique to this writer until all are complete, so it never
 * replaces or deletes a file of another process that uses the same directory.
 */
public final class BackupWriter implements Closeable {
    private final Path directory;
    private final String temporaryPrefix = "incomplete-" + UUID.randomUUID() + ".";

    /** The files with final names that this writer has created, until the backup is complete. */
    private final List<Path> renamedFiles = new ArrayList<>();

    public BackupWriter(Path directory) {
        this.directory = directory;
    }

    public PartBuilder createPart(int index, long maxBufferedBytes) {
        String name = String.format(Locale.ROOT, "part-%05d.bin", index);
        return new PartBuilder(name, getTemporaryFile(name), maxBufferedBytes);
    }

    /** Returns a new directory, which {@link #close} deletes. */
    public Path createScratchDirectory() throws IOException {
        return Files.createTempDirectory(directory, temporaryPrefix);
    }

    /** Completes the backup, unless another writer has done so. The parts must be finished. */
    public void writeManifest(Manifest manifest) throws IOException {
        PrivateFiles.replaceFile(getTemporaryFile(ManifestFile.NAME), ManifestFile.encodeManifest(manifest));
        for (Manifest.Part part : manifest.parts()) {
            renameFile(part.name());
        }
        Disk.syncDirectory(directory);
        renameFile(ManifestFile.NAME);
        Disk.syncDirectory(directory);
        Disk.syncDirectory(directory.toRealPath().resolve(".."));
        renamedFiles.clear();
    }

    /** Deletes the files of this writer, unless they are a complete backup. */
    @Override
    public void close() throws IOException {
        for (Path file : renamedFiles.reversed()) {
            Files.deleteIfExists(file);
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, temporaryPrefix + "*")) {
            for (Path file : files) {
                try (Stream<Path> tree = Files.walk(file)) {
                    for (Path path : tree.toList().reversed()) {
                        Files.delete(path);
                    }
                }
            }
        }
    }

    /** A rename would replace an existing file, so the final name is first created exclusively. */
    private void renameFile(String name) throws IOException {
        Path file = Files.createFile(directory.resolve(name));
        renamedFiles.add(file);
        Files.move(getTemporaryFile(name), file, StandardCopyOption.ATOMIC_MOVE);
    }

    private Path getTemporaryFile(String name) {
        return directory.resolve(temporaryPrefix + name);
    }
}
