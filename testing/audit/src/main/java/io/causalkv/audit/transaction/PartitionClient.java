package io.causalkv.audit.transaction;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One session. Values are numbers, and 0 is an absent item. Its methods throw {@link RequestFailure}. */
interface PartitionClient extends AutoCloseable {
    /** A request that had no result. */
    final class RequestFailure extends RuntimeException {
        private static final long serialVersionUID = 1;

        final Attempt.Outcome outcome;

        RequestFailure(Attempt.Outcome outcome, @Nullable String message) {
            super(message);
            this.outcome = outcome;
        }
    }

    static String getKeyspace(int partition) {
        return List.of("listings", "orders", "carts").get(partition % 3);
    }

    static String getPartitionKey(int partition) {
        return "ledger" + partition;
    }

    void moveToSite(String site);

    List<Long> runTransaction(int partition, List<Action> actions);

    /** Reads {@code field}, and makes the next transaction conditional on its result. */
    long watchField(int partition, String field);

    List<Long> readFields(int partition, List<String> fields);

    Map<String, Long> scanFields(int partition);

    void putField(int partition, String field, long value);

    boolean putIfAbsent(int partition, String field, long value);

    @Override
    void close();
}
