package io.causalkv.backup.store;

import io.causalkv.backup.file.PrivateFiles;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Objects as files below one directory, which several machines may have mounted. Only their owner can read them. */
public record DirectoryStore(Path root) implements ObjectStore {
    /** It excludes the entries that a file server adds, such as {@code .snapshot} and {@code .nfs0001}. */
    private static final Pattern NAME = Pattern.compile("\\w[\\w.-]*(/\\w[\\w.-]*)*");

    private static final int NAMES_PER_PAGE = 1000;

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
    public Page listFirstPage(String directory) throws IOException {
        return listPage(List.of(directory));
    }

    private Page listPage(List<String> unvisitedNames) throws IOException {
        var names = new ArrayDeque<>(unvisitedNames);
        var entries = new ArrayList<Entry>();
        for (int count = 0; count < NAMES_PER_PAGE && !names.isEmpty(); count++) {
            String name = names.pop();
            Path path = resolveName(name);
            try {
                BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                if (attributes.isDirectory()) {
                    try (Stream<Path> children = Files.list(path)) {
                        children.map(child -> name + "/" + child.getFileName())
                                .filter(NAME.asMatchPredicate())
                                .forEach(names::push);
                    }
                } else {
                    entries.add(new Entry(name, attributes.size()));
                }
            } catch (NoSuchFileException _) {
                // The directory has no object yet, or another process has renamed a temporary file.
            } catch (FileSystemException e) {
                throw createFailure("list", name, e);
            }
        }
        return new Page(entries, names.isEmpty() ? null : () -> listPage(List.copyOf(names)));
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
        if (!NAME.matcher(name).matches()) {
            throw new StoreRefusedException("'" + name + "' is not the name of an object of " + describeObject(""));
        }
        return root.resolve(name);
    }

    @Override
    public boolean putContents(String name, Contents contents, boolean onlyIfAbsent) throws IOException {
        Path file = resolveName(name).toAbsolutePath();
        Path temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
        try {
            createDirectory(file.resolveSibling(""));
            try (InputStream input = contents.opener().call();
                    OutputStream output = PrivateFiles.createFile(temporaryFile)) {
                input.transferTo(output);
            }
            PrivateFiles.syncFile(temporaryFile);
            if (!onlyIfAbsent) {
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
