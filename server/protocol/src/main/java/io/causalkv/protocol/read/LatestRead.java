package io.causalkv.protocol.read;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import io.causalkv.protocol.state.VersionList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's read: the newest committed version of each key, whether or not the {@link VersionSelector} would show it (C3). It is
 * valid only within the event that creates it.
 */
public final class LatestRead {
    private static final long PARTITION_MASK = Locator.toPartition(-1);

    private final LocalNode node;
    private final Replica replica;
    private final ReadScope scope;
    private final SortedMap<Key, Versioned> statesByKey = new TreeMap<>();
    private final Set<Dot> inheritedDots = new LinkedHashSet<>();
    private final Context inherited;
    private Context inheritedLimits = Context.EMPTY;
    private long settledPosition;

    /**
     * Reads {@code scope}, whose rows {@code loader} must have loaded.
     *
     * @param provesAbsence whether the reader relies on the partition having no live field outside {@code scope}, which the
     *     loader's search has shown. It then depends on their deletes
     * @throws InvalidInputException if the states exceed the limits of a transaction
     */
    public LatestRead(
            LocalNode node,
            ContextCompactor compactor,
            Replica replica,
            PartitionLoader loader,
            ReadScope scope,
            boolean provesAbsence) {
        this.node = node;
        this.replica = replica;
        this.scope = provesAbsence ? new ReadScope(scope.keys(), true) : scope;
        // An absent key may have been deleted by any purged tombstone.
        settledPosition = Math.max(replica.getPurgeHorizon(), loader.getMaxSkippedPosition());
        long byteCount = 0;
        for (Key key : scope.isWholePartition() ? listAllKeys(loader) : scope.keys()) {
            Versioned state = observeKey(key, loader.findRow(key));
            if (state != null) {
                statesByKey.put(key, state);
                byteCount += Limits.computeBatchItemBytes(key, state.value());
                Limits.checkTransactionReadSize(statesByKey.size(), byteCount);
            }
        }
        if (provesAbsence) {
            settledPosition =
                    Math.max(settledPosition, node.state().getFrontier().getTimestamp());
            for (Key key : listUnsettledKeys(replica, scope.keys().getFirst())) {
                if (!scope.containsKey(key)) {
                    observeKey(key, null);
                }
            }
        }
        inherited =
                compactor.compactContext(inheritedLimits.addDots(inheritedDots.toArray(Dot[]::new)), settledPosition);
    }

    /** Returns whether {@code replica} has {@code version} of {@code key}, or a newer one, as a committed write or a loaded row. */
    public static boolean hasVersion(Replica replica, PartitionLoader loader, Key key, Version version) {
        Versioned state = findState(replica, loader, key);
        return state != null && !version.isNewerThan(state.version());
    }

    /** Returns the newest committed state of {@code key}, whose row {@code loader} must have loaded, or null. */
    public static @Nullable Versioned findState(Replica replica, PartitionLoader loader, Key key) {
        UnsettledWrite write = findNewestWrite(replica, key);
        Row row = loader.findRow(key);
        return write != null && write.getEntry().supersedes(row) ? write.getEntry() : row;
    }

    /** Returns the states, including deleted and expired ones. */
    public SortedMap<Key, Versioned> getStatesByKey() {
        return statesByKey;
    }

    /** Returns the causal past of the states. */
    public Context getInherited() {
        return inherited;
    }

    /** Returns a refusal if {@code sessionContext} or one of the states may depend on a newer version than was read, or null. */
    public @Nullable Refusal checkContext(ReadAdmission admission, Context sessionContext) {
        Key key = scope.keys().getFirst();
        Context context = sessionContext.uniteWith(inherited);
        // No other replica can answer, and the votes report the writes that a leader behind the frontier has missed
        // (C5).
        Refusal refusal = admission.checkReplica(replica, key, context, true);
        refusal = refusal != null ? refusal : admission.checkLoss(replica, null);
        if (refusal != null) {
            return refusal;
        }
        if (replica.getMissingRows().ranges().contains(key.getLocator())) {
            return ReadPrecondition.refuseMissingRows(node, replica);
        }
        MissingWrites missing =
                ReadPrecondition.findMissingWrites(node, replica, context, key.getLocator(), PARTITION_MASK, false);
        for (int index = 0; index < context.getDotCount(); index++) {
            if (namesUnreadWrite(context.getDot(index))) {
                missing = MissingWrites.addDot(missing, context.getDot(index), true);
            }
        }
        if (missing == null) {
            return null;
        }
        if (!scope.isWholePartition()) {
            missing.restrictToKeys(scope.keys(), statesByKey);
        }
        for (Map.Entry<Key, Versioned> state : statesByKey.entrySet()) {
            missing.removeSuperseded(state.getKey(), state.getValue().version());
        }
        return missing.toRefusal(node);
    }

    /** Returns the keys of the partition of {@code anyKey} that have an unsettled version. */
    static Iterable<Key> listUnsettledKeys(Replica replica, Key anyKey) {
        return () -> replica.getTable().getVersionsByKey(Locator.toPartition(anyKey.getLocator())).keySet().stream()
                .filter(anyKey::isInSamePartition)
                .iterator();
    }

    private Collection<Key> listAllKeys(PartitionLoader loader) {
        var keys = new ArrayList<>(loader.getKeys());
        for (Key key : listUnsettledKeys(replica, scope.keys().getFirst())) {
            if (loader.findRow(key) == null && findNewestWrite(replica, key) != null) {
                keys.add(key);
                Limits.checkTransactionReadSize(keys.size(), 0);
            }
        }
        return keys;
    }

    private @Nullable Versioned observeKey(Key key, @Nullable Row row) {
        UnsettledWrite write = findNewestWrite(replica, key);
        if (write != null && write.getEntry().supersedes(row)) {
            Context dependencies = node.state().addGapDots(write.getEntry().dependencies());
            inheritedLimits = inheritedLimits.uniteWith(dependencies.removeDots());
            inheritedDots.addAll(dependencies.getDots());
            inheritedDots.add(write.toDot());
            return write.getEntry();
        }
        if (row == null) {
            return null;
        }
        Row current = row.applyExpiry(node.state().getFrontier().getTimestamp());
        settledPosition = Math.max(settledPosition, current.position());
        inheritedDots.addAll(current.residualDots());
        return current;
    }

    /** Returns whether {@code dot} names a newer write of a key that was read, whose commit this replica has yet to learn. */
    private boolean namesUnreadWrite(Dot dot) {
        OriginStream stream =
                Locator.toPartition(dot.locator()) == getPartition() ? replica.findStream(dot.origin()) : null;
        UnsettledWrite write = stream == null ? null : stream.findWrite(dot.position());
        return write != null
                && !write.isCommitted()
                && write.getEntry().items().stream()
                        .anyMatch(
                                item -> scope.containsKey(item.key()) && item.supersedes(statesByKey.get(item.key())));
    }

    private long getPartition() {
        return Locator.toPartition(scope.keys().getFirst().getLocator());
    }

    static @Nullable UnsettledWrite findNewestWrite(Replica replica, Key key) {
        VersionList versions = replica.getTable().findVersions(key);
        for (int index = versions == null ? -1 : versions.size() - 1; versions != null && index >= 0; index--) {
            if (versions.hasKey(index, key)) {
                return versions.get(index);
            }
        }
        return null;
    }
}
