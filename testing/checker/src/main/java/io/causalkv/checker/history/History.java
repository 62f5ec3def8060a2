package io.causalkv.checker.history;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;

/**
 * Everything that clients sent and received in one run, in native memory that {@link #close} frees. Recording must
 * have ended, with a happens-before edge such as a thread join, before the history is read, written or checked.
 */
public final class History implements AutoCloseable {
    /** "ckvh" and the version of the binary format. */
    private static final long BINARY_MAGIC = 0x636B7668_00000001L;

    private static final int BUFFER_BYTES = (int) (RowLayout.CHUNK_ROWS * RowLayout.ROW_BYTES);

    private final ChunkPool pool = new ChunkPool();
    private final List<Recorder> recorders = new CopyOnWriteArrayList<>();
    private IntFunction<String> keyNames = Integer::toString;
    private IntFunction<String> sessionNames = Integer::toString;
    private long clockErrorMicros;
    private TransactionLog transactionLog = TransactionLog.EMPTY;

    /** Returns a new recorder. Thread-safe. */
    public Recorder createRecorder() {
        var recorder = new Recorder(pool);
        recorders.add(recorder);
        return recorder;
    }

    /** Allocates memory for the next {@code rowCount} rows, so that recording them takes no page fault. Thread-safe. */
    public void preallocateRows(long rowCount) {
        pool.ensureSpareChunks(Math.ceilDiv(rowCount, RowLayout.CHUNK_ROWS) + recorders.size());
    }

    /** Sets the distinct names that explanations and the JSON Lines form give to keys. The default is the number. */
    public void setKeyNames(IntFunction<String> keyNames) {
        this.keyNames = keyNames;
    }

    public String getKeyName(int key) {
        return keyNames.apply(key);
    }

    public void setSessionNames(IntFunction<String> sessionNames) {
        this.sessionNames = sessionNames;
    }

    public String getSessionName(int session) {
        return sessionNames.apply(session);
    }

    /**
     * Sets the largest difference between the recorders' clocks; the default is 0. Times only decide which deletes can
     * explain a "not found" that has no version.
     */
    public void setClockErrorMicros(long clockErrorMicros) {
        if (clockErrorMicros < 0 || clockErrorMicros > Integer.MAX_VALUE) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT, "clock error %d is outside [0, %d]", clockErrorMicros, Integer.MAX_VALUE));
        }
        this.clockErrorMicros = clockErrorMicros;
    }

    public long getClockErrorMicros() {
        return clockErrorMicros;
    }

    /** Sets the operations by which transactions are checked. Neither written form of the history includes them. */
    public void setTransactionLog(TransactionLog transactionLog) {
        this.transactionLog = transactionLog;
    }

    public TransactionLog getTransactionLog() {
        return transactionLog;
    }

    /** Returns a view of the rows recorded so far. */
    public Rows getRows() {
        return new Rows(List.copyOf(recorders));
    }

    /** Writes all rows in a self-delimiting binary form, without the names and the clock error. */
    public void writeBinary(OutputStream stream) throws IOException {
        var output = new DataOutputStream(stream);
        var buffer = new byte[BUFFER_BYTES];
        output.writeLong(BINARY_MAGIC);
        output.writeInt(recorders.size());
        for (Recorder recorder : recorders) {
            output.writeLong(recorder.getRowCount());
            long remainingBytes = recorder.getRowCount() * RowLayout.ROW_BYTES;
            for (MemorySegment chunk : recorder.getChunks()) {
                int length = (int) Math.min(remainingBytes, BUFFER_BYTES);
                MemorySegment.copy(chunk, 0, MemorySegment.ofArray(buffer), 0, length);
                output.write(buffer, 0, length);
                remainingBytes -= length;
            }
        }
        output.flush();
    }

    /** Adds the rows that {@link #writeBinary} wrote in another process, and reads no byte past them. Thread-safe. */
    public void appendBinary(InputStream stream) throws IOException {
        var input = new DataInputStream(stream);
        var buffer = new byte[BUFFER_BYTES];
        long magic = input.readLong();
        if (magic != BINARY_MAGIC) {
            throw new IOException(String.format(
                    Locale.ROOT, "binary history starts with %016x; expected %016x", magic, BINARY_MAGIC));
        }
        for (int remainingRecorders = input.readInt(); remainingRecorders > 0; remainingRecorders--) {
            Recorder recorder = createRecorder();
            long rowCount = input.readLong();
            while (recorder.getRowCount() < rowCount) {
                MemorySegment rows = recorder.reserveRows(rowCount - recorder.getRowCount());
                input.readFully(buffer, 0, (int) rows.byteSize());
                MemorySegment.copy(MemorySegment.ofArray(buffer), 0, rows, 0, rows.byteSize());
            }
        }
    }

    @Override
    public void close() {
        pool.close();
    }
}
