package io.causalkv.storage.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/**
 * The table files of the database at one instant, as sorted runs from the newest to the oldest. Compaction does not
 * change the result of a read, so the set stays correct until the next write.
 */
final class TableSet {
    static final TableSet EMPTY = new TableSet();

    /** {@code id} is null if the manifest has none for the file. */
    record FileIdentity(String path, @Nullable TableId id) {}

    /** A file with the range of its keys, inclusive, and the lowest sequence number of its entries. */
    record Member(FileIdentity identity, long fileBytes, byte[] firstKey, byte[] lastKey, long minSequence) {}

    private final List<List<Member>> runs = new ArrayList<>();
    private final Set<FileIdentity> identities = new HashSet<>();

    private TableSet() {}

    /** {@code files} are in RocksDB's order: by level, newest first in level 0, and by key in the others. */
    TableSet(List<LiveFileMetaData> files, ManifestReader manifest) {
        manifest.readNewRecords();
        int level = 0;
        for (LiveFileMetaData file : files) {
            if (file.level() == 0 || file.level() != level) {
                runs.add(new ArrayList<>());
                level = file.level();
            }
            var member = new Member(
                    new FileIdentity(file.path() + file.fileName(), manifest.findId(file)),
                    file.size(),
                    file.smallestKey(),
                    file.largestKey(),
                    file.smallestSeqno());
            runs.getLast().add(member);
            identities.add(member.identity);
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

    boolean containsFile(FileIdentity identity) {
        return identities.contains(identity);
    }

    List<FileIdentity> listFilesMissingFrom(TableSet other) {
        return identities.stream()
                .filter(identity -> !other.containsFile(identity))
                .toList();
    }
}
