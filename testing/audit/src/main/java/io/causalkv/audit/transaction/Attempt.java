package io.causalkv.audit.transaction;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply.
 *
 * @param id unique, except that the repetitions of an append with a receipt share it, and its {@code startMicros}
 * @param session begins with the protocol. All connections of a site's session have the same name
 * @param argument the head that a {@link Kind#GUARDED_APPEND} expects, the index of a claim, or the value of a put
 * @param values the reply, if the outcome is {@link Outcome#OK}
 */
public record Attempt(
        long id,
        String session,
        int partition,
        Kind kind,
        long argument,
        long startMicros,
        long endMicros,
        Outcome outcome,
        List<Long> values,
        @Nullable String error) {
    /** The kind of a request, which defines its {@code values}. */
    public enum Kind {
        /** The {@link Ledger} state before it. */
        APPEND,
        /** An append on the condition that the head has not changed since a plain read. */
        GUARDED_APPEND,
        /** The state, from a transaction. */
        READ_LATEST,
        /** The state, from a plain multi-get. */
        READ,
        /** {@link Ledger#summarizeItems} of a plain scan. */
        SCAN,
        /** As a scan, from a backup. */
        BACKUP,
        /** A put-if-absent of the id: the winner, and 1 if the reply says that this request won. */
        CLAIM,
        /** A plain put that raises the counter above all earlier values: the value. One session sends all of a partition. */
        PUT_COUNTER,
        /** The counter after it. */
        INCREMENT
    }

    /** What the reply says about the request's effect. */
    public enum Outcome {
        OK,
        CONDITION_FALSE,
        REJECTED,
        INDETERMINATE
    }

    boolean usesRedis() {
        return session.startsWith("site-") || session.startsWith("token-");
    }

    public static Path getHistoryPath(Path directory) {
        return directory.resolve("transactions.jsonl.gz");
    }
}
