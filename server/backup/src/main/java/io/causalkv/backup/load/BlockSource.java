package io.causalkv.backup.load;

import io.causalkv.client.model.VersionedValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Items in numbered blocks of about 128 KiB. A block always has the same items, so writing it twice changes nothing. */
public record BlockSource(int blockCount, BlockReader reader) {
    private static final int READ_AHEAD_BLOCKS = 16;

    /** Thread-safe. */
    public interface BlockReader {
        List<VersionedValue> readBlock(int blockIndex) throws IOException;
    }

    public record Block(int index, List<VersionedValue> items) {}

    /** Reads blocks in parallel, and yields them in order. Its iterator throws {@link UncheckedIOException}. */
    public Iterable<Block> readBlocks(int[] blockIndexes) {
        return () -> IntStream.of(blockIndexes)
                .boxed()
                .gather(Gatherers.mapConcurrent(READ_AHEAD_BLOCKS, this::readBlock))
                .iterator();
    }

    private Block readBlock(int blockIndex) {
        try {
            return new Block(blockIndex, reader.readBlock(blockIndex));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
