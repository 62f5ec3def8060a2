package io.causalkv.checker.history;

import java.util.List;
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
    /** Records the accesses as a snapshot and an atomic batch. */
    public void recordRows(Recorder recorder, RowVersions versions) {
        recorder.beginOperation(session, site, startMicros, endMicros);
        if (isTransaction && outcome != Outcome.OK) {
            return; // Its versions are unknown.
        }
        reads.forEach(read -> recordAccess(recorder, versions.toRowAccess(read)));
        if (timeToLiveMicros != null && !writes.isEmpty()) {
            recorder.recordTimeToLive(timeToLiveMicros);
        }
        recorder.beginOperation(session, site, startMicros, endMicros).beginBatch();
        writes.forEach(write -> recordAccess(recorder, versions.toRowAccess(write)));
    }

    private void recordAccess(Recorder recorder, Access access) {
        int key = access.key();
        switch (access.type()) {
            case PUT -> recorder.recordPut(key, access.timestamp(), access.versionId(), access.valueHash(), outcome);
            case DELETE -> recorder.recordDelete(key, access.timestamp(), access.versionId(), outcome);
            case READ_VALUE ->
                recorder.recordValueRead(key, access.timestamp(), access.versionId(), access.valueHash());
            case READ_TOMBSTONE -> recorder.recordTombstoneRead(key, access.timestamp(), access.versionId());
            case READ_ABSENT -> recorder.recordAbsentRead(key);
            default -> recorder.recordRefusedRead(key);
        }
    }
}
