package io.causalkv.simulator.oracle;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.core.Key;
import java.util.List;

/** Receives the outcomes that the liveness checks judge. */
public interface OperationListener {
    OperationListener NONE = new OperationListener() {};

    default void handleOperationBegun() {}

    default void handleTokenChanged(SessionState session) {}

    default void handleReadFailed(long startMicros, List<Key> keys, CausalPast past, Failure failure) {}

    default void handleWriteFailed(long startMicros, WriteRecord write, Failure failure) {}

    default void handleWriteAcknowledged(WriteRecord write) {}
}
