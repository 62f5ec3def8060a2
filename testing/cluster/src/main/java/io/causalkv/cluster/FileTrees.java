package io.causalkv.cluster;

import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Recursive file operations. They do not follow symbolic links. */
public final class FileTrees {
    private FileTrees() {}

    /** Deletes {@code root} and its contents, if it exists. */
    public static void deleteTree(Path root) throws IOException {
        if (Files.exists(root)) {
            Disk.deleteRecursively(root);
        }
    }

    static void copyTree(Path source, Path destination) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, destination.resolve(source.relativize(path)));
        }
    }

    private static List<Path> listTree(Path root) throws IOException {
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }
}
