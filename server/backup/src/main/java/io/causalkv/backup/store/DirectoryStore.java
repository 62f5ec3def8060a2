package io.causalkv.backup.store;

import io.causalkv.backup.file.PrivateFiles;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import java.util.stream.Stream;

/** Objects as files below one directory, which several machines may have mounted. Only their owner can read them. */
public record DirectoryStore(Path root) implements ObjectStore {
    private interface Contents {
        void writeTo(OutputStream output) throws IOException;
    }

    @Override
    public void putObject(String name, byte[] contents) throws IOException {
        writeFile(name, output -> output.write(contents), true);
    }

    @Override
    public void putFile(String name, Path file) throws IOException {
        writeFile(name, output -> Files.copy(file, output), true);
    }

    @Override
    public boolean putIfAbsent(String name, byte[] contents) throws IOException {
        return writeFile(name, output -> output.write(contents), false);
    }

    @Override
    public InputStream openObject(String name) throws IOException {
        try {
            return Files.newInputStream(resolveName(name));
        } catch (NoSuchFileException _) {
            throw new MissingObjectException(describeObject(name));
        } catch (FileSystemException e) {
            throw createFailure("read", name, e);
        }
    }

    @Override
    @SuppressWarnings("StreamResourceLeak") // The caller closes it.
    public Stream<Entry> listObjects(String directory) throws IOException {
        Path path = resolveName(directory);
        if (Files.notExists(path)) {
            return Stream.empty();
        }
        // Unlike Files.walk, this tolerates a temporary file that another process renames meanwhile.
        return Files.list(path).flatMap(file -> {
            String name = root.relativize(file).toString();
            try {
                return Files.isDirectory(file) ? listObjects(name) : Stream.of(new Entry(name, Files.size(file)));
            } catch (NoSuchFileException _) {
                return Stream.empty();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Also deletes the directories that this empties, except those directly below the root. */
    @Override
    public void deleteObject(String name) throws IOException {
        try {
            for (String path = name; path.contains("/"); path = path.substring(0, path.lastIndexOf('/'))) {
                Files.deleteIfExists(resolveName(path));
            }
        } catch (DirectoryNotEmptyException _) {
            // It has other objects.
        }
    }

    @Override
    public String getUrl() {
        return "file://" + root.normalize();
    }

    @Override
    public String describeObject(String name) {
        return "file://" + root.resolve(name);
    }

    @Override
    public void close() {}

    /** Returns the file of an object. A name comes from a manifest, which must not reach other files. */
    public Path resolveName(String name) throws IOException {
        if (!name.matches("\\w[\\w.-]*(/\\w[\\w.-]*)*")) {
            throw new StoreRefusedException("'" + name + "' is not the name of an object of " + describeObject(""));
        }
        return root.resolve(name);
    }

    private boolean writeFile(String name, Contents contents, boolean replacesExisting) throws IOException {
        Path file = resolveName(name).toAbsolutePath();
        Path temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
        try {
            createDirectory(file.resolveSibling(""));
            try (OutputStream output = PrivateFiles.createFile(temporaryFile)) {
                contents.writeTo(output);
            }
            PrivateFiles.syncFile(temporaryFile);
            if (replacesExisting) {
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } else if (!tryLink(file, temporaryFile)) {
                return false;
            }
            Disk.syncDirectory(file.resolveSibling(""));
            return true;
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            throw createFailure("write", name, e);
        } finally {
            temporaryFile.toFile().delete();
        }
    }

    private static boolean tryLink(Path link, Path existing) throws IOException {
        try {
            Files.createLink(link, existing);
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        }
    }

    private static void createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = directory.resolveSibling("");
            createDirectory(parent);
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Disk.syncDirectory(parent);
        }
    }

    private IOException createFailure(String verb, String name, IOException cause) {
        String reason = cause instanceof FileSystemException failure && failure.getReason() == null
                ? failure.getClass().getSimpleName() + " for " + failure.getFile()
                : cause.getMessage();
        return new StoreRefusedException("cannot " + verb + " " + describeObject(name) + ": " + reason, cause);
    }
}
