package io.causalkv.audit.batch;

import io.causalkv.audit.batch.Call.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Checks causality, atomicity, expiry and durability without the product's versions or tokens.
 *
 * <p>A causal past is the lowest rank that a read may return, for each item. The rank of a value or delete is twice its
 * write id, and that of an expired value one more.
 */
final class BatchChecker {
    enum Kind {
        UNWRITTEN_VALUE,
        STALE_READ,
        EXPIRED_VALUE_RETURNED,
        MISSING_VALUE,
        EARLY_EXPIRY,
        NO_EXPIRY,
        MIXED_BATCHES,
        DIVERGENCE
    }

    record Violation(Kind kind, String description) {}

    private record Event(long micros, boolean isEnd, Call call) {}

    private final int itemCount;
    private final Map<String, int[]> sessionPasts = new HashMap<>();
    private final IdentityHashMap<Call, int[]> startPasts = new IdentityHashMap<>();
    private final Map<Integer, NavigableMap<Integer, Call>> writesByItem = new HashMap<>();
    private final Map<Integer, Integer> finalValues = new HashMap<>();
    private final int[] acknowledgedPast;
    private final List<Violation> violations = new ArrayList<>();

    private BatchChecker(int itemCount) {
        this.itemCount = itemCount;
        acknowledgedPast = new int[itemCount];
    }

    static List<Violation> checkHistory(List<Call> calls) {
        var checker = new BatchChecker(1
                + calls.stream()
                        .flatMap(call -> call.values().keySet().stream())
                        .reduce(0, Math::max));
        List<Event> events = new ArrayList<>();
        for (Call call : calls) {
            if (call.outcome() == Outcome.SUCCEEDED || (call.isWrite() && call.outcome() == Outcome.INDETERMINATE)) {
                events.add(new Event(call.startMicros(), false, call));
                events.add(new Event(call.endMicros(), true, call));
            }
        }
        events.sort(Comparator.comparingLong(Event::micros).thenComparing(Event::isEnd));
        for (Event event : events) {
            if (!event.isEnd()) {
                checker.startCall(event.call());
            } else if (event.call().outcome() == Outcome.SUCCEEDED) {
                checker.endCall(event.call());
            }
        }
        return checker.violations;
    }

    private void startCall(Call call) {
        startPasts.put(call, (isFinal(call) ? acknowledgedPast : getSessionPast(call)).clone());
        if (call.isWrite()) {
            call.values().keySet().forEach(item -> getWrites(item).put(call.writeId(), call));
        }
    }

    private void endCall(Call call) {
        if (call.isWrite()) {
            addItems(getSessionPast(call), call);
            addItems(acknowledgedPast, call);
            return;
        }
        // A result is one snapshot, so each of its items must satisfy the dependencies of all the others.
        int[] past = Objects.requireNonNull(startPasts.remove(call));
        call.values().forEach((item, value) -> {
            if (value != Call.ABSENT) {
                observeValue(call, item, value, past);
            }
        });
        call.values().forEach((item, value) -> {
            if (value == Call.ABSENT && past[item] != 0) {
                observeAbsence(call, item, past);
            }
        });
        call.values().forEach((item, value) -> checkValue(call, item, value, past[item]));
        unitePasts(getSessionPast(call), past);
    }

    private void observeValue(Call read, int item, int value, int[] past) {
        Call write = getWrites(item).get(value);
        if (write == null || isDelete(write, item)) {
            addViolation(Kind.UNWRITTEN_VALUE, read, item, value);
            return;
        }
        if (isFinal(read) && write.timeToLiveMicros() != 0) {
            addViolation(Kind.NO_EXPIRY, read, item, value);
        }
        unitePasts(past, Objects.requireNonNull(startPasts.get(write)));
        addItems(past, write);
    }

    /** Assumes the oldest delete or expiry that explains the absence. Any later one has a larger causal past. */
    private void observeAbsence(Call read, int item, int[] past) {
        int unexpiredId = 0;
        for (Call write : getWrites(item).tailMap(past[item] / 2, true).values()) {
            boolean expires = write.timeToLiveMicros() != 0;
            if (isDelete(write, item)
                    || (expires && write.startMicros() + write.timeToLiveMicros() <= read.endMicros())) {
                unitePasts(past, Objects.requireNonNull(startPasts.get(write)));
                if (write.outcome() == Outcome.SUCCEEDED) {
                    addItems(past, write);
                }
                past[item] = Math.max(past[item], 2 * write.writeId() + 1);
                return;
            }
            if (expires && unexpiredId == 0) {
                unexpiredId = write.writeId();
            }
        }
        if (unexpiredId == 0) {
            addViolation(Kind.MISSING_VALUE, read, item, past[item] / 2);
        } else {
            addViolation(Kind.EARLY_EXPIRY, read, item, unexpiredId);
        }
    }

    private void checkValue(Call read, int item, int value, int minRank) {
        if (isFinal(read) && finalValues.computeIfAbsent(item, _ -> value) != value) {
            addViolation(Kind.DIVERGENCE, read, item, value);
        }
        if (Call.isShared(item)) {
            if (item % Call.ITEMS_PER_PARTITION > 1 && read.values().getOrDefault(item - 1, value) != value) {
                addViolation(Kind.MIXED_BATCHES, read, item, value);
            }
        } else if (value != Call.ABSENT && 2 * value < minRank) {
            addViolation(value == minRank / 2 ? Kind.EXPIRED_VALUE_RETURNED : Kind.STALE_READ, read, item, minRank / 2);
        }
    }

    private void addViolation(Kind kind, Call read, int item, int writeId) {
        violations.add(new Violation(
                kind,
                "item=" + item + " read=" + read + " write=" + getWrites(item).get(writeId)));
    }

    private NavigableMap<Integer, Call> getWrites(int item) {
        return writesByItem.computeIfAbsent(item, _ -> new TreeMap<>());
    }

    private int[] getSessionPast(Call call) {
        return sessionPasts.computeIfAbsent(call.session(), _ -> new int[itemCount]);
    }

    private static boolean isFinal(Call call) {
        return call.session().startsWith(Call.FINAL_SESSION_PREFIX);
    }

    private static boolean isDelete(Call write, int item) {
        return Objects.equals(write.values().get(item), Call.ABSENT);
    }

    private static void addItems(int[] past, Call write) {
        write.values().keySet().forEach(item -> past[item] = Math.max(past[item], 2 * write.writeId()));
    }

    private static void unitePasts(int[] target, int[] source) {
        for (int item = 0; item < target.length; item++) {
            target[item] = Math.max(target[item], source[item]);
        }
    }
}
