package io.causalkv.storage.table;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/**
 * The table files of the database at one instant, as sorted runs from the newest to the oldest. Compaction does not
 * change the result of a read, so the set stays correct until the next write.
 */
final class TableSet {
    /** A file with the range of its keys, inclusive. {@code table} is null if RocksDB has to read it. */
    record Member(byte[] firstKey, byte[] lastKey, @Nullable TableFile table) {}

    /** Opens a table, or returns null. */
    interface TableOpener {
        @Nullable
        TableFile tryOpenTable(Path file, long fileBytes);
    }

    private final List<List<Member>> runs = new ArrayList<>();
    private final Map<String, Member> membersByName = new HashMap<>();

    /** Creates an empty set. */
    TableSet() {}

    /**
     * Takes over the files that {@code previous} has open, and leaves it those that are no longer live. {@code files}
     * are in RocksDB's order: by level, newest first in level 0, and by key in the others.
     */
    TableSet(List<LiveFileMetaData> files, TableSet previous, TableOpener opener) {
        int level = 0;
        for (LiveFileMetaData file : files) {
            if (file.level() == 0 || file.level() != level) {
                runs.add(new ArrayList<>());
                level = file.level();
            }
            Member member = previous.membersByName.remove(file.fileName());
            if (member == null) {
                TableFile table = opener.tryOpenTable(Path.of(file.path(), file.fileName()), file.size());
                member = new Member(file.smallestKey(), file.largestKey(), table);
            }
            runs.getLast().add(member);
            membersByName.put(file.fileName(), member);
        }
    }

    int getRunCount() {
        return runs.size();
    }

    /** Returns the first file of a run whose range contains {@code key}, or null. */
    @Nullable
    Member findMember(int runIndex, byte[] key) {
        List<Member> run = runs.get(runIndex);
        int low = 0;
        for (int high = run.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(run.get(middle).lastKey, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < run.size() && Arrays.compareUnsigned(run.get(low).firstKey, key) <= 0 ? run.get(low) : null;
    }

    List<TableFile> listOpenTables() {
        var tables = new ArrayList<TableFile>();
        for (Member member : membersByName.values()) {
            if (member.table != null) {
                tables.add(member.table);
            }
        }
        return tables;
    }
}
