package io.causalkv.protocol.transaction;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.HoldTable;
import io.causalkv.protocol.state.Replica;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the versions of transactions' writes so that each directly follows its base, the version that the leader read. */
final class ResultVersions {
    static final Version NO_MINIMUM = new Version(0, 0);

    private ResultVersions() {}

    /**
     * V1: a result differs from its base only in the revision, so every plain write that the leader has not seen either wins over both
     * or loses to both. V2: no such write has a timestamp up to the common settled position, while a tombstone that only some
     * replicas have purged does. A result is therefore raised to that position.
     *
     * @param base null if the key has no version and no mask
     */
    static Version createVersion(Replica replica, @Nullable Version base, long revision) {
        long floor = replica.getCommonSettledPosition();
        Version version = base == null || base.timestamp() < floor
                ? new Version(floor, 0, revision)
                : new Version(base.timestamp(), base.id(), revision);
        checkInvariant(base == null || !base.isNewerThan(version), "a result is below its base");
        return version;
    }

    /** V5: returns the lowest version above all plain writes up to {@code floorMicros}, which the session has left indeterminate. */
    static Version createFloorVersion(long floorMicros) {
        return floorMicros > 0 ? new Version(floorMicros, Guard.RAISED_ID) : NO_MINIMUM;
    }

    /**
     * V6: returns the version that all of one transaction's {@code writes} need, so that no batch wins at only some of them. A header and its
     * timer can have the present time, and raising the others to it would make every concurrent write conflict.
     */
    static Version findCommonVersion(List<WriteItem> writes) {
        return writes.stream()
                .filter(write -> !PartitionHeader.isHeaderKey(write.key()) && !PartitionHeader.isTimerKey(write.key()))
                .map(write ->
                        new Version(write.version().timestamp(), write.version().id()))
                .max(Comparator.naturalOrder())
                .orElse(NO_MINIMUM);
    }

    static boolean hasLowerVersion(List<WriteItem> writes, Version minVersion) {
        return writes.stream().anyMatch(write -> minVersion.isNewerThan(write.version()));
    }

    /** The decision's {@link Guard} keeps the writes between {@code version} and {@code minVersion} from being acknowledged. */
    static Version raiseVersion(Version version, Version minVersion) {
        return minVersion.isNewerThan(version)
                ? new Version(minVersion.timestamp(), minVersion.id(), version.revision())
                : version;
    }

    /** V4: refuses an {@code item} that an import could still overwrite. A higher version would overwrite unseen plain writes. */
    static @Nullable Refusal checkImports(HoldTable holds, WriteItem item) {
        for (PurgeHold hold : holds.getActiveHolds()) {
            if (item.version().timestamp() <= hold.maxTimestamp() && mayWriteKey(hold, item.key())) {
                return Refusal.of(
                        ErrorCode.VERSION_EXPIRED,
                        "import " + hold.name()
                                + " could overwrite the transaction's result. Retry once it has ended, or has run"
                                + " for about a minute with all replicas up");
            }
        }
        return null;
    }

    /** Each part of an import adds the keyspaces of its items with a sort key to the hold before its digest. */
    private static boolean mayWriteKey(PurgeHold hold, Key key) {
        if (hold.isIngestion()) {
            return hold.ingestsKeyspace(key);
        }
        return key.getSortKey().length == 0
                || hold.includesKeyspace(key)
                || hold.finishedParts().cardinality() + hold.digestsByPart().size() < hold.partCount();
    }
}
