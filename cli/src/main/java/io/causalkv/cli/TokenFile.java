package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.LockFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** The file of a session that any number of commands share, also concurrently. Its causal past only grows. */
final class TokenFile {
    private static final int MAX_LINK_COUNT = 40;

    private final Path file;
    private final Path directory;

    /** The last token that this command read or wrote. Importing it again would restore compacted dots. */
    private String knownToken = "";

    TokenFile(Path path) throws IOException {
        boolean exists = Files.exists(path);
        if (exists && !Files.isRegularFile(path)) {
            throw new IllegalArgumentException("--token-file=" + path + " is not a regular file");
        }
        file = exists ? path.toRealPath() : resolveDanglingLinks(path);
        directory = Objects.requireNonNull(file.getParent());
    }

    private static Path resolveDanglingLinks(Path path) throws IOException {
        Path target = path.toAbsolutePath();
        for (int linkCount = 0; Files.isSymbolicLink(target); linkCount++) {
            if (linkCount == MAX_LINK_COUNT) {
                throw new IllegalArgumentException("--token-file=" + path + " has too many levels of symbolic links");
            }
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return target;
    }

    /** Adds the file's causal past to {@code session}, and replaces the file with the result, atomically and durably. */
    void mergeSession(Session session) throws IOException {
        LockFile.runLocked(directory, "." + file.getFileName() + ".lock", () -> {
            // Any bytes decode in this character set, so that a binary file is reported as an invalid token.
            String token = Files.exists(file)
                    ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
                    : "";
            if (!token.isEmpty() && !token.equals(knownToken)) {
                session.importToken(token);
            }
            knownToken = session.exportToken();
            Path temporaryFile = Files.createTempFile(directory, ".token", null);
            try {
                Files.writeString(temporaryFile, knownToken + "\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
                Disk.renameFile(temporaryFile, file);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        });
    }
}
