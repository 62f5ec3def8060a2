package io.causalkv.audit.check;

import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Window;
import io.causalkv.core.Version;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the results of one cohort's reads, in time order, with a vector clock of completed operations for each session.
 * Reading a write adds the operations before it to the reader's clock, but not the write's own operation: that may be a
 * batch or have failed. The write itself is recorded as an observation of the reader.
 */
public final class CausalChecker {
    private static final long VISIBILITY_MICROS = 3_000_000;
    /** Concurrent writes are acknowledged out of version order, so the last one alone is not the strongest bound. */
    private static final int VISIBILITY_WRITE_COUNT = 4;

    private final int cohort;
    private final List<Window> windows;
    private final Findings findings;
    private final int[][] clocks;
    private final Map<Integer, KeyHistory> keys = new HashMap<>();
    private final Map<Long, List<Write>> writesByStartMicros = new HashMap<>();
    private final Map<Long, Write> putsByValueId = new HashMap<>();
    private final Map<Version, Write> deletesByVersion = new HashMap<>();
    private final Map<Long, int[]> exportedClocks = new HashMap<>();
    /** The union of the clocks of each site's connections without a token. */
    private final Map<String, int[]> siteClocks = new HashMap<>();

    private CausalChecker(int cohort, int sessionCount, List<Window> windows, Findings findings) {
        this.cohort = cohort;
        this.windows = windows;
        this.findings = findings;
        clocks = new int[sessionCount][sessionCount];
    }

    public static void checkHistory(int cohort, List<Operation> operations, List<Window> windows, Findings findings) {
        int sessionCount =
                operations.stream().mapToInt(Operation::session).max().orElse(0) + 1;
        var checker = new CausalChecker(cohort, sessionCount, windows, findings);
        NavigableMap<Long, Runnable> timeline = new TreeMap<>();
        for (Operation operation : operations) {
            if (operation.kind() == Operation.Kind.WRITE) {
                checker.indexWrites(operation);
            }
            timeline.put(operation.startMicros(), () -> checker.startOperation(operation));
            timeline.put(operation.endMicros(), () -> checker.completeOperation(operation));
        }
        operations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.READ)
                .forEach(checker::learnVersions);
        timeline.values().forEach(Runnable::run);
    }

    private void indexWrites(Operation operation) {
        List<Write> writes = operation.items().stream()
                .map(item -> new Write(operation, item))
                .toList();
        writesByStartMicros.put(operation.startMicros(), writes);
        for (Write write : writes) {
            if (!write.isDelete()) {
                putsByValueId.put(write.item.valueId(), write);
            } else if (write.version != null) {
                deletesByVersion.put(write.version, write);
            }
        }
    }

    private void learnVersions(Operation read) {
        for (Item item : read.items()) {
            Write put = putsByValueId.get(item.valueId());
            if (put == null || item.version() == null) {
                continue;
            }
            if (put.version == null) {
                put.version = item.version();
            } else if (!put.version.equals(item.version())) {
                addViolation(Rule.UNKNOWN_VALUE, read, item, "has %s, unlike %s".formatted(item.version(), put));
            }
        }
    }

    private void startOperation(Operation operation) {
        if (operation.protocol() == Operation.Protocol.REDIS_SITE) {
            mergeClock(clocks[operation.session()], getSiteClock(operation));
        }
        if (operation.kind() == Operation.Kind.WRITE) {
            startWrites(operation);
        }
    }

    private void startWrites(Operation operation) {
        int[] clock = clocks[operation.session()].clone();
        for (Write write : getWrites(operation)) {
            write.clock = clock;
            getKey(write.item).addStartedWrite(write);
            for (Write earlier : getKey(write.item).findObservedWrites(clock)) {
                if (write.version != null && earlier.isNewerThan(write.version)) {
                    addViolation(Rule.VERSION_ORDER, operation, write.item, "%s loses to %s".formatted(write, earlier));
                }
            }
        }
    }

    private void completeOperation(Operation operation) {
        int session = operation.session();
        int[] clock = clocks[session];
        clock[session]++;
        if (operation.error() != null && operation.kind() != Operation.Kind.WRITE) {
            return;
        }
        switch (operation.kind()) {
            case READ -> checkRead(operation);
            case WRITE ->
                getWrites(operation).stream()
                        .filter(write -> write.item.outcome() == Item.Outcome.OK)
                        .forEach(write -> {
                            getKey(write.item).addAcknowledgedWrite(write);
                            getKey(write.item).addObservation(session, clock[session], write);
                        });
            case EXPORT -> exportedClocks.put(operation.endMicros(), clock.clone());
            case IMPORT -> mergeClock(clock, Objects.requireNonNull(exportedClocks.get(operation.exportMicros())));
            case RESET -> {
                Arrays.fill(clock, 0);
                keys.values().forEach(key -> key.removeObservations(session));
            }
            case ROAM -> {}
        }
        if (operation.protocol() == Operation.Protocol.REDIS_SITE) {
            mergeClock(getSiteClock(operation), clock);
        }
    }

    /** The results are one snapshot, so each is checked against the dependencies of all. */
    private void checkRead(Operation read) {
        int[] clock = clocks[read.session()];
        for (Item item : read.items()) {
            Write source = findSource(item);
            if (source != null) {
                mergeClock(clock, source.clock);
            }
        }
        Window window = windows.stream()
                .filter(candidate -> candidate.coversOperation(read))
                .findFirst()
                .orElse(null);
        for (Item item : read.items()) {
            Write source = findSource(item);
            if (source == null && item.valueId() != Item.ABSENT) {
                addViolation(Rule.UNKNOWN_VALUE, read, item, "returned the value id " + item.valueId());
                continue;
            }
            if (source != null && source.item.outcome() == Item.Outcome.REJECTED) {
                addViolation(Rule.REJECTED_WRITE_APPEARED, read, item, "returned " + source);
            }
            Set<Write> observed = getKey(item).findObservedWrites(clock);
            checkResult(
                    source == null || source.isDelete() ? Rule.FALSE_NOT_FOUND : Rule.STALE_READ, read, item, observed);
            if (window != null || read.protocol() == Operation.Protocol.BACKUP) {
                checkVisibility(window, read, item);
            }
            if (source != null) {
                getKey(item).addObservation(read.session(), clock[read.session()], source);
            } else {
                inferDelete(read, item, observed);
            }
        }
    }

    /** During an outage, the writes from before it may be on unreachable replicas only. A backup needs no window. */
    private void checkVisibility(@Nullable Window window, Operation read, Item item) {
        Window outage = window == null || window.faults().outages().isEmpty() ? null : window;
        long delayMicros = read.protocol() == Operation.Protocol.BACKUP ? 0 : VISIBILITY_MICROS;
        List<Write> acknowledged = getKey(item)
                .streamAcknowledgedBefore(read.startMicros() - delayMicros)
                .limit(VISIBILITY_WRITE_COUNT)
                .filter(write -> outage == null || outage.coversOperation(write.operation))
                .toList();
        if (!acknowledged.isEmpty()) {
            findings.incrementCount(
                    "results checked for visibility, " + (outage == null ? "all sites up" : "in an outage"));
            checkResult(Rule.WRITE_NOT_VISIBLE, read, item, acknowledged);
        }
    }

    /** Reports {@code rule} if the result {@code item} is older than a write of {@code required}. */
    private void checkResult(Rule rule, Operation read, Item item, Collection<Write> required) {
        Write source = findSource(item);
        Version version = item.version();
        if (source != null) {
            required.stream()
                    .filter(write -> write.supersedesWrite(source))
                    .findFirst()
                    .ifPresent(write ->
                            addViolation(rule, read, item, "returned %s instead of %s".formatted(source, write)));
        } else if ((containsPut(required)
                        && getKey(item).findPossibleDeletes(required, version).isEmpty())
                || (version != null && required.stream().anyMatch(write -> write.isNewerThan(version)))) {
            addViolation(rule, read, item, "is absent (%s) despite %s".formatted(version, required));
        }
    }

    /** A "not found" that only one delete can explain has observed that delete. */
    private void inferDelete(Operation read, Item item, Set<Write> observed) {
        if (containsPut(observed)) {
            List<Write> deletes = getKey(item).findPossibleDeletes(observed, item.version());
            if (deletes.size() == 1) {
                int[] clock = clocks[read.session()];
                mergeClock(clock, deletes.getFirst().clock);
                getKey(item).addObservation(read.session(), clock[read.session()], deletes.getFirst());
            }
        }
    }

    private @Nullable Write findSource(Item result) {
        Write write = result.valueId() == Item.ABSENT
                ? deletesByVersion.get(result.version())
                : putsByValueId.get(result.valueId());
        return write != null && write.hasStarted() && write.item.key() == result.key() ? write : null;
    }

    private List<Write> getWrites(Operation operation) {
        return Objects.requireNonNull(writesByStartMicros.get(operation.startMicros()));
    }

    private int[] getSiteClock(Operation operation) {
        return siteClocks.computeIfAbsent(operation.site(), _ -> new int[clocks.length]);
    }

    private KeyHistory getKey(Item item) {
        return keys.computeIfAbsent(item.key(), _ -> new KeyHistory());
    }

    private void addViolation(Rule rule, Operation operation, Item item, String detail) {
        findings.addViolation(
                rule,
                operation.endMicros(),
                String.format(
                        Locale.ROOT,
                        "cohort %d, session %d, %s %s of %d keys at %s: key %d %s",
                        cohort,
                        operation.session(),
                        operation.protocol(),
                        operation.kind(),
                        operation.items().size(),
                        operation.site(),
                        item.key(),
                        detail));
    }

    private static boolean containsPut(Collection<Write> writes) {
        return writes.stream().anyMatch(write -> !write.isDelete());
    }

    private static void mergeClock(int[] clock, int[] other) {
        Arrays.setAll(clock, session -> Math.max(clock[session], other[session]));
    }
}
