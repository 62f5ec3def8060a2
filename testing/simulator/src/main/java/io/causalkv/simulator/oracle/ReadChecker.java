package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the results of a read are one snapshot that includes the session's causal past, and extends that past.
 */
public final class ReadChecker {
    private final WriteLedger ledger;

    /** What a read reported about one key. */
    public sealed interface Observation {
        Key key();

        /** A value, or a tombstone if {@code value} is null. */
        record Found(Key key, Version version, byte @Nullable [] value) implements Observation {}

        /** The replica has no version of the key: it never had one, or its tombstone was purged. */
        record Absent(Key key) implements Observation {}

        /** A scan passed over the key, which is absent or has a tombstone. */
        record Skipped(Key key) implements Observation {}
    }

    public ReadChecker(WriteLedger ledger) {
        this.ledger = ledger;
    }

    /** Checks the results of one get, multi-get or page of a scan. */
    public void checkSnapshot(CausalPast past, List<Observation> observations) {
        var returnedWrites = new ArrayList<WriteRecord>();
        for (Observation observation : observations) {
            if (observation instanceof Observation.Found(Key key, Version version, byte[] value)) {
                WriteRecord write = ledger.getWrite(key, version, value);
                write.wasRead = true;
                past.addWrite(write);
                returnedWrites.add(write);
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
    }

    /** Returns the write that {@code observation} names, or its kind if it names none. */
    public String describeObservation(Observation observation) {
        return observation instanceof Observation.Found(Key key, Version version, byte[] value)
                ? ledger.getWrite(key, version, value).toString()
                : observation.key() + " not found";
    }

    /** If the past includes a put of the missing key, the session must have read a newer delete. */
    private boolean addImpliedDelete(CausalPast past, Observation missing) {
        WriteRecord required = past.findNewest(ledger.getKeyIndex(missing.key()));
        if (required == null || required.isDelete()) {
            return false;
        }
        List<WriteRecord> candidates = ledger.getWrites(missing.key()).stream()
                .filter(write -> write.isDelete() && write.isLogged() && write.isNewerThan(required))
                .filter(delete -> !delete.purgingNodeIds.isEmpty() || missing instanceof Observation.Skipped)
                .toList();
        if (candidates.isEmpty()) {
            throw new Violation(
                    Violation.Kind.STALE_READ,
                    "the read did not find %s, but its causal past includes %s".formatted(missing.key(), required));
        }
        past.addAnyOf(candidates);
        return true;
    }
}
