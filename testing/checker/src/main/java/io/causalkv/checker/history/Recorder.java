package io.causalkv.checker.history;

import static io.causalkv.checker.history.RowLayout.INT;
import static io.causalkv.checker.history.RowLayout.LONG;
import static io.causalkv.checker.history.RowLayout.ROW_BYTES;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Appends to a {@link History} without locks or heap allocation. Not thread-safe: each thread has its own.
 *
 * <p>When an operation has its final outcome, call {@link #beginOperation}, then one {@code record} method. For a
 * multi-get or a scan, call a read method once per key: reads of one operation are checked as one snapshot. For an atomic
 * batch, call {@link #beginBatch} next, and then a write method once per key, with one version and outcome. A write
 * that is still in flight at the end of a run must be recorded as indeterminate.
 *
 * <p>Sessions and keys are numbers from 0, unique in the whole history; the checker sizes arrays by the highest. A
 * session's operations are ordered as recorded. It may move between recorders only if they share a clock and record
 * in the order of {@code endMicros}.
 *
 * <p>A {@code valueHash} is any 32-bit function of the value's bytes, the same for writes and reads.
 */
public final class Recorder {
    private final ChunkPool pool;
    private final List<MemorySegment> chunks = new ArrayList<>();
    private MemorySegment chunk = MemorySegment.NULL;
    private long offset;
    private long rowCount;

    private int session = -1;
    private long operationHeader;
    private int durationMicros;
    private boolean hasRecordedRow;
    private boolean inBatch;

    Recorder(ChunkPool pool) {
        this.pool = pool;
    }

    /**
     * Sets the fields of the operation that the next calls record.
     *
     * @param site the session's site, from 0 to 1023
     * @param startMicros when the request was first sent or scheduled, relative to the start of the run
     */
    public Recorder beginOperation(int session, int site, long startMicros, long endMicros) {
        checkRange("session", session, 0, Integer.MAX_VALUE - 1);
        checkRange("site", site, 0, RowLayout.SITE_MASK);
        checkRange(
                "start time",
                startMicros,
                Long.MIN_VALUE >> RowLayout.START_SHIFT,
                Long.MAX_VALUE >> RowLayout.START_SHIFT);
        checkRange("end time", endMicros, startMicros, startMicros + Integer.MAX_VALUE);
        this.session = session;
        operationHeader = startMicros << RowLayout.START_SHIFT | (long) site << RowLayout.SITE_SHIFT;
        durationMicros = (int) (endMicros - startMicros);
        hasRecordedRow = false;
        inBatch = false;
        return this;
    }

    /** Declares that the puts of the current operation may expire from {@code timeToLiveMicros} after its start. Call it before them. */
    public Recorder recordTimeToLive(long timeToLiveMicros) {
        checkRange("time to live", timeToLiveMicros, 1, Long.MAX_VALUE / 2);
        appendRow(RowType.TIME_TO_LIVE.ordinal(), 0, 0, timeToLiveMicros, 0, 0);
        return this;
    }

    /** Declares that the writes of the current operation are one atomic batch. */
    public Recorder beginBatch() {
        inBatch = true;
        return this;
    }

    /** Records a put. One that was rejected before it had a version has the timestamp and id 0. */
    public void recordPut(int key, long timestamp, long versionId, int valueHash, Outcome outcome) {
        appendOperation(RowType.PUT, outcome, key, timestamp, versionId, valueHash);
    }

    public void recordDelete(int key, long timestamp, long versionId, Outcome outcome) {
        appendOperation(RowType.DELETE, outcome, key, timestamp, versionId, 0);
    }

    public void recordValueRead(int key, long timestamp, long versionId, int valueHash) {
        appendOperation(RowType.READ_VALUE, Outcome.OK, key, timestamp, versionId, valueHash);
    }

    /** Records a "not found" that came with the version of a delete. */
    public void recordTombstoneRead(int key, long timestamp, long versionId) {
        appendOperation(RowType.READ_TOMBSTONE, Outcome.OK, key, timestamp, versionId, 0);
    }

    /** Records a "not found" with no version, or a key that a scan omitted from the range that it covered. */
    public void recordAbsentRead(int key) {
        appendOperation(RowType.READ_ABSENT, Outcome.OK, key, 0, 0, 0);
    }

    /** Records a failed read. A failed multi-get or scan has one call per key. */
    public void recordRefusedRead(int key) {
        appendOperation(RowType.READ_REFUSED, Outcome.REJECTED, key, 0, 0, 0);
    }

    /** Records that the session exported a token, under a {@code tokenId} that is unique in the history. */
    public void recordExport(long tokenId) {
        appendOperation(RowType.EXPORT, Outcome.OK, 0, 0, tokenId, 0);
    }

    /** Records that the session merged a token, and so inherited the causal past of its export. */
    public void recordImport(long tokenId) {
        appendOperation(RowType.IMPORT, Outcome.OK, 0, 0, tokenId, 0);
    }

    /** Records a value that was visible everywhere before any session began. Needs no {@link #beginOperation}. */
    public void recordPreload(int key, long timestamp, long versionId, int valueHash) {
        appendItem(RowType.PRELOAD, 0, 0, key, timestamp, versionId, valueHash);
    }

    /**
     * Records a value that {@code node} holds at the end of the run. Needs no {@link #beginOperation}. A history has
     * the items of all replicas or of none: a replica with no item for a key holds no version of it.
     *
     * @param replicaCount how many nodes should hold {@code key}
     */
    public void recordReplicaValue(int node, int replicaCount, int key, long timestamp, long versionId, int valueHash) {
        appendItem(RowType.REPLICA_VALUE, node, replicaCount, key, timestamp, versionId, valueHash);
    }

    /** As {@link #recordReplicaValue}, for a tombstone. */
    public void recordReplicaTombstone(int node, int replicaCount, int key, long timestamp, long versionId) {
        appendItem(RowType.REPLICA_TOMBSTONE, node, replicaCount, key, timestamp, versionId, 0);
    }

    List<MemorySegment> getChunks() {
        return chunks;
    }

    long getRowCount() {
        return rowCount;
    }

    /** Appends up to {@code maxCount} adjacent rows and returns their memory, for the caller to fill. */
    MemorySegment reserveRows(long maxCount) {
        ensureCapacity();
        long count = Math.min(maxCount, (chunk.byteSize() - offset) / ROW_BYTES);
        MemorySegment rows = chunk.asSlice(offset, count * ROW_BYTES);
        offset += rows.byteSize();
        rowCount += count;
        return rows;
    }

    private void appendOperation(RowType type, Outcome outcome, int key, long timestamp, long id, int valueHash) {
        boolean isGrouped = inBatch ? type.isWrite() : type.isRead();
        if (session < 0 || (hasRecordedRow && !isGrouped)) {
            throw new IllegalStateException("type=" + type + " needs a call of beginOperation first");
        }
        checkRange("key", key, 0, Integer.MAX_VALUE - 2);
        if (hasRecordedRow) {
            long previous = offset - ROW_BYTES + RowLayout.HEADER;
            chunk.set(LONG, previous, chunk.get(LONG, previous) | RowLayout.CONTINUED_FLAG);
        }
        long header = operationHeader | (long) outcome.ordinal() << RowLayout.OUTCOME_SHIFT | type.ordinal();
        appendRow(header, session, key, timestamp, id, valueHash);
        hasRecordedRow = isGrouped;
        if (!hasRecordedRow) {
            session = -1;
        }
    }

    private void appendItem(RowType type, int node, int replicaCount, int key, long timestamp, long id, int valueHash) {
        checkRange("key", key, 0, Integer.MAX_VALUE - 2);
        checkRange("node", node, 0, Integer.MAX_VALUE);
        checkRange("replica count", replicaCount, type.isReplicaItem() ? 1 : 0, RowLayout.SITE_MASK);
        session = -1;
        durationMicros = 0;
        appendRow((long) replicaCount << RowLayout.SITE_SHIFT | type.ordinal(), node, key, timestamp, id, valueHash);
    }

    private void appendRow(long header, int owner, int key, long timestamp, long id, int valueHash) {
        ensureCapacity();
        chunk.set(LONG, offset + RowLayout.HEADER, header);
        chunk.set(LONG, offset + RowLayout.TIMESTAMP, timestamp);
        chunk.set(LONG, offset + RowLayout.VERSION_ID, id);
        chunk.set(INT, offset + RowLayout.SESSION, owner);
        chunk.set(INT, offset + RowLayout.KEY, key);
        chunk.set(INT, offset + RowLayout.DURATION, durationMicros);
        chunk.set(INT, offset + RowLayout.VALUE_HASH, valueHash);
        offset += ROW_BYTES;
        rowCount++;
    }

    private void ensureCapacity() {
        if (offset == chunk.byteSize()) {
            chunk = pool.takeChunk();
            chunks.add(chunk);
            offset = 0;
        }
    }

    private static void checkRange(String field, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "%s %d is outside [%d, %d]", field, value, min, max));
        }
    }
}
