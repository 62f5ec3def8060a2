package io.causalkv.storage.engine;

import io.causalkv.storage.io.WriteListener;
import io.causalkv.storage.table.BatchReader;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps flushed rows out of the way of range files. RocksDB puts an ingested file above every level that has a key in its range, so
 * one live row would send the file to level 0, and through a rewrite in each level. While an empty store is being filled, flushes
 * therefore write their rows under a prefix. Afterwards those are copied to their own keys, and then deleted all at once.
 *
 * <p>The row of a key is the newer of its two entries, and a removal deletes both, so no result depends on where a row is.
 * See journal/range-files.md. Only the writer thread uses an instance.
 */
final class StagedRows {
    private static final EngineKeys.Range STAGED = EngineKeys.Range.STAGED_ROWS;
    private static final int BATCH_BYTES = 64 << 20;

    private record Batch(EngineMetadata metadata, byte @Nullable [] nextKey) {}

    /** The staged entries below this key have been copied, and null means that all have. */
    private byte @Nullable [] resumeKey = STAGED.getSeekKey(0);

    /**
     * Reads both entries of each of {@code requests} with {@code reader}, and completes a request if both reads complete.
     * Returns the sum of the reader's results.
     */
    static int readValues(
            List<? extends BatchReader.Request> requests, ToIntFunction<List<BatchReader.Request>> reader) {
        int total = 0;
        for (int start = 0; start < requests.size(); start += BatchReader.MAX_BATCH_SIZE / 2) {
            var entryReads = new ArrayList<BatchReader.Request>();
            for (BatchReader.Request request :
                    requests.subList(start, Math.min(requests.size(), start + BatchReader.MAX_BATCH_SIZE / 2))) {
                var pair = new ReadPair(request);
                entryReads.add(pair.createRead(STAGED.addPrefix(request.getEngineKey())));
                entryReads.add(pair.createRead(request.getEngineKey()));
            }
            total += reader.applyAsInt(entryReads);
        }
        return total;
    }

    /** Returns whether a flush should stage its rows during a copy. That gains nothing once a higher level has rows. */
    boolean prepareFlush(Database database) {
        if (!database.hasStagedRows()
                && database.listTables().stream()
                        .anyMatch(table -> table.level() < DatabaseOptions.LAST_LEVEL && table.smallestKey()[0] >= 0)) {
            return false;
        }
        resumeKey = STAGED.getSeekKey(0);
        database.setHasStagedRows(true);
        return true;
    }

    /** Copies the next staged rows, or deletes all once they are copied. Returns {@code nextMetadata}, which it has written. */
    EngineMetadata moveBatch(Database database, EngineMetadata nextMetadata, WriteListener listener)
            throws IOException {
        byte[] startKey = resumeKey;
        if (startKey == null) {
            database.deleteIntervals(List.of(new Database.KeyInterval(STAGED.getSeekKey(0), STAGED.getEndKey())));
            database.setHasStagedRows(false);
            resumeKey = STAGED.getSeekKey(0);
            return database.ingestTable(nextMetadata::writeTo);
        }
        Batch batch = database.ingestTable(table -> database.iterateKeys(STAGED.getEndKey(), iterator -> {
            iterator.seek(startKey);
            for (long byteCount = 0; iterator.isValid() && byteCount < BATCH_BYTES; iterator.next()) {
                byte[] key = STAGED.decodeKey(iterator.key()).getEncoded();
                byte[] payload = iterator.value();
                table.mergeEntry(key, payload);
                listener.handleWrite(key.length + payload.length);
                byteCount += key.length + payload.length;
            }
            return new Batch(nextMetadata.writeTo(table), iterator.isValid() ? iterator.key() : null);
        }));
        resumeKey = batch.nextKey();
        return batch.metadata();
    }

    private static final class ReadPair {
        private final BatchReader.Request request;
        private byte @Nullable [] newestValue;
        private int remainingCount = 2;

        ReadPair(BatchReader.Request request) {
            this.request = request;
        }

        BatchReader.Request createRead(byte[] engineKey) {
            return new BatchReader.Request() {
                @Override
                public byte[] getEngineKey() {
                    return engineKey;
                }

                @Override
                public long getMaxSequence() {
                    return request.getMaxSequence();
                }

                @Override
                public void acceptValue(@Nullable MemorySegment value) {
                    if (value != null) {
                        newestValue = RowCodec.selectNewer(newestValue, value.toArray(ValueLayout.JAVA_BYTE));
                    }
                    if (--remainingCount == 0) {
                        request.acceptValue(newestValue == null ? null : MemorySegment.ofArray(newestValue));
                    }
                }
            };
        }
    }
}
