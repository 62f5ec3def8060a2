package io.causalkv.server.security;

import io.causalkv.server.config.WatchedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a group of security files again when any of them changes, and reports whether that failed. */
final class SecurityReloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SecurityReloader.class);

    private final String groupName;
    private final WatchedFile.Loader loader;
    private final List<WatchedFile> files;
    private volatile @Nullable String failureMessage;

    SecurityReloader(String groupName, WatchedFile.Loader loader, Path... files) {
        this.groupName = groupName;
        this.loader = loader;
        this.files = Stream.of(files).map(file -> new WatchedFile(file, loader)).toList();
    }

    /** Blocks. A failed load is repeated at each call, because a file's mode or the clock may have been corrected. */
    void reloadIfChanged() {
        boolean reloadRequired = failureMessage != null;
        for (WatchedFile file : files) {
            reloadRequired |= file.checkChanged();
        }
        if (!reloadRequired) {
            return;
        }
        try {
            loader.loadFile();
            failureMessage = null;
        } catch (IOException | RuntimeException e) {
            String message = String.valueOf(e.getMessage());
            if (!message.equals(failureMessage)) {
                LOGGER.warn("event=reload_failed files={} cause=\"{}\"", groupName, message);
            }
            failureMessage = message;
        }
    }

    void exportMetrics(Map<String, Long> target) {
        target.put("security_reload_failed{files=\"" + groupName + "\"}", failureMessage == null ? 0L : 1L);
    }
}
