package io.causalkv.simulator.oracle;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Transaction;
import java.util.List;

/** Receives the outcomes that the liveness checks judge. */
public interface OperationListener {
    OperationListener NONE = new OperationListener() {};

    default void handleOperationBegun() {}

    default void handleTokenChanged(SessionState session) {}

    default void handleReadFailed(long startMicros, List<Key> keys, CausalPast past, Context token, Failure failure) {}

    default void handleWriteFailed(long startMicros, WriteRecord write, Failure failure) {}

    default void handleTransactionFailed(long startMicros, Transaction transaction, Failure failure) {}

    default void handleWriteAcknowledged(WriteRecord write) {}
}
