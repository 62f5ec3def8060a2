package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import io.causalkv.storage.table.TableSet.FileIdentity;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Opens each table at its first read, and closes the least recently used ones. Its users synchronize on it. */
final class OpenTables implements AutoCloseable {
    private final PartitionCache cache;
    private final int maxOpenCount;
    /** In the order of use. The value is empty for a table that RocksDB has to read. */
    private final SequencedMap<FileIdentity, Optional<TableFile>> tablesByIdentity =
            new LinkedHashMap<>(16, 0.75f, true);

    private long indexBytes;
    private long dictionaryBytes;
    private TableSet tables = TableSet.EMPTY;

    OpenTables(PartitionCache cache, int maxOpenCount) {
        this.cache = cache;
        this.maxOpenCount = maxOpenCount;
    }

    /** Returns the size of the indexes and filters of the open tables. */
    long getIndexBytes() {
        return indexBytes;
    }

    long getDictionaryBytes() {
        return dictionaryBytes;
    }

    TableSet getTables() {
        return tables;
    }

    /** {@code deletedFiles} are those of the previous set that {@code current} lacks. */
    void replaceTables(TableSet current, List<FileIdentity> deletedFiles) {
        tables = current;
        deletedFiles.forEach(this::closeTable);
    }

    PartitionCache getCache() {
        return cache;
    }

    /** Returns the table with a reference for the caller, or null if RocksDB has to read it or compaction has deleted it. */
    @Nullable
    TableFile acquireTable(TableSet.Member member, AsyncReader reader) {
        TableId id = member.identity().id();
        if (id == null) {
            return null;
        }
        Optional<TableFile> table = tablesByIdentity.get(member.identity());
        if (table == null) {
            table = Optional.ofNullable(
                    TableFile.tryOpenTable(reader, Path.of(member.identity().path()), id, member.fileBytes()));
            // A search that began before a refresh may open a table that no later refresh would close.
            if (!tables.containsFile(member.identity())) {
                return table.orElse(null);
            }
            tablesByIdentity.put(member.identity(), table);
            table.ifPresent(opened -> countBytes(opened, 1));
        }
        table.ifPresent(TableFile::addReference);
        return table.orElse(null);
    }

    /** The searches that use the table keep it open until they leave it. */
    private void closeTable(FileIdentity identity) {
        tablesByIdentity.getOrDefault(identity, Optional.empty()).ifPresent(table -> {
            countBytes(table, -1);
            table.releaseReference();
        });
        tablesByIdentity.remove(identity);
    }

    void closeTablesNamed(Set<String> fileNames) {
        tablesByIdentity.keySet().stream()
                .filter(identity -> fileNames.contains(
                        String.valueOf(Path.of(identity.path()).getFileName())))
                .toList()
                .forEach(this::closeTable);
    }

    void closeExcessTables() {
        closeTablesAbove(maxOpenCount);
    }

    @Override
    public void close() {
        closeTablesAbove(0);
        cache.close();
    }

    private void countBytes(TableFile table, int sign) {
        indexBytes += sign * table.getIndexBytes();
        dictionaryBytes += sign * table.getDictionary().getByteCount();
    }

    private void closeTablesAbove(int maxCount) {
        while (tablesByIdentity.size() > maxCount) {
            closeTable(tablesByIdentity.sequencedKeySet().getFirst());
        }
    }
}
