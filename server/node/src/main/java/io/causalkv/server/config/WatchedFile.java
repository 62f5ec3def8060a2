package io.causalkv.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that a node loads again when it changes. It is polled: a machine has too few inotify instances for many nodes.
 */
public final class WatchedFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(WatchedFile.class);

    /** Reads the file and applies it, or throws and changes nothing. */
    public interface Loader {
        void loadFile() throws IOException;
    }

    private final Path file;
    private final Loader loader;
    private @Nullable List<?> identity;

    public WatchedFile(Path file, Loader loader) {
        this.file = file;
        this.loader = loader;
    }

    /** Returns true on the first call, and if the file has been changed, created or deleted since the last. */
    public boolean checkChanged() {
        List<?> previous = identity;
        identity = readIdentity();
        return !identity.equals(previous);
    }

    /** Runs the loader, and logs its failure. Thread-safe if the loader is. */
    public void reloadFile() {
        try {
            loader.loadFile();
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("event=reload_failed file={} cause=\"{}\"", file, e.getMessage());
        }
    }

    private List<?> readIdentity() {
        if (!Files.exists(file)) {
            return List.of();
        }
        try {
            var attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return Arrays.asList(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
        } catch (IOException justDeleted) {
            return List.of();
        }
    }
}
