package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.VersionStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of the change index without a snapshot. An offset consists of the sequence of a list, the index of a block in it, and
 * the index of an entry in that block, so it stays valid while the index grows and is trimmed.
 */
final class ChangeIndexReader {
    private static final int ENTRY_BITS = 13;
    private static final int BLOCK_BITS = 20;

    /** Bounds the time of a page whose blocks have few keys of the query. */
    private static final int MAX_BLOCK_COUNT = 32;

    private final VersionStore.ChangeQuery query;
    private final List<VersionStore.IndexedChange> changes = new ArrayList<>();
    private long entryOffset;

    ChangeIndexReader(VersionStore.ChangeQuery query) {
        this.query = query;
    }

    static long getEndOffset(EngineMetadata metadata) {
        List<EngineMetadata.ChangeList> lists = metadata.changeLists();
        return lists.isEmpty()
                ? toOffset(metadata.sequence(), 0)
                : toOffset(lists.getLast().sequence(), lists.getLast().blockCount());
    }

    /** Returns null if the index lacks changes of the query. */
    VersionStore.@Nullable ChangePage readPage(Database database, EngineMetadata metadata) throws IOException {
        if (metadata.unindexedPosition() > query.sincePosition()) {
            return null;
        }
        int readCount = 0;
        for (EngineMetadata.ChangeList list : metadata.changeLists()) {
            long firstIndex = Math.max(0, (query.startOffset() - toOffset(list.sequence(), 0)) >> ENTRY_BITS);
            for (long index = firstIndex;
                    index < list.blockCount() && list.maxPosition() > query.sincePosition();
                    index++) {
                entryOffset = toOffset(list.sequence(), index);
                if (entryOffset >= query.endOffset() || readCount++ == MAX_BLOCK_COUNT) {
                    return new VersionStore.ChangePage(changes, Math.min(entryOffset, query.endOffset()));
                }
                byte[] block = database.readValue(EngineKeys.getChangeBlockKey(list.sequence(), (int) index), null);
                if (block == null) {
                    return null;
                }
                ChangeBlocks.readBlock(block, this::addEntry);
                if (changes.size() > query.limit()) {
                    long nextOffset = changes.removeLast().offset();
                    return new VersionStore.ChangePage(changes, nextOffset);
                }
            }
        }
        return new VersionStore.ChangePage(changes, query.endOffset());
    }

    private void addEntry(byte[] key, long position) {
        if (entryOffset >= query.startOffset()
                && changes.size() <= query.limit()
                && position > query.sincePosition()
                && query.locators().contains(EngineKeys.Range.ROWS.readLocator(key))) {
            changes.add(new VersionStore.IndexedChange(Key.fromEncoded(key), entryOffset));
        }
        entryOffset++;
    }

    private static long toOffset(long sequence, long blockIndex) {
        return ((sequence << BLOCK_BITS) + blockIndex) << ENTRY_BITS;
    }
}
