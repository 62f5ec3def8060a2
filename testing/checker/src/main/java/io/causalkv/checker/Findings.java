package io.causalkv.checker;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Counts violations and puts the first few of each type into words. Thread-safe. */
final class Findings {
    static final int MAX_EXAMPLES = 5;

    private final History history;
    private final Rows rows;
    private final Map<ViolationType, Long> counts = new EnumMap<>(ViolationType.class);
    private final List<Violation> examples = new ArrayList<>();

    Findings(History history, Rows rows) {
        this.history = history;
        this.rows = rows;
    }

    /** Counts a violation that concerns the key of {@code row}. {@code chain} is called only for an example. */
    void addViolation(ViolationType type, int row, String cause, Supplier<int[]> chain) {
        addViolation(type, () -> {
            String subject = rows.getType(row).hasKey() ? "key " + history.getKeyName(rows.getKey(row)) + ": " : "";
            return new Violation(
                    type,
                    subject + cause,
                    IntStream.of(chain.get()).mapToObj(this::describeRow).toList());
        });
    }

    synchronized void addViolation(ViolationType type, Supplier<Violation> example) {
        if (counts.merge(type, 1L, Long::sum) <= MAX_EXAMPLES) {
            examples.add(example.get());
        }
    }

    synchronized Map<ViolationType, Long> getCounts() {
        return Collections.unmodifiableMap(new EnumMap<>(counts));
    }

    synchronized List<Violation> getExamples() {
        return examples.stream().sorted(Comparator.comparing(Violation::type)).toList();
    }

    String describeRow(int row) {
        String key = rows.getType(row).hasKey() ? history.getKeyName(rows.getKey(row)) : "";
        String version = String.format(Locale.ROOT, "version (%d, %d)", rows.getTimestamp(row), rows.getVersionId(row));
        String outcome = rows.getOutcome(row).name().toLowerCase(Locale.ROOT);
        String action = switch (rows.getType(row)) {
            case PRELOAD -> "preload %s, %s".formatted(key, version);
            case PUT ->
                "put %s, %s%s: %s"
                        .formatted(
                                key,
                                version,
                                rows.getTimeToLiveMicros(row) == 0 ? "" : ", ttl_us=" + rows.getTimeToLiveMicros(row),
                                outcome);
            case TIME_TO_LIVE -> "time to live";
            case DELETE -> "delete %s, %s: %s".formatted(key, version, outcome);
            case READ_VALUE -> "read %s: %s".formatted(key, version);
            case READ_TOMBSTONE -> "read %s: not found, %s".formatted(key, version);
            case READ_ABSENT -> "read %s: not found, no version".formatted(key);
            case READ_REFUSED -> "read %s: refused".formatted(key);
            case EXPORT -> "export token " + rows.getTokenId(row);
            case IMPORT -> "import token " + rows.getTokenId(row);
            case REPLICA_VALUE -> String.format(Locale.ROOT, "node %d holds %s, %s", rows.getNode(row), key, version);
            case REPLICA_TOMBSTONE ->
                String.format(Locale.ROOT, "node %d holds a tombstone of %s, %s", rows.getNode(row), key, version);
        };
        if (!rows.getType(row).hasSession()) {
            return action;
        }
        return String.format(
                Locale.ROOT,
                "[%.6f s, %.6f s] session %s at site %d: %s",
                rows.getStartMicros(row) / 1e6,
                rows.getEndMicros(row) / 1e6,
                history.getSessionName(rows.getSession(row)),
                rows.getSite(row),
                action);
    }
}
