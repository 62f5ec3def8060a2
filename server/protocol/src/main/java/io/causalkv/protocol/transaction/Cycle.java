package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.TransactionEvaluator;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.protocol.consensus.Leadership;
import io.causalkv.protocol.message.ReadSet;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.read.LatestRead;
import io.causalkv.protocol.read.PartitionLoader;
import io.causalkv.protocol.request.AcceptedLossMarker;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Transactions of one partition that are evaluated in sequence within one event, and share one round and at most one decision. */
final class Cycle {
    /** C10: the most dots that a decision may collect from different sessions. */
    static final int MAX_COMBINED_DOTS = 16;

    static final Refusal FULL =
            new Refusal(ErrorCode.OVERLOADED, "too many transactions are waiting for the key's partition", true);

    /** Bounds the time of the event, and the size of the read set. */
    private static final int MAX_READ_COUNT = 16_384;

    private static final int MAX_READ_KEYS = Limits.MAX_TRANSACTION_ELEMENTS;

    /**
     * An evaluated transaction.
     *
     * @param context covers the session's past and all that it read from the replica
     * @param usesDecision whether it wrote, or read a write of this cycle, so that its reply awaits the publication
     */
    record Member(
            PendingTransaction pending,
            TransactionOutcome outcome,
            Context context,
            boolean hasWrites,
            boolean usesDecision) {}

    private final TransactionEnvironment environment;
    private final LocalNode node;
    private final Replica replica;
    private final PartitionLoader loader;

    /** See {@link AcceptedLossMarker#findPartitionLossMicros}. */
    private final long lossMicros;

    private final List<Member> members = new ArrayList<>();
    private final SortedMap<Key, WriteItem> writesByKey = new TreeMap<>();
    private final SortedSet<Key> readKeys = new TreeSet<>();
    private final Map<Key, Version> baseVersions = new HashMap<>();
    private boolean readsWholePartition;
    private Context dependencies = Context.EMPTY;
    private long writeBytes;
    private int readCount;
    private boolean isFull;

    Cycle(TransactionEnvironment environment, Replica replica, PartitionLoader loader, Key firstKey) {
        this.environment = environment;
        node = environment.node();
        this.replica = replica;
        this.loader = loader;
        lossMicros = AcceptedLossMarker.findPartitionLossMicros(node.state(), firstKey);
    }

    List<Member> getMembers() {
        return members;
    }

    boolean isFull() {
        return isFull || readCount >= MAX_READ_COUNT || readKeys.size() >= MAX_READ_KEYS;
    }

    /**
     * Evaluates {@code pending} after the earlier members. Returns why it cannot join this cycle, or null if it has.
     *
     * @throws InvalidInputException if the transaction exceeds a limit
     */
    @Nullable
    Refusal tryAdd(PendingTransaction pending) {
        if (lossMicros != 0 && pending.getRequest().sessionStartMicros() <= lossMicros) {
            return Refusal.of(
                    ErrorCode.DATA_LOST,
                    "the session started before an operator accepted a loss that may include a write of the partition of key "
                            + pending.getRequest().key() + ". Start a new session");
        }
        Context session =
                environment.compactor().compactDependencies(pending.getRequest().context());
        var read = new LatestRead(node, environment.compactor(), replica, loader, pending.getScope());
        SortedMap<Key, Versioned> states = read.getStatesByKey();
        readCount += Math.max(states.size(), pending.getScope().keys().size());
        Context context = session.uniteWith(read.getInherited());
        long revisionFloor = context.getMaxPosition();
        for (Map.Entry<Key, Versioned> state : states.entrySet()) {
            baseVersions.put(state.getKey(), state.getValue().version());
            revisionFloor = Math.max(revisionFloor, state.getValue().version().getWriteTime());
        }
        Refusal refusal = read.checkContext(environment.readAdmission(), session);
        refusal = refusal != null ? refusal : Refusal.checkClockLead(node, revisionFloor);
        if (refusal != null) {
            return refusal;
        }

        boolean readsOwnCycle = overlayWrites(pending.getScope(), states);
        long nowMicros = Math.max(node.clock().getTimeMicros(), context.getTimestamp());
        long revision = node.clock().assignPosition(revisionFloor);
        TransactionEvaluator.Evaluation evaluation = TransactionEvaluator.evaluateTransaction(
                pending.getRequest().transaction(),
                states,
                nowMicros,
                key -> ResultVersions.createVersion(replica, states.get(key), revision));
        boolean hasWrites = !evaluation.writes().isEmpty();
        refusal = hasWrites ? tryAddWrites(evaluation.writes(), session, read.getInherited()) : null;
        if (refusal == null) {
            readKeys.addAll(pending.getScope().keys());
            readsWholePartition |= pending.getScope().isWholePartition();
            members.add(new Member(pending, evaluation.outcome(), context, hasWrites, hasWrites || readsOwnCycle));
        }
        return refusal;
    }

    /** Returns null if no member writes. */
    @Nullable
    Decision createDecision(Leadership leadership) {
        return writesByKey.isEmpty()
                ? null
                : leadership.createDecision(replica.getMinComplete(), List.copyOf(writesByKey.values()), dependencies);
    }

    ReadSet createReadSet() {
        List<Key> keys = readsWholePartition ? List.of(readKeys.first()) : List.copyOf(readKeys);
        return new ReadSet(new ReadScope(keys, readsWholePartition), replica.listWatermarks());
    }

    UnseenWrites findUnseenWrites(List<WriteReport> reports) {
        return UnseenWrites.collectReports(reports, baseVersions);
    }

    /** Replaces the {@code states} that earlier members have written, and returns whether there were any. */
    private boolean overlayWrites(ReadScope scope, SortedMap<Key, Versioned> states) {
        boolean hasReplaced = false;
        for (Key key : scope.isWholePartition() ? writesByKey.keySet() : scope.keys()) {
            WriteItem written = writesByKey.get(key);
            if (written != null) {
                states.put(key, written);
                hasReplaced = true;
            }
        }
        return hasReplaced;
    }

    private @Nullable Refusal tryAddWrites(List<WriteItem> items, Context session, Context inherited) {
        int itemCount = writesByKey.size();
        long byteCount = writeBytes;
        for (WriteItem item : items) {
            Refusal refusal = ResultVersions.checkImports(node.state().getHolds(), item);
            if (refusal != null) {
                return refusal;
            }
            WriteItem replaced = writesByKey.get(item.key());
            itemCount += replaced == null ? 1 : 0;
            byteCount += item.getByteCount() - (replaced == null ? 0 : replaced.getByteCount());
        }
        if (!Limits.fitsBatch(itemCount, Decision.MAX_ITEMS, byteCount)) {
            isFull = true;
            return FULL;
        }
        Context own = removeReplacedDots(session, items);
        Context others = removeReplacedDots(dependencies.uniteWith(inherited), items);
        Context united = others.uniteWith(own);
        Refusal refusal = checkDependencies(united, Math.max(own.getDotCount(), others.getDotCount()));
        if (refusal == null) {
            items.forEach(item -> writesByKey.put(item.key(), item));
            writeBytes = byteCount;
            dependencies = united;
        }
        return refusal;
    }

    /**
     * C10: every later transaction of the partition inherits a decision's dependencies. A session's dots therefore join those of others
     * only up to a small number, and its limits only if the frontier's caps allow them. Both pass as the frontier advances.
     *
     * @param operandDotCount the dots of the session or those of the others, whichever are more
     */
    private @Nullable Refusal checkDependencies(Context united, int operandDotCount) {
        int dotCount = united.getDotCount();
        if (dotCount > Math.max(MAX_COMBINED_DOTS, operandDotCount) || dotCount >= Limits.MAX_WRITE_DOTS) {
            return new Refusal(
                    ErrorCode.TOO_MANY_DEPENDENCIES,
                    "the transaction has " + dotCount + " dependencies that are not yet replicated everywhere",
                    true);
        }
        Cap cap = environment.writes().findExceededCap(united);
        return cap == null
                ? null
                : new Refusal(
                        ErrorCode.CONTEXT_EXCEEDS_CAP,
                        "the transaction depends on writes of unreachable nodes " + cap.origins(),
                        true);
    }

    /** A reader of {@code items} cannot miss an older write of their keys, and {@code context} includes that write's own past. */
    private static Context removeReplacedDots(Context context, List<WriteItem> items) {
        return context.removeDotsIf(
                dot -> dot.hasDigest() && items.stream().anyMatch(item -> dot.namesKey(item.key())));
    }
}
