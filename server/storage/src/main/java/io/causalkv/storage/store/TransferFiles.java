package io.causalkv.storage.store;

import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.RangeFileStore;
import io.causalkv.protocol.model.RangePiece;
import io.causalkv.storage.engine.Engine;
import io.causalkv.storage.engine.RangeExport;
import io.causalkv.storage.engine.VerifiedRangeFile;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.StorageMetric;
import io.causalkv.storage.io.StorageRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The range files that a node sends and receives, in the store's scratch directory. */
@SuppressWarnings("FutureReturnValueIgnored") // Each stage passes its failure to a callback.
final class TransferFiles implements RangeFileStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransferFiles.class);
    private static final long MIN_LARGE_STORE_BYTES = 8 << 20;

    /** A smaller piece spends most of its time in round trips. */
    private static final long MIN_PIECE_BYTES = 16 << 20;

    /** The size of the store's own tables, whose number the received files should not raise. */
    private static final long MAX_PIECE_BYTES = 256 << 20;

    /** Enough pieces for all peers to send at once. */
    private static final int MIN_PIECES_PER_STORE = 64;

    /** Bounds the burst of an fsync, behind which a log batch may have to wait. */
    private static final int SYNC_INTERVAL_BYTES = 4 << 20;

    private final CachedStore store;
    private final Engine engine;
    private final RangeFiles files;
    private final StorageRuntime runtime;

    /** Each has one thread, so the closing of a file follows its operations. */
    private final StorageRuntime.Worker reader;

    private final StorageRuntime.Worker writer;
    private final StorageRuntime.Worker admitter;

    /** Completes when the last verified file has been ingested or closed. Files take turns, each once level 0 has room. */
    private CompletableFuture<Boolean> lastTurn = CompletableFuture.completedFuture(true);

    TransferFiles(CachedStore store, Engine engine, RangeFiles files, StorageRuntime runtime) {
        this.store = store;
        this.engine = engine;
        this.files = files;
        this.runtime = runtime;
        reader = runtime.createWorker("range-read", 1);
        writer = runtime.createWorker("range-write", 1);
        admitter = runtime.createWorker("range-admit", 1);
    }

    @Override
    public boolean isLarge() {
        return getStoreBytes() >= MIN_LARGE_STORE_BYTES;
    }

    @Override
    public void splitLocators(LocatorSet locators, Consumer<List<RangePiece>> callback) {
        reader.submitTask(() -> {
            List<RangePiece> pieces = engine.splitLocators(locators, getPieceBytes());
            runtime.postCallback(() -> callback.accept(pieces));
        });
    }

    @Override
    public OutgoingFile exportRows(LocatorSet locators) {
        return new Export(locators);
    }

    @Override
    public IncomingFile createFile() {
        return new Import();
    }

    @Override
    public void enableLevel6() {
        engine.enableLevel6();
    }

    @Override
    public void setCopying(boolean value) {
        engine.setCopying(value);
    }

    private long getStoreBytes() {
        return runtime.getMetrics().getValue(StorageMetric.STORE_DISK_BYTES);
    }

    private long getPieceBytes() {
        return Math.clamp(getStoreBytes() / MIN_PIECES_PER_STORE, MIN_PIECE_BYTES, MAX_PIECE_BYTES);
    }

    private static void reportFailure(Throwable cause) {
        LOGGER.warn("event=range_file_failed cause=\"{}\"", cause.getMessage());
    }

    /** A failure to close or delete a copy is only reported, since the next start deletes it. */
    private static void deleteFile(@Nullable FileChannel channel, Path file) {
        try (channel) {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    private final class Export implements OutgoingFile {
        private final Path path = files.createScratchPath();
        private final CompletableFuture<RangeExport> result;
        private @Nullable FileChannel channel;
        private boolean closed;

        Export(LocatorSet locators) {
            result = runtime.getDisk().hasSpareBytes(2 * getPieceBytes())
                    ? store.exportRangeFile(locators, Long.MAX_VALUE, path)
                    : CompletableFuture.failedFuture(new IOException("the volume has no space for a range file"));
        }

        @Override
        public void readBytes(int maxBytes, Consumer<byte @Nullable []> callback) {
            result.whenComplete((export, failure) -> {
                if (closed) {
                    return;
                }
                if (failure != null) {
                    reportFailure(failure);
                }
                reader.submitTask(() -> {
                    byte[] bytes = failure != null ? null : export.file() == null ? new byte[0] : readFile(maxBytes);
                    runtime.postBackgroundCallback(() -> callback.accept(bytes));
                });
            });
        }

        @Override
        public void close() {
            closed = true;
            if (!result.cancel(false)) {
                reader.submitTask(() -> deleteFile(channel, path));
            }
        }

        private byte @Nullable [] readFile(int maxBytes) {
            try {
                if (channel == null) {
                    channel = FileChannel.open(path);
                }
                ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(maxBytes, channel.size() - channel.position()));
                while (buffer.hasRemaining()) {
                    if (channel.read(buffer) < 0) {
                        throw new IOException(path + " has been truncated");
                    }
                }
                return buffer.array();
            } catch (IOException e) {
                reportFailure(e);
                return null;
            }
        }
    }

    private final class Import implements IncomingFile {
        private final Path path = files.createScratchPath();
        private @Nullable FileChannel channel;
        private long unsyncedBytes;
        private boolean failed;
        private CompletableFuture<@Nullable VerifiedRangeFile> verification = CompletableFuture.completedFuture(null);
        private final CompletableFuture<Boolean> turn = new CompletableFuture<>();
        private boolean ingesting;

        @Override
        public void appendBytes(byte[] bytes, Runnable onWritten) {
            writer.submitTask(() -> {
                try {
                    if (!failed) {
                        writeBytes(ByteBuffer.wrap(bytes));
                    }
                } catch (IOException e) {
                    failed = true;
                    reportFailure(e);
                    deleteFile(channel, path);
                }
                runtime.postCallback(onWritten);
            });
        }

        @Override
        public void verifyFile(Consumer<Boolean> callback) {
            // A failed write has deleted the file, and so fails the verification too.
            verification = files.verifyFile(path).handle((verified, failure) -> {
                if (failure != null) {
                    reportFailure(failure);
                    runtime.postCallback(() -> callback.accept(false));
                } else {
                    awaitTurn(() -> callback.accept(true));
                }
                return verified;
            });
        }

        @Override
        public void ingestFile(LongConsumer onDurable) {
            ingesting = true;
            store.ingestVerifiedFile(Objects.requireNonNull(verification.join()))
                    .thenAccept(file -> {
                        runtime.getMetrics().addValue(StorageMetric.INGESTED_BYTES, file.rowBytes());
                        turn.complete(true);
                        runtime.postCallback(() -> onDurable.accept(file.rowCount()));
                    });
        }

        @Override
        public void close() {
            boolean keepsFile = ingesting;
            turn.complete(true);
            verification.thenAccept(verified -> writer.submitTask(() -> {
                if (keepsFile) {
                    Objects.requireNonNull(channel).close();
                } else {
                    deleteFile(channel, path);
                    if (verified != null) {
                        verified.deleteFiles();
                    }
                }
            }));
        }

        private void awaitTurn(Runnable onAdmitted) {
            CompletableFuture<Boolean> previousTurn = lastTurn;
            lastTurn = previousTurn.thenCompose(_ -> turn);
            previousTurn.thenRun(() -> admitter.submitTask(() -> {
                while (!turn.isDone() && !engine.canIngestRangeFile()) {
                    runtime.getDisk().pauseThread();
                }
                runtime.postCallback(onAdmitted);
            }));
        }

        private void writeBytes(ByteBuffer bytes) throws IOException {
            Disk disk = runtime.getDisk();
            disk.awaitResponsive();
            if (disk.isNearlyFull()) {
                throw new IOException("the volume has no space for a range file");
            }
            if (channel == null) {
                channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
            }
            unsyncedBytes += bytes.remaining();
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
                unsyncedBytes = 0;
                channel.force(false);
            }
        }
    }
}
