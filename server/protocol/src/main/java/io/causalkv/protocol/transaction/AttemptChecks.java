package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Enforces the {@link io.causalkv.core.wire.AttemptBounds} of a transaction, so that no attempt runs late or a second time. */
final class AttemptChecks {
    private AttemptChecks() {}

    /** After the deadline, the client may have reported a failure and written the keys again. */
    static @Nullable Refusal checkDeadline(Request.Transact request, long revision) {
        long deadlineMicros = request.bounds().deadlineMicros();
        return deadlineMicros != 0 && revision > deadlineMicros
                ? Refusal.of(
                        ErrorCode.DEADLINE_PASSED,
                        "the transaction's deadline passed " + (revision - deadlineMicros) / 1000 + " ms ago")
                : null;
    }

    /**
     * Refuses an attempt that has found no live receipt in {@code statesByKey}, if another attempt of the same call may have stored
     * one. Its revision would be above the call's start, and so would be the write time of whatever has replaced it. It also
     * refuses if the receipt of an earlier call has expired since that start, because another attempt may have replayed it.
     */
    static @Nullable Refusal checkMissingReceipt(
            Request.Transact request, Replica replica, Map<Key, Versioned> statesByKey) {
        Receipt receipt = request.transaction().receipt();
        long startMicros = request.bounds().callStartMicros();
        if (receipt == null || startMicros == 0) {
            return null;
        }
        Versioned state = statesByKey.get(receipt.key());
        return startMicros <= replica.getPurgeHorizon()
                        || (state != null && state.version().getWriteTime() > startMicros)
                        || (state != null
                                && state.expiry() > startMicros
                                && state.expiry() <= request.bounds().deadlineMicros())
                ? Refusal.of(
                        ErrorCode.WRITE_CONFLICT,
                        "the receipt " + receipt.key() + " may have been stored and removed since the call began")
                : null;
    }
}
