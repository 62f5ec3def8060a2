package io.causalkv.backup.file;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Limits;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ItemFileWriter} wrote. It returns no item of a block whose checksum is wrong. */
final class ItemFileReader implements Closeable {
    private final Path file;
    private final DataInputStream input;
    private Iterator<Item> block = Collections.emptyIterator();
    private long blockCount;

    ItemFileReader(Path file) throws IOException {
        this.file = file;
        input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    }

    /** Returns null at the end of the file, after which it must not be called again. */
    @Nullable
    Item readItem() throws IOException {
        try {
            while (!block.hasNext()) {
                if (!readBlock()) {
                    return null;
                }
            }
            return block.next();
        } catch (EOFException e) {
            throw createDamaged("it is truncated");
        } catch (InvalidInputException e) {
            throw createDamaged("block %d is malformed: %s".formatted(blockCount, e.getMessage()));
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private boolean readBlock() throws IOException {
        if (blockCount++ == 0
                && (input.readInt() != ItemFileWriter.MAGIC || input.readInt() != ItemFileWriter.FORMAT_VERSION)) {
            throw createDamaged("it is not a backup file of format version " + ItemFileWriter.FORMAT_VERSION);
        }
        int length = input.readInt();
        if (length == 0) {
            return false;
        }
        if (length < 0 || length > Limits.MAX_FRAME_BYTES) {
            throw createDamaged("block %d has the length %d".formatted(blockCount, length));
        }
        int checksum = input.readInt();
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        if (checksum != ItemFileWriter.computeChecksum(bytes)) {
            throw createDamaged("block %d has a wrong checksum".formatted(blockCount));
        }
        block = Item.decodeItems(bytes).iterator();
        return true;
    }

    private IOException createDamaged(String problem) {
        return new IOException("%s is damaged: %s".formatted(file, problem));
    }
}
