package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import io.causalkv.core.wire.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out whether the plain writes of a MULTI may empty a hash that has an expiry, and then add a field. That ends the expiry,
 * so they must run as a transaction: a batch has no order of its deletes and puts.
 */
final class RefillCheck {
    private RefillCheck() {}

    /** Returns whether the result of {@link #checkCalls} depends on the stored hash. */
    static boolean mayNeedTransaction(List<Call> calls) {
        return !listDeletesBeforeLastPut(calls).isEmpty();
    }

    /** Passes to {@code onResult} whether the plain writes {@code calls} need a transaction. */
    static void checkCalls(Execution execution, List<Call> calls, Consumer<Boolean> onResult) {
        Set<Key> deletedKeys = listDeletesBeforeLastPut(calls);
        Key anyKey = deletedKeys.stream().findAny().orElse(null);
        CallTime callTime = execution.findCallTime();
        if (anyKey == null
                || (callTime != null && callTime.isPlain())
                || !execution.tryRequireMasking()
                || !PartitionHeader.fitsPartition(anyKey)) {
            onResult.accept(false);
            return;
        }
        SessionState reader = execution.getSession().copyState();
        Consumer<ReadResult> onHeader = header -> {
            long expiry = PartitionHeader.decodeHeader(header.version(), header.value())
                    .expiry();
            if (expiry != Versioned.NO_EXPIRY) {
                scanFields(execution, reader, deletedKeys, expiry == PartitionHeader.UNCONFIRMED_EXPIRY, onResult);
            } else {
                onResult.accept(false);
            }
        };
        // Like the origin of a put, it leaves a hash writable whose header is unreachable.
        execution
                .getEngine()
                .getValue(
                        reader,
                        PartitionHeader.createHeaderKey(anyKey),
                        execution.handleWith(onHeader, _ -> onResult.accept(false)));
    }

    /** A scan reports no expiry if the header's {@code isUnconfirmed}, but that must end too. */
    private static void scanFields(
            Execution execution,
            SessionState reader,
            Set<Key> deletedKeys,
            boolean isUnconfirmed,
            Consumer<Boolean> onResult) {
        execution
                .getEngine()
                .scanRange(
                        reader,
                        new KeyRange(deletedKeys.iterator().next().withSortKey(new byte[] {0}), null),
                        Math.min(deletedKeys.size() + 1, Limits.MAX_SCAN_ITEMS),
                        Request.ScanMode.FIRST_FIELD,
                        execution.handleWith(
                                page -> onResult.accept(!page.items().isEmpty()
                                        && page.items().stream()
                                                .allMatch(field ->
                                                        (isUnconfirmed || field.expiry() != Versioned.NO_EXPIRY)
                                                                && deletedKeys.contains(field.key()))),
                                _ -> onResult.accept(true)));
    }

    /** Returns no key if a DEL ends the expiry anyway. */
    private static Set<Key> listDeletesBeforeLastPut(List<Call> calls) {
        var deletedKeys = new HashSet<Key>();
        boolean hasLaterPut = false;
        for (Call call : calls.reversed()) {
            switch (call.name()) {
                case "DEL", "UNLINK" -> {
                    return Set.of();
                }
                case "HSET", "HMSET" -> hasLaterPut = true;
                case "HDEL" -> {
                    if (hasLaterPut) {
                        WriteCommands.listFieldDeletes(call.arguments()).stream()
                                .map(Mutation::key)
                                .forEach(deletedKeys::add);
                    }
                }
                default -> {}
            }
        }
        return deletedKeys;
    }
}
