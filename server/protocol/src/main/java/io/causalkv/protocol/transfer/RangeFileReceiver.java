package io.causalkv.protocol.transfer;

import io.causalkv.protocol.host.RangeFileStore;
import io.causalkv.protocol.node.LocalNode;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the range file of one {@link IncomingRanges}, and ingests it once the log permits that. */
final class RangeFileReceiver {
    /** The row count of a file that was damaged or could not be written. */
    static final long FAILED = -1;

    private final LocalNode node;
    private final BooleanSupplier isObsolete;
    private final Runnable onIngesting;
    private RangeFileStore.@Nullable IncomingFile file;

    /** Present while the verified file awaits its ingestion. */
    private @Nullable LongConsumer waitingCallback;

    RangeFileReceiver(LocalNode node, BooleanSupplier isObsolete, Runnable onIngesting) {
        this.node = node;
        this.isObsolete = isObsolete;
        this.onIngesting = onIngesting;
    }

    void appendBytes(byte[] bytes, Runnable onWritten) {
        if (file == null) {
            file = node.host().store().getRangeFiles().createFile();
        }
        file.appendBytes(bytes, onWritten);
    }

    /**
     * Passes the number of ingested rows, or {@link #FAILED}, to {@code callback}, unless the transfer becomes obsolete. The
     * source's frontier must be staged: it becomes durable first, because the settle frontier covers every row of the store.
     */
    void finishFile(LongConsumer callback) {
        RangeFileStore.IncomingFile received = file;
        node.commits().runAfterCommit(() -> {
            if (received == null) {
                callback.accept(0);
            } else if (!isObsolete.getAsBoolean()) {
                received.verifyFile(isIntact -> {
                    if (isIntact) {
                        waitingCallback = callback;
                        tryIngestFile();
                    } else {
                        callback.accept(FAILED);
                    }
                });
            }
        });
    }

    /** Call it in each tick. An obsolete transfer ingests nothing, since its shard may have been dropped or its deletes purged. */
    void tryIngestFile() {
        LongConsumer callback = waitingCallback;
        if (callback != null
                && file != null
                && !isObsolete.getAsBoolean()
                && node.state().getRemovals().requestCheckpoint()) {
            waitingCallback = null;
            onIngesting.run();
            file.ingestFile(callback);
        }
    }

    void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
