package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.transaction.DigestValidity;
import io.causalkv.core.transaction.EvaluationClock;
import io.causalkv.core.transaction.PartitionRows;
import io.causalkv.core.transaction.TransactionEvaluator;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.consensus.Leadership;
import io.causalkv.protocol.consensus.VoterSelector;
import io.causalkv.protocol.message.ReadSet;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.model.VoterSet;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.WriteConflicts;
import io.causalkv.protocol.read.LatestRead;
import io.causalkv.protocol.read.PartitionLoader;
import io.causalkv.protocol.request.AcceptedLossMarker;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.request.RequestWeight;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import io.causalkv.protocol.write.RestoredHashes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Transactions of one partition that are evaluated in sequence within one event, and share one round and at most one decision. */
final class Cycle {
    /** C10: the most dots that a decision may collect from different sessions. */
    static final int MAX_COMBINED_DOTS = 16;

    static final Refusal FULL =
            new Refusal(ErrorCode.OVERLOADED, "too many transactions are waiting for the key's partition", true);

    /** The transaction must read more rows, and then needs a first round. */
    static final Refusal SCOPE_EXTENDED =
            new Refusal(ErrorCode.OVERLOADED, "the transaction searches its partition for a live field", true);

    /** The rows, keys and steps after which an event evaluates no further transaction. It bounds the time of the event. */
    static final int MAX_WORK_COUNT = 20_000;

    /** Bounds the size of the read set. */
    private static final int MAX_READ_KEYS = Limits.MAX_TRANSACTION_ELEMENTS;

    /** Bounds the replies that one event may have to encode, which the weights of their requests do not include. */
    private static final int MAX_REPLY_BYTES = Limits.MAX_TRANSACTION_BYTES;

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
    private final Leadership leadership;
    private final Replica replica;
    private final PartitionLoader loader;

    /** See {@link AcceptedLossMarker#findPartitionLossMicros}. */
    private final long lossMicros;

    private final boolean hasLevel6;
    private final boolean expectsAllVotes;
    private final GuardBuilder guards;
    private final List<Member> members = new ArrayList<>();
    private final SortedMap<Key, WriteItem> writesByKey = new TreeMap<>();
    private final SortedSet<Key> readKeys = new TreeSet<>();
    private final Map<Key, Version> baseVersions = new HashMap<>();
    private boolean readsWholePartition;
    private Context dependencies = Context.EMPTY;
    private long writeBytes;
    private int workCount;
    private boolean isFull;

    Cycle(TransactionEnvironment environment, Leadership leadership, PartitionLoader loader, Key firstKey) {
        this.environment = environment;
        node = environment.node();
        this.leadership = leadership;
        replica = leadership.getReplica();
        expectsAllVotes = leadership.getVoters().expectsAllVotes();
        this.loader = loader;
        lossMicros = AcceptedLossMarker.findPartitionLossMicros(node.state(), firstKey);
        hasLevel6 = FeatureLevels.hasLevel6(node.getMap());
        guards = new GuardBuilder(node, replica);
    }

    List<Member> getMembers() {
        return members;
    }

    boolean isFull() {
        return isFull || workCount >= MAX_WORK_COUNT || readKeys.size() >= MAX_READ_KEYS;
    }

    /** See {@link #MAX_WORK_COUNT}. It includes the transactions that have not joined. */
    int getWorkCount() {
        return workCount;
    }

    /** See {@link PartitionLoader#hasLoadedRows}. */
    boolean hasLoadedRows(PendingTransaction pending) {
        workCount += pending.getScope().keys().size();
        return !(pending.searchesFields() && loader.isSearching()) && loader.hasLoadedRows(pending.getScope());
    }

    /**
     * Evaluates {@code pending} after the earlier members. Returns why it cannot join this cycle, or null if it has.
     *
     * @throws InvalidInputException if the transaction exceeds a limit
     */
    @Nullable
    Refusal tryAdd(PendingTransaction pending) {
        Request.Transact request = pending.getRequest();
        if (lossMicros != 0 && request.sessionStartMicros() <= lossMicros) {
            return Refusal.of(
                    ErrorCode.DATA_LOST,
                    "the session started before an operator accepted a loss that may include a write of the partition of key "
                            + request.key() + ". Start a new session");
        }
        Refusal refusal = AttemptChecks.checkDeadline(request, node.clock().peekPosition(0));
        return refusal != null ? refusal : evaluateRequest(pending, false);
    }

    /** See {@link LatestRead} for {@code provesAbsence}. */
    private @Nullable Refusal evaluateRequest(PendingTransaction pending, boolean provesAbsence) {
        Request.Transact request = pending.getRequest();
        ReadScope scope = pending.getScope();
        boolean hasAllFields = scope.isWholePartition() || provesAbsence;
        workCount +=
                Math.max(0, request.transaction().countElements() - scope.keys().size());
        workCount += request.context().getDotCount() / MAX_COMBINED_DOTS;
        workCount += hasAllFields ? loader.countPartitionKeys() + writesByKey.size() : 0;
        Context session = environment.compactor().compactDependencies(request.context());
        var read = new LatestRead(node, environment.compactor(), replica, loader, scope, provesAbsence);
        SortedMap<Key, Versioned> states = read.getStatesByKey();
        Context context = session.uniteWith(read.getInherited());
        long frontierMicros = node.state().getFrontier().getTimestamp();
        long revisionFloor = Math.max(
                Math.max(context.getMaxPosition(), frontierMicros),
                Math.max(request.bounds().versionFloorMicros(), request.bounds().callStartMicros()));
        for (Map.Entry<Key, Versioned> state : states.entrySet()) {
            baseVersions.put(state.getKey(), state.getValue().version());
            revisionFloor = Math.max(revisionFloor, state.getValue().version().getWriteTime());
        }
        Refusal refusal = read.checkContext(environment.readAdmission(), session);
        refusal = refusal != null ? refusal : Refusal.checkClockLead(node, revisionFloor);
        refusal = refusal != null
                ? refusal
                : AttemptChecks.checkDeadline(request, node.clock().peekPosition(revisionFloor));
        if (refusal != null) {
            return refusal;
        }

        SortedMap<Key, Versioned> overlaid = overlayWrites(hasAllFields ? writesByKey.keySet() : scope.keys(), states);
        long revision = node.clock().assignPosition(revisionFloor);
        var clock = new EvaluationClock(
                frontierMicros, Math.max(pending.recordStartTime(revision), context.getTimestamp()), revision);
        var rows = new PartitionRows(overlaid == null ? states : overlaid, hasAllFields, hasLevel6);
        Function<Version, TransactionEvaluator.Evaluation> evaluator =
                minVersion -> TransactionEvaluator.evaluateTransaction(
                        request.transaction(),
                        rows,
                        clock,
                        new DigestValidity(replica.getMinComplete(), replica.getPurgeHorizon()),
                        base -> ResultVersions.raiseVersion(
                                ResultVersions.createVersion(replica, base, revision), minVersion));
        TransactionEvaluator.Evaluation evaluation = evaluator.apply(ResultVersions.NO_MINIMUM);
        if (clock.getAwaitedExpiry() != 0) {
            pending.setAwaitedExpiry(clock.getAwaitedExpiry());
            return new Refusal(
                    ErrorCode.REPLICA_BEHIND,
                    "the frontier of node " + node.id() + " has yet to reach an expiry that the transaction depends on",
                    true);
        }
        if (evaluation.needsOtherFields()) {
            return searchFields(pending, states);
        }
        List<WriteItem> unraisedWrites = evaluation.writes();
        Version minVersion = selectMinVersion(request, unraisedWrites);
        if (ResultVersions.hasLowerVersion(unraisedWrites, minVersion)) {
            guards.addRaisedVersion(minVersion);
            evaluation = evaluator.apply(minVersion);
        }
        List<WriteItem> writes = evaluation.writes();
        Context inherited = read.getInherited();
        if (clock.getPassedExpiry() > inherited.getTimestamp()) {
            inherited = environment.compactor().compactContext(inherited, clock.getPassedExpiry());
            context = session.uniteWith(inherited);
            refusal = read.checkContext(environment.readAdmission(), context);
        }
        TransactionOutcome outcome = evaluation.outcome();
        long replyBytes = Math.max(0, outcome.countBytes() - RequestWeight.UNIT_BYTES);
        boolean hasWrites = !writes.isEmpty();
        refusal = refusal != null || outcome.isReplayed()
                ? refusal
                : AttemptChecks.checkMissingReceipt(request, replica, overlaid == null ? states : overlaid);
        refusal = refusal != null ? refusal : checkReplyMemory(replyBytes);
        refusal = refusal != null ? refusal : checkImports(unraisedWrites);
        refusal = refusal != null ? refusal : RestoredHashes.checkItems(node, writes);
        refusal = refusal != null ? refusal : checkExtension(writes);
        refusal = refusal != null || !hasWrites ? refusal : tryAddWrites(writes, session, inherited);
        if (refusal == null) {
            environment.replyBytes().addAndGet(pending.replaceReplyBytes(replyBytes));
            pending.setProvesAbsence(provesAbsence);
            guards.addWrites(request, writes, new PartitionRows(states, hasAllFields, hasLevel6), frontierMicros);
            // A decision writes a retained receipt only together with the receipt's own key.
            scope.keys().stream()
                    .filter(key -> scope.keys().size() == 1 || !RetainedReceipts.isRetainedKey(key))
                    .forEach(readKeys::add);
            readsWholePartition |= hasAllFields;
            members.add(new Member(pending, outcome, context, hasWrites, hasWrites || overlaid != null));
        }
        return refusal;
    }

    /**
     * V6: a member that does not vote may have a batch that nobody has acknowledged, which its restart commits despite any guard. Results
     * keep different versions only under a guard that all members support.
     */
    private Version selectMinVersion(Request.Transact request, List<WriteItem> writes) {
        if (!hasLevel6) {
            return ResultVersions.NO_MINIMUM;
        }
        Version floor = ResultVersions.createFloorVersion(request.bounds().versionFloorMicros());
        Version common = ResultVersions.findCommonVersion(writes);
        return floor.isNewerThan(common)
                        || (expectsAllVotes && common.timestamp() > WriteConflicts.computeHorizon(node))
                ? floor
                : common;
    }

    /** No guard binds an import, so its versions must not lie between a base and a raised result either. */
    private @Nullable Refusal checkImports(List<WriteItem> unraisedWrites) {
        for (WriteItem write : unraisedWrites) {
            Refusal refusal = ResultVersions.checkImports(node.state().getHolds(), write);
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    private @Nullable Refusal checkExtension(List<WriteItem> writes) {
        return hasLevel6 && findExtendedExpiry(writes) != Versioned.NO_EXPIRY
                ? leadership.getVoters().checkExtension()
                : null;
    }

    private long findExtendedExpiry(List<WriteItem> writes) {
        return ExtendedExpiry.findEarliest(
                writes,
                key -> LatestRead.findState(replica, loader, key),
                node.state().getFrontier().getTimestamp());
    }

    /** See {@link ExtendedExpiry#findEarliest}. */
    long findExtendedExpiry() {
        return findExtendedExpiry(List.copyOf(writesByKey.values()));
    }

    /** Finds out whether the partition has a live field besides {@code states}, which are those of the transaction's scope. */
    private @Nullable Refusal searchFields(PendingTransaction pending, SortedMap<Key, Versioned> states) {
        Key key = pending.getRequest().key();
        if (!pending.searchesFields()) {
            pending.extendScope(loader, PartitionHeader.createTimerKey(key));
            return SCOPE_EXTENDED;
        }
        PartitionMask mask = new PartitionRows(states, false, hasLevel6)
                .computeMask(key, node.state().getFrontier().getTimestamp());
        Key candidate = loader.findFieldCandidate(pending.getScope(), mask);
        if (candidate != null) {
            pending.extendScope(loader, candidate);
        } else if (loader.isSearchComplete() && (pending.getUnseenWrites() == null || pending.provesAbsence())) {
            return evaluateRequest(pending, true);
        } else {
            pending.setUnseenWrites(null);
        }
        return SCOPE_EXTENDED;
    }

    private @Nullable Refusal checkReplyMemory(long replyBytes) {
        return replyBytes > 0 && environment.replyBytes().get() >= MAX_REPLY_BYTES
                ? new Refusal(
                        ErrorCode.OVERLOADED,
                        "the results of other transactions have used their share of the memory of node " + node.id(),
                        true)
                : null;
    }

    /** Returns null if no member writes. */
    @Nullable
    Decision createDecision(long extendedExpiry) {
        if (writesByKey.isEmpty()) {
            return null;
        }
        List<WriteItem> items = List.copyOf(writesByKey.values());
        VoterSelector voters = leadership.getVoters();
        Guard guard = hasLevel6 ? guards.createGuard(items) : null;
        VoterSet voterSet = guard != null && guards.hasMixedVersions()
                ? voters.selectAllMembers()
                : extendedExpiry == Versioned.NO_EXPIRY ? voters.selectQuorum() : voters.selectExtensionVoters();
        Decision decision = leadership.createDecision(replica.getMinComplete(), items, dependencies, voterSet);
        return hasLevel6 ? decision.withGuard(guard).withExtendedExpiry(extendedExpiry) : decision;
    }

    ReadSet createReadSet() {
        List<Key> keys = readsWholePartition ? List.of(readKeys.first()) : List.copyOf(readKeys);
        return new ReadSet(new ReadScope(keys, readsWholePartition), replica.listWatermarks());
    }

    UnseenWrites findUnseenWrites(List<WriteReport> reports) {
        return UnseenWrites.collectReports(reports, baseVersions);
    }

    /** Returns a copy of {@code states} with what earlier members have written to {@code keys}, or null if that is nothing. */
    private @Nullable SortedMap<Key, Versioned> overlayWrites(Collection<Key> keys, SortedMap<Key, Versioned> states) {
        SortedMap<Key, Versioned> overlaid = null;
        for (Key key : keys) {
            WriteItem written = writesByKey.get(key);
            if (written != null) {
                overlaid = overlaid == null ? new TreeMap<>(states) : overlaid;
                overlaid.put(key, written);
            }
        }
        return overlaid;
    }

    private @Nullable Refusal tryAddWrites(List<WriteItem> items, Context session, Context inherited) {
        int itemCount = writesByKey.size();
        long byteCount = writeBytes;
        for (WriteItem item : items) {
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

    /**
     * A reader of {@code items} cannot miss an older write of their keys, and {@code context} includes that write's own past. Only the
     * write itself shows its key, because a dot does not tell two partitions with one hash apart.
     */
    private Context removeReplacedDots(Context context, List<WriteItem> items) {
        return context.removeDotsIf(dot -> {
            OriginStream stream = dot.hasDigest() ? replica.findStream(dot.origin()) : null;
            UnsettledWrite write = stream == null ? null : stream.findWrite(dot.position());
            return write != null
                    && write.toDot().equals(dot)
                    && Collections.binarySearch(
                                    items, write.getEntry().items().getFirst(), Comparator.comparing(WriteItem::key))
                            >= 0;
        });
    }
}
