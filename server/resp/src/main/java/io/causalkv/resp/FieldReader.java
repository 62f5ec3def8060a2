package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads keys, among them fields, from one snapshot. At feature level 5 it adds the headers of their hashes, and hides the
 * fields that have expired.
 */
final class FieldReader {
    private final Execution execution;
    private final List<Key> keys;
    private final List<Key> headerKeys;
    private final Consumer<List<ReadResult>> continuation;

    private FieldReader(
            Execution execution, List<Key> keys, List<Key> headerKeys, Consumer<List<ReadResult>> continuation) {
        this.execution = execution;
        this.keys = keys;
        this.headerKeys = headerKeys;
        this.continuation = continuation;
    }

    static boolean mayHaveHeader(Execution execution, Key key) {
        return execution.hasLevel5() && PartitionHeader.fitsPartition(key);
    }

    /** Returns whether the replicas leave it to this node to hide the expired fields of the hash of {@code key}. */
    static boolean mustApplyHeader(Execution execution, Key key) {
        return !execution.tryRequireMasking() && mayHaveHeader(execution, key);
    }

    static void readFields(Execution execution, List<Key> keys, Consumer<List<ReadResult>> continuation) {
        var headerKeys = new LinkedHashSet<Key>();
        for (Key key : keys) {
            if (PartitionHeader.isFieldKey(key) && mustApplyHeader(execution, key)) {
                headerKeys.add(PartitionHeader.createHeaderKey(key));
            }
        }
        new FieldReader(execution, keys, List.copyOf(headerKeys), continuation).readSnapshot(false);
    }

    /** The results are those of the keys, the headers and the timers, in that order. */
    private void readSnapshot(boolean includesTimers) {
        var reservedKeys = new ArrayList<>(headerKeys);
        if (includesTimers) {
            headerKeys.forEach(key -> reservedKeys.add(PartitionHeader.createTimerKey(key)));
        }
        execution
                .getEngine()
                .getValues(
                        execution.getSession(),
                        keys,
                        reservedKeys,
                        execution::reserveMemory,
                        execution.handleWith(results -> applyHeaders(results, includesTimers)));
    }

    private void applyHeaders(List<ReadResult> results, boolean includesTimers) {
        var headersByKey = new HashMap<Key, PartitionHeader>();
        for (int index = keys.size(); index < keys.size() + headerKeys.size(); index++) {
            ReadResult row = results.get(index);
            PartitionHeader header = PartitionHeader.decodeHeader(row.version(), row.value());
            if (includesTimers) {
                header = results.get(index + headerKeys.size()).isFound() ? header : header.applyExpiry();
            } else if (header.hasExpiry() && header.expiry() <= computeMaxTime()) {
                execution.releaseAllMemory();
                readSnapshot(true);
                return;
            }
            if (header.clearedThrough() > 0) {
                headersByKey.put(row.key(), header);
            }
        }
        List<ReadResult> requested = results.subList(0, keys.size());
        continuation.accept(
                headersByKey.isEmpty()
                        ? requested
                        : requested.stream()
                                .map(result -> hideIfCleared(result, headersByKey))
                                .toList());
    }

    /** Returns a time that no frontier or context of the snapshot has passed. */
    private long computeMaxTime() {
        return Math.max(
                execution.getEngine().getMaxClusterTimeMicros(),
                execution.getSession().getMaxTimestamp());
    }

    private static ReadResult hideIfCleared(ReadResult result, Map<Key, PartitionHeader> headersByKey) {
        Key key = result.key();
        Version version = result.version();
        return version != null
                        && PartitionHeader.fitsPartition(key)
                        && headersByKey
                                .getOrDefault(PartitionHeader.createHeaderKey(key), PartitionHeader.NONE)
                                .clearsItem(key, version)
                ? new ReadResult(key, version, null)
                : result;
    }
}
