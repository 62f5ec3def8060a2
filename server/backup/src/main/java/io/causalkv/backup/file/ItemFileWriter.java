package io.causalkv.backup.file;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes a file of items: a magic number, the format version, blocks (length, CRC-32C, items), and a length of 0. */
final class ItemFileWriter implements Closeable {
    static final int MAGIC = 0x434b5642; // "CKVB"
    static final int FORMAT_VERSION = 1;

    private static final int BLOCK_BYTES = 128 << 10;

    private final DataOutputStream output;
    private final List<Item> block = new ArrayList<>();
    private int blockByteCount;

    ItemFileWriter(Path file) throws IOException {
        output = new DataOutputStream(new BufferedOutputStream(PrivateFiles.createFile(file)));
        output.writeInt(MAGIC);
        output.writeInt(FORMAT_VERSION);
    }

    static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    void writeItem(Item item) throws IOException {
        block.add(item);
        blockByteCount += item.getByteCount();
        if (blockByteCount >= BLOCK_BYTES) {
            writeBlock();
        }
    }

    /** Writes the end marker. A file that is closed without it is invalid. */
    void finishFile() throws IOException {
        if (!block.isEmpty()) {
            writeBlock();
        }
        output.writeInt(0);
        output.flush();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private void writeBlock() throws IOException {
        byte[] bytes = Item.encodeItems(block);
        output.writeInt(bytes.length);
        output.writeInt(computeChecksum(bytes));
        output.write(bytes);
        block.clear();
        blockByteCount = 0;
    }
}
