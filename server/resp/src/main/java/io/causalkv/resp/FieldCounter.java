package io.causalkv.resp;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.model.Mutation;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Counts the fields that exist before an HSET or HDEL, as its session sees them. The write does not depend on the read, and
 * takes effect even if that fails, because it may supersede an unreachable write. The reply is then an error.
 */
final class FieldCounter {
    /** The largest values of this many fields fit a multi-get. */
    private static final int MIN_CHUNK_SIZE = ClientEngine.MAX_MULTI_GET_BYTES / Limits.MAX_VALUE_BYTES;

    private final Execution execution;
    private final boolean countsPresent;
    private final LongConsumer continuation;
    private final List<Key> keys = new ArrayList<>();

    private int chunkSize = ClientEngine.MAX_MULTI_GET_KEYS;
    private int readCount;
    private long matchCount;

    private FieldCounter(Execution execution, boolean countsPresent, LongConsumer continuation) {
        this.execution = execution;
        this.countsPresent = countsPresent;
        this.continuation = continuation;
    }

    /** Reports how many of the distinct fields of {@code mutations} they add or, if they are deletes, remove. */
    static void countChangedFields(Execution execution, List<Mutation> mutations, LongConsumer continuation) {
        execution.checkRight(mutations.getFirst().key(), Right.WRITE);
        var counter = new FieldCounter(execution, mutations.getFirst().value() == null, continuation);
        MultiBlock block = execution.findBlock();
        for (Mutation mutation : mutations) {
            Mutation buffered = block == null ? null : block.findMutation(mutation.key());
            if (buffered == null) {
                counter.keys.add(mutation.key());
            } else if ((buffered.value() != null) == counter.countsPresent) {
                counter.matchCount++;
            }
        }
        counter.readNextChunk();
    }

    private void readNextChunk() {
        if (readCount == keys.size()) {
            continuation.accept(matchCount);
            return;
        }
        List<Key> chunk = keys.subList(readCount, Math.min(keys.size(), readCount + chunkSize));
        Execution reader = execution.createReader(reply -> execution.submitStep(() -> addChunk(chunk.size(), reply)));
        reader.runStep(() -> FieldReader.readFields(
                reader,
                chunk,
                results -> reader.finishWith(new RespValue.Numeric(results.stream()
                        .filter(result -> result.isFound() == countsPresent)
                        .count()))));
    }

    private void addChunk(int keyCount, RespValue reply) {
        if (reply instanceof RespValue.Numeric(long count)) {
            matchCount += count;
            readCount += keyCount;
        } else if (reply instanceof RespValue.ErrorReply error
                && error.code() == ErrorCode.FRAME_TOO_LARGE
                && chunkSize > MIN_CHUNK_SIZE) {
            chunkSize = MIN_CHUNK_SIZE;
        } else {
            execution.recordUnknownCount();
            readCount = keys.size();
        }
        readNextChunk();
    }
}
