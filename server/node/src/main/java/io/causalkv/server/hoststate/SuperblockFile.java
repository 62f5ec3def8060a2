package io.causalkv.server.hoststate;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.host.BatchCounter;
import io.causalkv.protocol.host.DurableLog;
import io.causalkv.protocol.host.Superblock;
import io.causalkv.protocol.host.SuperblockStore;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link Superblock} in a file beside the {@link FirstStartMarker}: three numbers, a bit set and a CRC-32C. A {@link BatchCounterFile} beside it has the counter. */
public final class SuperblockFile implements SuperblockStore, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SuperblockFile.class);
    private static final int MIN_BYTE_COUNT = 3 * Long.BYTES + Integer.BYTES;
    private static final long RETRY_DELAY_SECONDS = 5;
    private static final Duration COUNTER_RETRY_DELAY = Duration.ofSeconds(30);

    private final Path file;
    private final Superblock initialRecord;
    private final Executor blockingExecutor;
    private final Executor nodeExecutor;
    private final BatchCounterFile counterFile;
    private final VolatileTimeFile timeFile;
    private final CounterWriter counterWriter;
    private final ExecutorService counterExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("batch-counter").daemon().factory());

    private SuperblockFile(
            Path file, Path counterPath, boolean isRestored, Executor blockingExecutor, Executor nodeExecutor)
            throws IOException {
        this.file = file;
        this.blockingExecutor = blockingExecutor;
        this.nodeExecutor = nodeExecutor;
        initialRecord = readRecord(file);
        if (isRestored) {
            markRestored(counterPath);
        }
        counterFile =
                new BatchCounterFile(counterPath, VolatileCounterFile.SHARED_MEMORY_DIRECTORY, COUNTER_RETRY_DELAY);
        counterWriter = new CounterWriter(counterFile);
        Path volatilePath = counterFile.getVolatilePath();
        timeFile = new VolatileTimeFile(
                volatilePath == null ? null : getTimePath(volatilePath), SuperblockFile::getMonotonicMicros);
    }

    /**
     * Reads or creates the file. Returns null if it does not exist and cannot be created. Blocks.
     *
     * @param isRestored whether to record first that the machine has been restored from an image
     */
    public static @Nullable SuperblockFile openFile(
            Path markerFile, boolean isRestored, Executor blockingExecutor, Executor nodeExecutor) throws IOException {
        Path file = markerFile.resolveSibling(markerFile.getFileName() + "-disks");
        if (!Files.exists(file)) {
            try {
                Path directory =
                        Files.createDirectories(file.resolveSibling(".").normalize());
                Disk.syncDirectory(directory.resolve(".."));
                Disk.replaceFile(file, encodeRecord(Superblock.EMPTY));
            } catch (IOException e) {
                if (isRestored) {
                    throw new IOException("--restored needs a writable state_directory: " + e, e);
                }
                LOGGER.warn(
                        "event=host_record_unavailable file={} cause=\"{}\" detail=\"after a start without its data, the"
                                + " node acknowledges no write until all its peers have answered\"",
                        file,
                        e.toString());
                return null;
            }
        }
        return new SuperblockFile(file, getCounterPath(markerFile), isRestored, blockingExecutor, nodeExecutor);
    }

    static Path getCounterPath(Path markerFile) {
        return Path.of(markerFile + "-batches");
    }

    static Path getTimePath(Path volatileCounterFile) {
        return Path.of(volatileCounterFile + "-time");
    }

    @Override
    public Superblock getInitialRecord() {
        return initialRecord;
    }

    @Override
    public void saveRecord(Superblock record, Runnable onSaved) {
        blockingExecutor.execute(() -> {
            try {
                Disk.replaceFile(file, encodeRecord(record));
                nodeExecutor.execute(onSaved);
            } catch (IOException e) {
                LOGGER.error("event=host_record_not_saved file={} cause=\"{}\"", file, e.toString());
                // The retry passes through nodeExecutor, so it ends with the node.
                CompletableFuture.delayedExecutor(RETRY_DELAY_SECONDS, TimeUnit.SECONDS, nodeExecutor)
                        .execute(() -> saveRecord(record, onSaved));
            }
        });
    }

    @Override
    public BatchCounter getInitialCounter() {
        return counterFile.getInitialCounter();
    }

    @Override
    public boolean isInitialCounterDurable() {
        return counterFile.isInitialCounterDurable();
    }

    @Override
    public void saveCounter(BatchCounter counter, Runnable onFinished) {
        counterWriter.requestCounter(counter);
        counterExecutor.execute(() -> {
            counterWriter.writeCounter();
            nodeExecutor.execute(onFinished);
        });
    }

    @Override
    public DurableLog.EndRecorder prepareCounter(BatchCounter counter, long diskId) {
        counterWriter.requestCounter(counter);
        return (sequence, digest) -> counterWriter.writeEnd(new BatchCounter.LogEnd(diskId, sequence, digest));
    }

    @Override
    public long findRetainedTimeMicros() {
        return timeFile.findTimeMicros();
    }

    @Override
    public void retainTime(long timeMicros) {
        var reading = new VolatileTimeFile.Reading(timeMicros, getMonotonicMicros());
        counterExecutor.execute(() -> timeFile.writeReading(reading));
    }

    /** Waits for the counter in flight. The node's thread and the log must have stopped. */
    @Override
    public void close() throws IOException {
        counterExecutor.close();
        counterFile.close();
    }

    /** The mark is durable, so it also applies if this start fails and the next has no {@code --restored}. */
    private static void markRestored(Path counterPath) throws IOException {
        try (var counter =
                new BatchCounterFile(counterPath, VolatileCounterFile.SHARED_MEMORY_DIRECTORY, COUNTER_RETRY_DELAY)) {
            if (!counter.writeCounter(counter.getInitialCounter().markRestored())) {
                throw new IOException("--restored needs a writable state_directory: cannot write " + counterPath);
            }
        }
        LOGGER.warn("event=restore_declared file={}", counterPath);
    }

    /** On Linux, all processes of a machine share the origin of this clock. */
    private static long getMonotonicMicros() {
        return System.nanoTime() / 1000;
    }

    private static byte[] encodeRecord(Superblock record) {
        byte[] originBits = record.acknowledgedOriginIds().toBitSet().toByteArray();
        ByteBuffer output = ByteBuffer.allocate(MIN_BYTE_COUNT + originBits.length)
                .putLong(record.primaryDiskId())
                .putLong(record.lastDiskId())
                .putLong(record.clockEpochMicros())
                .put(originBits);
        return output.putInt(computeChecksum(output.array())).array();
    }

    /** A damaged record counts as a lost one, for which the node assumes the worst. */
    private static Superblock readRecord(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer input = ByteBuffer.wrap(bytes);
        if (bytes.length < MIN_BYTE_COUNT || input.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
            LOGGER.warn("event=host_record_damaged file={}", file);
            return Superblock.EMPTY;
        }
        long primaryDiskId = input.getLong();
        long lastDiskId = input.getLong();
        long clockEpochMicros = input.getLong();
        NodeSet originIds = NodeSet.copyOf(BitSet.valueOf(input.limit(bytes.length - Integer.BYTES)));
        return new Superblock(primaryDiskId, lastDiskId, originIds, clockEpochMicros);
    }

    /** Covers all of {@code bytes} but the checksum at their end. */
    private static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
