package io.causalkv.protocol.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.transaction.PartitionRows;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.WriteConflicts;
import io.causalkv.protocol.state.Replica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the bases of a cycle's results, from which the {@link Guard} of its decision follows. */
final class GuardBuilder {
    private final LocalNode node;
    private final Replica replica;
    private final Map<Key, Version> basesByKey = new HashMap<>();
    /** Those to which results have been raised. The cycle's later results can inherit them, as from a partition tombstone. */
    private final Set<Long> raisedTimestamps = new HashSet<>();

    private boolean hasMixedVersions;

    GuardBuilder(LocalNode node, Replica replica) {
        this.node = node;
        this.replica = replica;
    }

    void addRaisedVersion(Version version) {
        raisedTimestamps.add(version.timestamp());
    }

    /** Adds the {@code writes} of {@code request}. {@code rows} are those before the cycle, read at {@code timeMicros}. No plain write has the key of a receipt or a timer. */
    void addWrites(Request.Transact request, List<WriteItem> writes, PartitionRows rows, long timeMicros) {
        Receipt receipt = request.transaction().receipt();
        List<WriteItem> guarded = writes.stream()
                .filter(write -> !PartitionHeader.isTimerKey(write.key())
                        && !RetainedReceipts.isRetainedKey(write.key())
                        && (receipt == null || !receipt.key().equals(write.key())))
                .toList();
        hasMixedVersions |= ResultVersions.hasLowerVersion(guarded, ResultVersions.findCommonVersion(guarded));
        for (WriteItem write : guarded) {
            basesByKey.computeIfAbsent(
                    write.key(),
                    _ -> raisedTimestamps.contains(write.version().timestamp())
                            ? computeUnraisedVersion(write, rows, timeMicros)
                            : write.version());
        }
    }

    /** Returns whether a batch can lie between the results of one transaction; see {@link ResultVersions#findCommonVersion}. */
    boolean hasMixedVersions() {
        return hasMixedVersions;
    }

    /** Returns null if no write that can still commit conflicts with the cycle's {@code writes}. */
    @Nullable
    Guard createGuard(List<WriteItem> writes) {
        long seed = writes.getFirst().version().revision();
        List<Guard.Item> items = writes.stream()
                .filter(write -> basesByKey.containsKey(write.key()))
                .map(write -> Guard.Item.of(write, Objects.requireNonNull(basesByKey.get(write.key())), seed))
                .toList();
        Guard guard = Guard.createGuard(writes.getFirst().key(), seed, items);
        // C13: a member that has been down for longer can still commit the writes above the watermark of its stream.
        long horizon = Math.min(
                WriteConflicts.computeHorizon(node),
                replica.getMinComplete() - node.config().maxVersionAgeMicros());
        return guard != null && guard.computeMaxTimestamp() > horizon ? guard : null;
    }

    private Version computeUnraisedVersion(WriteItem write, PartitionRows rows, long timeMicros) {
        Key key = write.key();
        Versioned row = rows.statesByKey().get(key);
        Version base = row == null ? null : row.version();
        return ResultVersions.createVersion(
                replica,
                key.getSortKey().length == 0
                        ? base
                        : rows.computeMask(key, timeMicros).computeBase(base),
                write.version().revision());
    }
}
