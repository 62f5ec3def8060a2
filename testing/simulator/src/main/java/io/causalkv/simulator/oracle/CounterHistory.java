package io.causalkv.simulator.oracle;

import static io.causalkv.simulator.oracle.KeyHistory.createViolation;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks a counter that starts absent, and that transactions only decrement by 1: no decrement is lost or counts twice. */
final class CounterHistory {
    private final Key key;
    private final List<TransactionRecord> decrements = new ArrayList<>();
    private final NavigableMap<Version, Long> valuesByVersion = new TreeMap<>();

    CounterHistory(Key key) {
        this.key = key;
    }

    void addDecrement(TransactionRecord record) {
        decrements.add(record);
    }

    /** Adds a state from a reply or a stream. */
    void addValue(Version version, long value) {
        Long known = valuesByVersion.put(version, value);
        Map.Entry<Version, Long> older = valuesByVersion.lowerEntry(version);
        Map.Entry<Version, Long> newer = valuesByVersion.higherEntry(version);
        if ((known != null && known != value)
                || (older != null && older.getValue() <= value)
                || (newer != null && newer.getValue() >= value)) {
            throw createViolation(
                    "counter %s has value=%s at %s, between %s and %s", key, value, version, older, newer);
        }
        checkTotal();
    }

    void checkTotal() {
        long maxCount = decrements.stream()
                .filter(record -> record.outcome != WriteRecord.Outcome.REJECTED)
                .count();
        if (!valuesByVersion.isEmpty() && -valuesByVersion.lastEntry().getValue() > maxCount) {
            throw createViolation(
                    "counter %s is %s after at most %s decrements", key, valuesByVersion.lastEntry(), maxCount);
        }
    }

    /** Checks that the counter has reached {@code minimum}, as a refused decrement has reported. */
    void checkExhausted(TransactionRecord reader, long minimum) {
        if (!valuesByVersion.containsValue(minimum)) {
            throw createViolation(
                    "%s found counter %s at minimum=%s, but it is %s",
                    reader, key, minimum, valuesByVersion.lastEntry());
        }
    }
}
