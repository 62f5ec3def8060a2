package io.causalkv.backup;

import java.time.Duration;

/**
 * The options that every backup has.
 *
 * @param retryTimeout for how long it goes on without progress
 * @param maxBytesPerSecond a limit on the rows that each node reads, or 0
 * @param scanBytes the size of the rows of one segment, which a failure repeats
 */
public record BackupOptions(Duration retryTimeout, long maxBytesPerSecond, long scanBytes, Progress progress) {
    /** About half a minute of work. */
    public static final long DEFAULT_SCAN_BYTES = 4L << 30;

    public static final BackupOptions DEFAULT =
            new BackupOptions(Duration.ofSeconds(60), 0, DEFAULT_SCAN_BYTES, Progress.IGNORED);

    public BackupOptions withProgress(Progress value) {
        return new BackupOptions(retryTimeout, maxBytesPerSecond, scanBytes, value);
    }
}
