package io.causalkv.server;

import io.causalkv.protocol.host.BatchCounter;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link BatchCounter} in a file of two blocks, which are overwritten in turn. A torn write therefore leaves the
 * previous counter, and no write needs free space. Each block has a generation number, the counter and a CRC-32C.
 * Not thread-safe.
 */
final class BatchCounterFile implements AutoCloseable {
    static final int BLOCK_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(BatchCounterFile.class);
    private static final int BLOCK_COUNT = 2;
    private static final int CHECKSUM_OFFSET = 6 * Long.BYTES;

    private final Path file;
    private final Duration retryDelay;

    private BatchCounter initialCounter = BatchCounter.EMPTY;
    /** That of the newest intact block, or -1. A generation is in the block with its parity. */
    private long generation = -1;

    private @Nullable FileChannel channel;
    private long retryAtNanos = System.nanoTime();

    /** Reads {@code file}, if it exists. After a failed write, writes are skipped for {@code retryDelay}. Blocks. */
    BatchCounterFile(Path file, Duration retryDelay) throws IOException {
        this.file = file;
        this.retryDelay = retryDelay;
        byte[] bytes = Disk.readFileOrEmpty(file);
        for (int offset = 0; offset + BLOCK_BYTES <= bytes.length; offset += BLOCK_BYTES) {
            ByteBuffer block = ByteBuffer.wrap(bytes).slice(offset, BLOCK_BYTES);
            if (block.getInt(CHECKSUM_OFFSET) == computeChecksum(block) && block.getLong(0) > generation) {
                generation = block.getLong();
                initialCounter = new BatchCounter(
                        block.getLong(), block.getLong(), block.getLong(), block.getLong(), block.getLong());
            }
        }
        if (generation < 0 && Files.exists(file)) {
            LOGGER.warn("event=batch_counter_damaged file={}", file);
        }
    }

    BatchCounter getInitialCounter() {
        return initialCounter;
    }

    /** Blocks until {@code counter} is durable. A failure is logged, and leaves an earlier counter in the file. */
    void writeCounter(BatchCounter counter) {
        if (System.nanoTime() - retryAtNanos < 0) {
            return;
        }
        try {
            writeBlock(encodeBlock(generation + 1, counter), Math.floorMod(generation + 1, BLOCK_COUNT) * BLOCK_BYTES);
            generation++;
        } catch (IOException e) {
            retryAtNanos = System.nanoTime() + retryDelay.toNanos();
            LOGGER.error(
                    "event=batch_counter_not_saved file={} cause=\"{}\" detail=\"until the file is writable, only the"
                            + " node's peers can detect an old copy of its data directory\"",
                    file,
                    e.toString());
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private void writeBlock(ByteBuffer block, int offset) throws IOException {
        if (channel == null) {
            if (generation < 0) {
                Disk.replaceFile(
                        file,
                        ByteBuffer.allocate(BLOCK_COUNT * BLOCK_BYTES)
                                .put(block.duplicate())
                                .array());
            }
            channel = FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        }
        while (block.hasRemaining()) {
            channel.write(block, offset + block.position());
        }
    }

    private static ByteBuffer encodeBlock(long generation, BatchCounter counter) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES)
                .putLong(generation)
                .putLong(counter.diskId())
                .putLong(counter.sequence())
                .putLong(counter.primaryDiskId())
                .putLong(counter.primarySequence())
                .putLong(counter.timeMicros());
        return block.putInt(computeChecksum(block)).clear();
    }

    private static int computeChecksum(ByteBuffer block) {
        var checksum = new CRC32C();
        checksum.update(block.slice(0, CHECKSUM_OFFSET));
        return (int) checksum.getValue();
    }
}
