package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the results of a read are one snapshot that includes the session's causal past, and extends that past.
 */
public final class ReadChecker {
    private final WriteLedger ledger;
    private final LongPredicate isTimeReached;

    /** What a read reported about one key. */
    public sealed interface Observation {
        Key key();

        /** A value, or a tombstone or an expired version if {@code value} is null. */
        record Found(Key key, Version version, byte @Nullable [] value, long expiry) implements Observation {}

        /** The replica has no version of the key: it never had one, or its tombstone was purged. */
        record Absent(Key key) implements Observation {}

        /** A scan passed over the key, which is absent or has a tombstone. */
        record Skipped(Key key) implements Observation {}
    }

    /** {@code isTimeReached} tests whether any node has reached a cluster time. */
    public ReadChecker(WriteLedger ledger, LongPredicate isTimeReached) {
        this.isTimeReached = isTimeReached;
        this.ledger = ledger;
    }

    /** Checks the results of one get, multi-get or page of a scan. */
    public void checkSnapshot(CausalPast past, List<Observation> observations) {
        var returnedWrites = new ArrayList<WriteRecord>();
        var shownPuts = new ArrayList<WriteRecord>();
        for (Observation observation : observations) {
            if (observation instanceof Observation.Found(Key key, Version version, byte[] value, long expiry)) {
                WriteRecord write = ledger.getReadWrite(key, version, value);
                WriteLedger.checkExpiry(write, expiry);
                write.batch.forEach(item -> item.wasRead = true);
                past.addWrite(write);
                returnedWrites.add(write);
                if (value != null) {
                    shownPuts.add(write);
                } else if (!write.isDelete()) {
                    addExpiry(past, write);
                }
            }
        }
        // The delete that explains one missing key may depend on a put of another.
        boolean extended = true;
        while (extended) {
            extended = false;
            for (Observation observation : observations) {
                extended |= !(observation instanceof Observation.Found) && addImpliedDelete(past, observation);
            }
        }
        for (WriteRecord write : returnedWrites) {
            WriteRecord required = past.findNewest(write.keyIndex);
            if (required != write) {
                throw new Violation(
                        Violation.Kind.STALE_READ,
                        "the read returned %s, but its causal past includes %s".formatted(write, required));
            }
        }
        for (WriteRecord write : shownPuts) {
            if (past.isAbsent(write.keyIndex)) {
                throw new Violation(
                        Violation.Kind.STALE_READ,
                        "the read returned %s, which has expired in its causal past".formatted(write));
            }
        }
    }

    private void addExpiry(CausalPast past, WriteRecord write) {
        if (!isTimeReached.test(write.expiry)) {
            throw new Violation(
                    Violation.Kind.EARLY_EXPIRY, write + " has expired before any node reached expiry=" + write.expiry);
        }
        past.addAbsence(write.keyIndex, write.expiry);
    }

    /** Returns the write that {@code observation} names, or its kind if it names none. */
    public String describeObservation(Observation observation) {
        return observation instanceof Observation.Found(Key key, Version version, byte[] value, long expiry)
                ? ledger.getReadWrite(key, version, value)
                        + (value == null && expiry != Versioned.NO_EXPIRY ? " expired" : "")
                : observation.key() + " not found";
    }

    /** If the past includes a put of the missing key, the session must have read a newer delete, or seen an expiry. */
    private boolean addImpliedDelete(CausalPast past, Observation missing) {
        int keyIndex = ledger.getKeyIndex(missing.key());
        WriteRecord required = past.findNewest(keyIndex);
        if (past.isAbsent(keyIndex)) {
            return false;
        }
        List<WriteRecord> candidates = ledger.getWrites(missing.key()).stream()
                .filter(write -> write.isLogged() && (write == required || write.isNewerThan(required)))
                .filter(write ->
                        write.isDelete() || (write.expiry != Versioned.NO_EXPIRY && isTimeReached.test(write.expiry)))
                .filter(write -> !write.purgingNodeIds.isEmpty() || missing instanceof Observation.Skipped)
                .toList();
        if (candidates.isEmpty()) {
            throw new Violation(
                    Violation.Kind.STALE_READ,
                    "the read did not find %s, but its causal past includes %s".formatted(missing.key(), required));
        }
        past.addAnyOf(candidates);
        past.addAbsence(
                keyIndex,
                candidates.stream()
                        .mapToLong(write -> write.isDelete() ? 0 : write.expiry)
                        .min()
                        .orElseThrow());
        return true;
    }
}
