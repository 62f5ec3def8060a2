package io.causalkv.checker.history;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A transaction, or any other operation that reads or writes keys. */
public record DataOperation(
        boolean isTransaction,
        int session,
        int site,
        long startMicros,
        long endMicros,
        Outcome outcome,
        @Nullable Long timeToLiveMicros,
        List<Access> reads,
        List<Access> writes) {
    /** Records the accesses of {@code keyFilter} as a snapshot and an atomic batch, with their write times as timestamps. */
    public void recordRows(Recorder recorder, IntPredicate keyFilter) {
        recorder.beginOperation(session, site, startMicros, endMicros);
        if (isTransaction && outcome != Outcome.OK) {
            return; // Its versions are unknown.
        }
        reads.stream().filter(read -> keyFilter.test(read.key())).forEach(read -> recordAccess(recorder, read));
        List<Access> included =
                writes.stream().filter(write -> keyFilter.test(write.key())).toList();
        if (timeToLiveMicros != null && !included.isEmpty()) {
            recorder.recordTimeToLive(timeToLiveMicros);
        }
        recorder.beginOperation(session, site, startMicros, endMicros).beginBatch();
        included.forEach(write -> recordAccess(recorder, write));
    }

    private void recordAccess(Recorder recorder, Access access) {
        int key = access.key();
        switch (access.type()) {
            case PUT -> recorder.recordPut(key, access.getWriteTime(), access.versionId(), access.valueHash(), outcome);
            case DELETE -> recorder.recordDelete(key, access.getWriteTime(), access.versionId(), outcome);
            case READ_VALUE ->
                recorder.recordValueRead(key, access.getWriteTime(), access.versionId(), access.valueHash());
            case READ_TOMBSTONE -> recorder.recordTombstoneRead(key, access.getWriteTime(), access.versionId());
            case READ_ABSENT -> recorder.recordAbsentRead(key);
            default -> recorder.recordRefusedRead(key);
        }
    }
}
