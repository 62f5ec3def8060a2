package io.causalkv.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Blocks a thread whose callers handle only {@link IOException}. */
public final class Futures {
    private Futures() {}

    /** Throws the failure of {@code future} itself if that is unchecked or an {@link IOException}. */
    public static <T> T waitForResult(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (InterruptedException _) {
            throw createInterruption();
        }
    }

    public static void sleep(Duration duration) throws IOException {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException _) {
            throw createInterruption();
        }
    }

    /** Call it after an {@link InterruptedException}, whose flag it restores. */
    public static InterruptedIOException createInterruption() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("the thread was interrupted");
    }
}
