package io.causalkv.bench.measure;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** The outcomes of the operations that ended at one node. Not thread-safe. */
public final class NodeOutcomes {
    /** Each operation has exactly one kind. */
    public enum Kind {
        WITHIN_BUDGET,
        SLOW_LOCAL_READ,
        SLOW_REMOTE_READ,
        SLOW_WRITE,
        FAILED_READ,
        FAILED_WRITE
    }

    private final long[] counts = new long[Kind.values().length];
    private final Map<ErrorCode, Long> errorCounts = new EnumMap<>(ErrorCode.class);
    private final Map<ErrorCode, String> errorExamples = new EnumMap<>(ErrorCode.class);

    public void incrementCount(Kind kind) {
        counts[kind.ordinal()]++;
    }

    public void recordFailure(Kind kind, Failure failure) {
        incrementCount(kind);
        errorCounts.merge(failure.code(), 1L, Long::sum);
        errorExamples.putIfAbsent(failure.code(), failure.message());
    }

    public long getCount(Kind kind) {
        return counts[kind.ordinal()];
    }

    /** Counts the operations that failed or exceeded their budget. */
    public long countMisses() {
        return Arrays.stream(counts).sum() - getCount(Kind.WITHIN_BUDGET);
    }

    public Map<ErrorCode, Long> getErrorCounts() {
        return new EnumMap<>(errorCounts);
    }

    /** Returns the message of one failure for each error code. */
    public Map<ErrorCode, String> getErrorExamples() {
        return new EnumMap<>(errorExamples);
    }

    void addOutcomes(NodeOutcomes other) {
        other.errorExamples.forEach(errorExamples::putIfAbsent);
        Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
        other.errorCounts.forEach((code, count) -> errorCounts.merge(code, count, Long::sum));
    }

    void writeTo(DataOutput output) throws IOException {
        for (long count : counts) {
            output.writeLong(count);
        }
        output.writeByte(errorCounts.size());
        for (Map.Entry<ErrorCode, Long> entry : errorCounts.entrySet()) {
            output.writeByte(entry.getKey().ordinal());
            output.writeLong(entry.getValue());
            output.writeUTF(errorExamples.getOrDefault(entry.getKey(), ""));
        }
    }

    static NodeOutcomes readFrom(DataInput input) throws IOException {
        var outcomes = new NodeOutcomes();
        for (int index = 0; index < outcomes.counts.length; index++) {
            outcomes.counts[index] = input.readLong();
        }
        for (int remainingCount = input.readUnsignedByte(); remainingCount > 0; remainingCount--) {
            int ordinal = input.readUnsignedByte();
            if (ordinal >= ErrorCode.values().length) {
                throw new IOException("error code has ordinal=" + ordinal);
            }
            outcomes.errorCounts.put(ErrorCode.values()[ordinal], input.readLong());
            outcomes.errorExamples.put(ErrorCode.values()[ordinal], input.readUTF());
        }
        return outcomes;
    }
}
