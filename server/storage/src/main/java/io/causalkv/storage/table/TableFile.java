package io.causalkv.storage.table;

import static io.causalkv.storage.table.MetadataReader.checkSupported;

import io.causalkv.storage.io.AsyncReader;
import io.causalkv.storage.table.MetadataReader.UnsupportedTableException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An open table file in the format that {@link TableFormat} configures, with no range deletion. It is closed when its last
 * reference is released. The lock of {@link OpenTables} guards the references.
 */
final class TableFile {
    private static final String FILTER_BLOCK = "partitionedfilter.rocksdb.BuiltinBloomFilter";
    private static final List<String> PROPERTIES_EQUAL_TO_ONE =
            List.of("rocksdb.index.value.is.delta.encoded", "rocksdb.data.block.restart.interval");

    /** Any reader can close the descriptor, also while another thread uses that reader. */
    private final AsyncReader opener;

    private final int descriptor;
    private final ChecksumContext context;
    private final int alignment;
    private final int keySuffixBytes;
    private final PartitionIndex index;
    private final @Nullable PartitionIndex filter;
    private final ZstdDictionary dictionary;
    private final long indexBytes;
    private int referenceCount = 1;

    private TableFile(MetadataReader file, TableId expectedId, long fileBytes) throws UnsupportedTableException {
        var footer = new TableFooter(
                file.readRange(fileBytes - TableFormat.FOOTER_BYTES, TableFormat.FOOTER_BYTES), fileBytes);
        ChecksumContext found = footer.findContext();
        if (found == null) {
            throw new UnsupportedTableException();
        }
        context = found;
        Map<String, Block> metadata =
                new Block(file.readBlock(footer.getMetaindexHandle(context), context)).readNamedEntries();
        checkSupported(!metadata.containsKey("rocksdb.range_del"));
        Map<String, Block> properties = new Block(
                        file.readBlock(getEntry(metadata, "rocksdb.properties").readHandle(), context))
                .readNamedEntries();
        checkSupported(expectedId.equals(TableId.computeId(properties)));
        for (String name : PROPERTIES_EQUAL_TO_ONE) {
            checkSupported(getEntry(properties, name).readVarint() == 1);
        }
        checkSupported(properties.containsKey("rocksdb.index.partitions"));
        indexBytes = TableTail.readNumber(properties, "rocksdb.index.size", 0)
                + TableTail.readNumber(properties, "rocksdb.filter.size", 0);
        int restartInterval = (int)
                getEntry(properties, "rocksdb.index.block.restart.interval").readVarint();
        opener = file.reader();
        descriptor = file.descriptor();
        alignment = file.detectAlignment();
        keySuffixBytes =
                getEntry(properties, "rocksdb.index.key.is.user.key").readVarint() == 1 ? 0 : Block.KEY_SUFFIX_BYTES;
        index = new PartitionIndex(
                descriptor, context, footer.getIndexHandle(metadata), keySuffixBytes, restartInterval);
        Block filterEntry = metadata.get(FILTER_BLOCK);
        filter = filterEntry == null
                ? null
                : new PartitionIndex(descriptor, context, filterEntry.readHandle(), keySuffixBytes, restartInterval);
        Block dictionaryEntry = metadata.get(TableFormat.DICTIONARY_BLOCK);
        dictionary = dictionaryEntry == null
                ? ZstdDictionary.NONE
                : ZstdDictionary.createDictionary(file.readBlock(dictionaryEntry.readHandle(), context));
    }

    /** Returns the table with one reference, or null if RocksDB has to read it. {@code reader} must have no read in progress. */
    static @Nullable TableFile tryOpenTable(AsyncReader reader, Path file, TableId expectedId, long fileBytes) {
        int descriptor = reader.openFile(file);
        if (descriptor == AsyncReader.NO_FILE) {
            return null;
        }
        try {
            return new TableFile(new MetadataReader(reader, descriptor), expectedId, fileBytes);
        } catch (UnsupportedTableException | IndexOutOfBoundsException e) {
            reader.closeFile(descriptor);
            return null;
        }
    }

    int getDescriptor() {
        return descriptor;
    }

    ChecksumContext getContext() {
        return context;
    }

    /** Returns the alignment of direct reads. */
    int getAlignment() {
        return alignment;
    }

    /** Returns the length of what follows the key in the entries of the index. */
    int getKeySuffixBytes() {
        return keySuffixBytes;
    }

    /** Returns the size of the index and the filter, or 0 for a salvaged table. */
    long getIndexBytes() {
        return indexBytes;
    }

    ZstdDictionary getDictionary() {
        return dictionary;
    }

    PartitionIndex getIndex() {
        return index;
    }

    /** Returns null in the last level. */
    @Nullable
    PartitionIndex getFilter() {
        return filter;
    }

    void addReference() {
        referenceCount++;
    }

    void releaseReference() {
        if (--referenceCount == 0) {
            opener.closeFile(descriptor);
            dictionary.close();
        }
    }

    private static Block getEntry(Map<String, Block> entries, String name) throws UnsupportedTableException {
        Block entry = entries.get(name);
        if (entry == null) {
            throw new UnsupportedTableException();
        }
        return entry;
    }
}
