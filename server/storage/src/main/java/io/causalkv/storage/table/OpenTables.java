package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Opens each table at its first read, and closes the least recently used ones. Not thread-safe. */
final class OpenTables implements AutoCloseable {
    private final AsyncReader reader;
    private final int maxOpenCount;
    /** In the order of use. The value is empty for a table that RocksDB has to read. */
    private final SequencedMap<String, Optional<TableFile>> tablesByPath = new LinkedHashMap<>(16, 0.75f, true);

    /** Takes ownership of {@code reader}. It cannot be that of the searches, whose results an opening would overwrite. */
    OpenTables(AsyncReader reader, int maxOpenCount) {
        this.reader = reader;
        this.maxOpenCount = maxOpenCount;
    }

    /** Returns null if RocksDB has to read the file, or compaction has deleted it. */
    @Nullable
    TableFile openTable(TableSet.Member member) {
        TableId id = member.id();
        if (id == null) {
            return null;
        }
        return tablesByPath
                .computeIfAbsent(
                        member.path(),
                        path -> Optional.ofNullable(
                                TableFile.tryOpenTable(reader, Path.of(path), id, member.fileBytes())))
                .orElse(null);
    }

    /** No search may be in progress. */
    void closeTable(String path) {
        tablesByPath.getOrDefault(path, Optional.empty()).ifPresent(table -> reader.closeFile(table.descriptor()));
        tablesByPath.remove(path);
    }

    /** No search may be in progress. */
    void closeExcessTables() {
        closeTablesAbove(maxOpenCount);
    }

    @Override
    public void close() {
        closeTablesAbove(0);
        reader.close();
    }

    private void closeTablesAbove(int maxCount) {
        while (tablesByPath.size() > maxCount) {
            closeTable(tablesByPath.sequencedKeySet().getFirst());
        }
    }
}
