package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What transactions have read and written of one key. They are linearizable in the order of their versions if each reads at or above
 * its {@link Floor}, and no version that took effect lies between a result and its base.
 *
 * <p>Transactions that share a decision publish only the last version of a key. The others are known only from replies.
 */
final class KeyHistory {
    /** The oldest state that a transaction may see: {@code version}, and not its value if {@code isAbsent}. */
    record Floor(Version version, boolean isAbsent) {
        static final Floor NONE = new Floor(new Version(Long.MIN_VALUE, 0), true);

        Floor uniteWith(Floor other) {
            return other.version.isNewerThan(version) || (other.version.equals(version) && other.isAbsent)
                    ? other
                    : this;
        }
    }

    /** {@code base} is null if the key was absent. */
    private record Update(
            TransactionRecord writer, @Nullable Version base, Version result) {}

    private final Key key;
    private final WriteLedger ledger;
    private final LongPredicate isTimeReached;
    private final NavigableMap<Version, WriteItem> repliedItems = new TreeMap<>();
    private final List<Update> updates = new ArrayList<>();
    private final List<TransactionRecord> writers = new ArrayList<>();

    /** The writers that delete the key or give it an expiry. */
    private final List<TransactionRecord> deleters = new ArrayList<>();

    private Floor transactionFloor = Floor.NONE;

    KeyHistory(Key key, WriteLedger ledger, LongPredicate isTimeReached) {
        this.key = key;
        this.ledger = ledger;
        this.isTimeReached = isTimeReached;
    }

    void addWriter(TransactionRecord writer, boolean mayDelete) {
        writers.add(writer);
        if (mayDelete) {
            deleters.add(writer);
        }
    }

    void recordFloors(TransactionRecord reader) {
        int keyIndex = ledger.getKeyIndex(key);
        WriteRecord seen = reader.dependencies.findNewest(keyIndex);
        Floor floor = seen == null
                ? transactionFloor
                : transactionFloor.uniteWith(new Floor(seen.getVersion(), reader.dependencies.isAbsent(keyIndex)));

        for (WriteRecord write : ledger.getWrites(key)) {
            if (write.outcome == WriteRecord.Outcome.ACKNOWLEDGED) {
                floor = floor.uniteWith(new Floor(write.getVersion(), write.isDelete()));
            }
        }
        reader.floorsByKey.put(key, floor);
    }

    void checkPresent(TransactionRecord reader, Floor floor, WriteItem item) {
        var seen = new Floor(item.version(), false);
        if (!floor.uniteWith(seen).equals(seen)) {
            throw createViolation("%s read %s at %s; expected at least %s", reader, key, item.version(), floor);
        }
        addItem(item);
    }

    /** Returns the check that {@code reader} may have found the key absent. Run it once the concurrent transactions have ended. */
    Runnable recordAbsence(TransactionRecord reader, Floor floor) {
        transactionFloor = transactionFloor.uniteWith(new Floor(floor.version, true));
        boolean isExplained =
                floor.isAbsent || streamItems().anyMatch(item -> isAtOrAbove(item, floor) && isDead(item));
        return createCheck(isExplained, deleters, "%s found no %s; expected at least %s", reader, floor);
    }

    /** As {@link #recordAbsence}, for a false condition. {@code isContrary} selects the states for which it is false. */
    Runnable recordFalseCondition(TransactionRecord reader, Floor floor, Predicate<WriteItem> isContrary) {
        boolean isExplained = streamItems().anyMatch(item -> isAtOrAbove(item, floor) && isContrary.test(item));
        return createCheck(
                isExplained, writers, "the condition of %s on %s holds in every state since %s", reader, floor);
    }

    void addUpdate(TransactionRecord writer, @Nullable Version base, WriteItem result) {
        if (base != null && !result.version().isNewerThan(base)) {
            throw createViolation("%s replaced %s of %s with the older %s", writer, base, key, result.version());
        }
        updates.add(new Update(writer, base, result.version()));
        addItem(result);
    }

    /** Checks that no result has overwritten a version that its transaction did not read. An import is older by intent. */
    void checkUpdates() {
        var effective = new TreeMap<>(repliedItems);
        for (WriteRecord write : ledger.getWrites(key)) {
            if (write.isLogged()
                    && !write.isImported
                    && (write.isResult() || write.wasRead || write.wasAcknowledged())) {
                effective.put(write.getVersion(), toItem(write));
            }
        }
        for (Update update : updates) {
            Map.Entry<Version, WriteItem> previous = effective.lowerEntry(update.result);
            if (previous != null && !mayFollow(update, previous.getKey())) {
                throw createViolation(
                        "%s wrote %s at %s from base=%s, and has overwritten %s",
                        update.writer, key, update.result, String.valueOf(update.base), previous.getKey());
            }
        }
    }

    boolean isDead(WriteItem item) {
        return item.value() == null || (item.expiry() != Versioned.NO_EXPIRY && isTimeReached.test(item.expiry()));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    static Violation createViolation(String format, Object... values) {
        return new Violation(Violation.Kind.NOT_LINEARIZABLE, format.formatted(values));
    }

    private boolean mayFollow(Update update, Version previous) {
        if (update.base != null) {
            return !previous.isNewerThan(update.base);
        }
        return streamItems()
                        .anyMatch(item -> !previous.isNewerThan(item.version())
                                && update.result.isNewerThan(item.version())
                                && isDead(item))
                || deleters.stream().anyMatch(TransactionRecord::hasUnknownOutcome);
    }

    /** A transaction whose outcome is unknown now may have written the state in the same decision. */
    private Runnable createCheck(
            boolean isExplained,
            List<TransactionRecord> candidates,
            String format,
            TransactionRecord reader,
            Floor floor) {
        List<TransactionRecord> concurrent =
                candidates.stream().filter(TransactionRecord::hasUnknownOutcome).toList();
        return () -> {
            if (!isExplained && concurrent.stream().allMatch(other -> other.outcome == WriteRecord.Outcome.REJECTED)) {
                throw createViolation(format, reader, key, floor);
            }
        };
    }

    private void addItem(WriteItem item) {
        repliedItems.put(item.version(), item);
        transactionFloor = transactionFloor.uniteWith(new Floor(item.version(), item.value() == null));
    }

    private Stream<WriteItem> streamItems() {
        return Stream.concat(
                repliedItems.values().stream(),
                ledger.getWrites(key).stream().filter(WriteRecord::isLogged).map(KeyHistory::toItem));
    }

    private static boolean isAtOrAbove(WriteItem item, Floor floor) {
        return !floor.version.isNewerThan(item.version());
    }

    private static WriteItem toItem(WriteRecord write) {
        return new WriteItem(write.getKey(), write.getVersion(), write.getValue(), write.expiry);
    }
}
