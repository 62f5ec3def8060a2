package io.causalkv.storage.table;

import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the {@link TableId} of each live table from RocksDB's manifest, because the Java API omits it. Thread-safe. */
public final class ManifestReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestReader.class);

    private static final int BLOCK_BYTES = 32 << 10;
    /** A masked CRC-32C, the length and the type. */
    private static final int FRAGMENT_HEADER_BYTES = 7;

    private static final int CHECKSUM_MASK_DELTA = 0xA282EAD8;
    private static final int ONLY_FRAGMENT = 1;
    private static final int LAST_FRAGMENT = 4;

    // The tags of a version edit. Any other has one varint, unless it has LENGTH_PREFIXED_FLAG.
    private static final int COMPARATOR = 1;
    private static final int COMPACTION_CURSOR = 5;
    private static final int DELETED_FILE = 6;
    private static final int NEW_FILE = 103;
    private static final int NEW_COLUMN_FAMILY = 201;
    private static final int LENGTH_PREFIXED_FLAG = 1 << 13;

    // The tags of the optional fields of NEW_FILE.
    private static final int END_OF_FIELDS = 1;
    private static final int UNIQUE_ID = 12;

    private final Path directory;
    private final Map<Long, TableId> idsByFileNumber = new HashMap<>();
    private String manifestName = "";
    /** The end of the last record that has been applied. */
    private long appliedBytes;

    public ManifestReader(Path directory) {
        this.directory = directory;
    }

    /** Applies the records that RocksDB has appended since the last call, up to the first incomplete or damaged one. Blocks. */
    public synchronized void readNewRecords() {
        try {
            String name = Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1)
                    .strip();
            try (InputStream input = Files.newInputStream(directory.resolve(name))) {
                if (!name.equals(manifestName)) {
                    manifestName = name;
                    appliedBytes = 0;
                    idsByFileNumber.clear();
                }
                input.skipNBytes(appliedBytes);
                applyRecords(Unpooled.wrappedBuffer(input.readAllBytes()));
            }
        } catch (IOException | InvalidPathException e) {
            // RocksDB has the ids in memory, and reads the tables that have none here.
            LOGGER.debug("event=manifest_not_read", e);
        }
    }

    /** Returns null if the records that have been read give {@code table} no id, or have deleted it. */
    public synchronized @Nullable TableId findId(LiveFileMetaData table) {
        return idsByFileNumber.get(getFileNumber(table));
    }

    public static long getFileNumber(LiveFileMetaData table) {
        String name = table.fileName();
        return Long.parseLong(name, name.lastIndexOf('/') + 1, name.lastIndexOf('.'), 10);
    }

    private void applyRecords(ByteBuf input) {
        long startPosition = appliedBytes;
        ByteBuf edit = Unpooled.buffer();
        while (input.isReadable(FRAGMENT_HEADER_BYTES)) {
            int remainingBlockBytes = (int) (BLOCK_BYTES - (startPosition + input.readerIndex()) % BLOCK_BYTES);
            if (remainingBlockBytes < FRAGMENT_HEADER_BYTES) {
                input.skipBytes(remainingBlockBytes);
                continue;
            }
            int checksum = input.readIntLE();
            int length = Byte.BYTES + input.readUnsignedShortLE();
            if (!input.isReadable(length) || checksum != computeChecksum(input.slice(input.readerIndex(), length))) {
                return;
            }
            int type = input.readByte();
            edit.writeBytes(input, length - Byte.BYTES);
            if (type == ONLY_FRAGMENT || type == LAST_FRAGMENT) {
                applyEdit(edit);
                edit.clear();
                appliedBytes = startPosition + input.readerIndex();
            }
        }
    }

    private void applyEdit(ByteBuf edit) {
        while (edit.isReadable()) {
            int tag = Fields.readVarInt(edit);
            if (tag == NEW_FILE) {
                applyNewFile(edit);
            } else if (tag == DELETED_FILE) {
                Fields.readVarLong(edit); // The level.
                idsByFileNumber.remove(Fields.readVarLong(edit));
            } else if (tag == COMPACTION_CURSOR) {
                Fields.readVarLong(edit); // The level.
                readSlice(edit);
            } else if (tag == COMPARATOR || tag == NEW_COLUMN_FAMILY || (tag & LENGTH_PREFIXED_FLAG) != 0) {
                readSlice(edit);
            } else {
                Fields.readVarLong(edit);
            }
        }
    }

    private void applyNewFile(ByteBuf edit) {
        Fields.readVarLong(edit); // The level.
        long fileNumber = Fields.readVarLong(edit);
        // The size, the key range and the range of sequence numbers.
        Fields.readVarLong(edit);
        readSlice(edit);
        readSlice(edit);
        Fields.readVarLong(edit);
        Fields.readVarLong(edit);
        for (int tag = Fields.readVarInt(edit); tag != END_OF_FIELDS; tag = Fields.readVarInt(edit)) {
            ByteBuf value = readSlice(edit);
            if (tag == UNIQUE_ID) {
                idsByFileNumber.put(fileNumber, new TableId(value.readLongLE(), value.readLongLE()));
            }
        }
    }

    private static ByteBuf readSlice(ByteBuf input) {
        return input.readSlice(Fields.readVarInt(input));
    }

    private static int computeChecksum(ByteBuf bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.nioBuffer());
        return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
    }
}
