package io.causalkv.checker.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations of a history that has transactions, on the heap, and the order of the writes that took effect. */
public final class TransactionLog {
    public static final TransactionLog EMPTY = new TransactionLog(List.of(), List.of());

    /** A write that was acknowledged or observed. {@code writer} is null for a preload and for an indeterminate transaction. */
    public record Write(Access access, @Nullable DataOperation writer) {}

    private final List<DataOperation> operations;
    private final RowVersions rowVersions;
    private final Map<Integer, NavigableMap<Access, Write>> writesByKey = new HashMap<>();
    private final Map<Integer, List<Write>> indeterminateWritesByKey = new HashMap<>();
    private final List<Access> inferredWrites = new ArrayList<>();

    /** {@code items} are the preloads and the replicas' items. */
    public TransactionLog(List<DataOperation> operations, List<Access> items) {
        this.operations = operations;
        rowVersions = new RowVersions(Stream.concat(
                items.stream(),
                operations.stream().flatMap(each -> Stream.concat(each.reads().stream(), each.writes().stream()))));
        var possibleWritesByKey = new HashMap<Integer, NavigableMap<Access, Write>>();
        var unknownCountsByKey = new HashMap<Integer, Integer>();
        for (DataOperation operation : operations) {
            for (Access write : operation.writes()) {
                if (operation.outcome() == Outcome.INDETERMINATE) {
                    indeterminateWritesByKey
                            .computeIfAbsent(write.key(), _ -> new ArrayList<>())
                            .add(new Write(write, operation));
                }
                if (operation.outcome() == Outcome.OK) {
                    addWrite(writesByKey, new Write(write, operation));
                } else if (operation.outcome() == Outcome.INDETERMINATE && operation.isTransaction()) {
                    unknownCountsByKey.merge(write.key(), 1, Integer::sum);
                } else if (operation.outcome() == Outcome.INDETERMINATE) {
                    addWrite(possibleWritesByKey, new Write(write, operation));
                }
            }
        }
        items.stream()
                .filter(item -> item.type() == RowType.PRELOAD)
                .forEach(item -> addWrite(writesByKey, new Write(item, null)));
        for (Access observed : Stream.concat(operations.stream().flatMap(each -> each.reads().stream()), items.stream())
                .toList()) {
            if (getWrites(observed.key()).containsKey(observed)) {
                continue;
            }
            Write possible = getVersions(possibleWritesByKey, observed.key()).get(observed);
            if (possible != null) {
                addWrite(writesByKey, possible);
            } else if (observed.revision() != 0 && unknownCountsByKey.merge(observed.key(), -1, Integer::sum) >= 0) {
                inferWrite(observed);
            }
        }
    }

    public List<DataOperation> getOperations() {
        return operations;
    }

    /** Returns the effective writes of {@code key}, by version. */
    public NavigableMap<Access, Write> getWrites(int key) {
        return getVersions(writesByKey, key);
    }

    public List<Write> getIndeterminateWrites(int key) {
        return indeterminateWritesByKey.getOrDefault(key, List.of());
    }

    /** Returns the observed versions that are attributed to indeterminate transactions, at most one to each for a key. */
    public List<Access> getInferredWrites() {
        return inferredWrites;
    }

    public RowVersions getRowVersions() {
        return rowVersions;
    }

    private void inferWrite(Access observed) {
        var write = new Access(
                observed.type().hasValue() ? RowType.PUT : RowType.DELETE,
                observed.key(),
                observed.timestamp(),
                observed.versionId(),
                observed.revision(),
                observed.valueHash());
        inferredWrites.add(write);
        addWrite(writesByKey, new Write(write, null));
    }

    private static void addWrite(Map<Integer, NavigableMap<Access, Write>> target, Write write) {
        getVersions(target, write.access.key()).put(write.access, write);
    }

    private static NavigableMap<Access, Write> getVersions(Map<Integer, NavigableMap<Access, Write>> source, int key) {
        return source.computeIfAbsent(key, _ -> new TreeMap<>(Access.VERSION_ORDER));
    }
}
