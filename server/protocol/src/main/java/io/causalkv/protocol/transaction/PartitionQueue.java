package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.consensus.Leadership;
import io.causalkv.protocol.message.ReadSet;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.read.PartitionLoader;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one partition at its leader. It has at most one unpublished decision. The requests that arrive meanwhile form the
 * next {@link Cycle}, so a hot key costs one round and one entry for each cycle.
 */
final class PartitionQueue {
    /** Receives the changes of a queue that its owner must act on. */
    interface Listener {
        /** {@link #startCycle} may succeed now. */
        void handleQueueReady(PartitionQueue queue);

        /** The queue has no work left, and takes no more. */
        void handleQueueClosed(PartitionQueue queue);
    }

    /** Bounds the time of an event whose refusals cost no reads. */
    private static final int MAX_REFUSAL_COUNT = 256;

    private final TransactionEnvironment environment;
    private final LocalNode node;
    private final DecisionPublisher publisher;
    private final Listener listener;
    private final Replica replica;
    private final Key firstKey;

    private final Set<PendingTransaction> unanswered = new LinkedHashSet<>();
    /** Those that have had no round. */
    private final Set<PendingTransaction> arrivals = new LinkedHashSet<>();
    /** Those whose first round has reported {@link UnseenWrites}. */
    private final Set<PendingTransaction> repeats = new LinkedHashSet<>();

    private PartitionLoader loader;
    private boolean hasUnpublishedDecision;
    private boolean isClosed;

    PartitionQueue(
            TransactionEnvironment environment,
            DecisionPublisher publisher,
            Listener listener,
            Replica replica,
            Key firstKey) {
        this.environment = environment;
        node = environment.node();
        this.publisher = publisher;
        this.listener = listener;
        this.replica = replica;
        this.firstKey = firstKey;
        loader = createLoader();
    }

    Replica getReplica() {
        return replica;
    }

    Key getFirstKey() {
        return firstKey;
    }

    int getRequestCount() {
        return unanswered.size();
    }

    /** Returns whether requests wait for a cycle, and no decision precedes it. */
    boolean needsCycle() {
        return !hasUnpublishedDecision && !(arrivals.isEmpty() && repeats.isEmpty());
    }

    void addTransaction(PendingTransaction pending) {
        unanswered.add(pending);
        arrivals.add(pending);
        environment.heapBytes().addAndGet(pending.getByteCount());
        pending.retainRows(loader);
        notifyListener();
    }

    /** Evaluates the waiting requests that can run now, and proposes their result. Returns {@link Cycle#getWorkCount}. */
    int startCycle(Leadership leadership) {
        if (loader.isObsolete()) {
            loader.close();
            loader = createLoader();
            unanswered.forEach(pending -> pending.retainRows(loader));
        }
        loader.startReads();
        // C4: a request that arrived after a round began must not rely on that round's reports.
        Cycle repeated = repeats.isEmpty() ? null : evaluateRequests(leadership, repeats);
        boolean isRepeat = repeated != null && !repeated.getMembers().isEmpty();
        Cycle cycle = repeated != null && isRepeat ? repeated : evaluateRequests(leadership, arrivals);
        int workCount = cycle.getWorkCount() + (repeated == null || isRepeat ? 0 : repeated.getWorkCount());
        if (cycle.getMembers().isEmpty()) {
            return workCount;
        }
        long extendedExpiry = cycle.findExtendedExpiry();
        Decision decision = cycle.createDecision(extendedExpiry);
        hasUnpublishedDecision = decision != null;
        addOpenDecisions(cycle, 1);
        // Plain writes that a second round would report are concurrent, and could delay it forever.
        ReadSet reads = isRepeat ? ReadSet.EMPTY : cycle.createReadSet();
        leadership.propose(
                decision, null, reads, reports -> handleChosen(leadership, cycle, decision, extendedExpiry, reports));
        notifyListener();
        return workCount;
    }

    /** Refuses the requests that have waited until their deadline, with {@code defaultCause} unless a cycle has left them out. */
    void refuseOverdueRequests(Supplier<Refusal> defaultCause) {
        for (PendingTransaction pending : Stream.concat(repeats.stream(), arrivals.stream())
                .filter(waiting -> waiting.getDeadlineMicros() <= node.getMonotonicMicros())
                .toList()) {
            refuseAfterReplacement(pending, Objects.requireNonNullElseGet(pending.getDelayCause(), defaultCause));
        }
    }

    void refuseWaitingRequests(Refusal refusal) {
        Stream.concat(repeats.stream(), arrivals.stream()).toList().forEach(pending -> refuseRequest(pending, refusal));
    }

    /** Fails all requests, and closes the queue. A later leader publishes its decision before it evaluates. */
    void abandonRequests(Refusal refusal) {
        hasUnpublishedDecision = false;
        List.copyOf(unanswered).forEach(pending -> refuseRequest(pending, refusal));
        closeIfIdle();
    }

    private Cycle evaluateRequests(Leadership leadership, Set<PendingTransaction> waiting) {
        var cycle = new Cycle(environment, leadership, loader, firstKey);
        var refusals = new LinkedHashMap<PendingTransaction, Refusal>();
        var extended = new ArrayList<PendingTransaction>();
        UnseenWrites checked = null;
        for (Iterator<PendingTransaction> iterator = waiting.iterator();
                iterator.hasNext() && !cycle.isFull() && refusals.size() < MAX_REFUSAL_COUNT; ) {
            PendingTransaction pending = iterator.next();
            UnseenWrites unseen = pending.getUnseenWrites();
            if (unseen != null && !unseen.equals(checked)) {
                unseen.removeResolved(replica, loader);
                checked = unseen;
            }
            try {
                if ((unseen != null && !unseen.isEmpty())
                        || pending.skipCycle(node.state().getFrontier())
                        || !cycle.hasLoadedRows(pending)) {
                    continue;
                }
                Refusal refusal = cycle.tryAdd(pending);
                // The rows that it adds are often in memory, and the next cycle may be two round trips away.
                while (Cycle.SCOPE_EXTENDED.equals(refusal)
                        && arrivals.contains(pending)
                        && cycle.hasLoadedRows(pending)
                        && !cycle.isFull()) {
                    refusal = cycle.tryAdd(pending);
                }
                if (Cycle.SCOPE_EXTENDED.equals(refusal)) {
                    extended.add(pending);
                    continue;
                }
                pending.setDelayCause(refusal, node.state().getFrontier());
                if (refusal == null) {
                    iterator.remove();
                } else if (!refusal.canWait() && refusal.code() != ErrorCode.REPLICA_BEHIND) {
                    // Unlike a get, a transaction has no other replica to try, so it waits for one that is behind.
                    refusals.put(pending, refusal);
                }
            } catch (InvalidInputException e) {
                refusals.put(pending, Refusal.of(e.getCode(), String.valueOf(e.getMessage())));
            }
        }
        for (PendingTransaction pending : extended) {
            repeats.remove(pending);
            arrivals.add(pending);
        }
        refusals.forEach(this::refuseAfterReplacement);
        if (!extended.isEmpty() || !refusals.isEmpty()) {
            notifyListener();
        }
        return cycle;
    }

    private void handleChosen(
            Leadership leadership,
            Cycle cycle,
            @Nullable Decision decision,
            long extendedExpiry,
            List<WriteReport> reports) {
        UnseenWrites unseen = cycle.findUnseenWrites(reports);
        boolean isLate = node.clock().peekPosition(0) >= extendedExpiry;
        if (isLate || !unseen.isEmpty() || (decision != null && !leadership.isValidated(decision))) {
            if (decision != null) {
                // Until this round ends, the next leader may still publish the decision.
                leadership.propose(null, decision, ReadSet.EMPTY, _ -> handleReplaced(cycle));
                hasUnpublishedDecision = false;
            }
            repeatRequests(cycle, unseen);
            return;
        }
        for (Cycle.Member member : cycle.getMembers()) {
            if (!member.usesDecision()) {
                sendOutcome(member, Context.EMPTY);
            }
        }
        if (decision != null) {
            publisher.publishDecision(leadership, decision, dot -> handleCommit(leadership, cycle, decision, dot));
        }
    }

    private void handleReplaced(Cycle cycle) {
        addOpenDecisions(cycle, -1);
        for (Cycle.Member member : cycle.getMembers()) {
            Refusal refusal = member.pending().getDeferredRefusal();
            if (refusal != null) {
                refuseAfterReplacement(member.pending(), refusal);
            }
        }
    }

    private void repeatRequests(Cycle cycle, UnseenWrites unseen) {
        var cause = Refusal.of(
                ErrorCode.REPLICA_BEHIND,
                "node " + node.id() + " awaits the decision of a plain write to the transaction's keys");
        for (Cycle.Member member : cycle.getMembers()) {
            environment.incrementCounter(TransactionCounter.REEVALUATED);
            member.pending().setUnseenWrites(unseen);
            environment.replyBytes().addAndGet(member.pending().replaceReplyBytes(0));
            member.pending().setDelayCause(cause, node.state().getFrontier());
            repeats.add(member.pending());
        }
        notifyListener();
    }

    private void handleCommit(Leadership leadership, Cycle cycle, Decision decision, Dot dot) {
        leadership.markPublished(decision, dot.position());
        Context published = decision.dependencies().addDot(dot);
        for (Cycle.Member member : cycle.getMembers()) {
            if (member.usesDecision()) {
                sendOutcome(member, published);
            }
        }
        publisher.runAfterLoggedCommit(leadership, dot, () -> {
            hasUnpublishedDecision = false;
            closeIfIdle();
            notifyListener();
        });
    }

    private void sendOutcome(Cycle.Member member, Context published) {
        TransactionOutcome outcome = member.outcome();
        Context context =
                environment.compactor().compactContext(member.context().uniteWith(published), 0);
        TransactionCounter counter = outcome.isApplied() ? TransactionCounter.APPLIED : TransactionCounter.NOT_APPLIED;
        finishRequest(
                member.pending(),
                new Reply.Transacted(member.pending().getRequest().id(), context, outcome),
                outcome.isReplayed() ? TransactionCounter.REPLAYED : counter);
    }

    /**
     * Refuses a waiting request once the rounds that replace its decisions have ended, so that its client may repeat it. If they time out,
     * the leadership ends, and {@link #abandonRequests} answers it.
     */
    private void refuseAfterReplacement(PendingTransaction pending, Refusal refusal) {
        if (pending.mayTakeEffect()) {
            arrivals.remove(pending);
            repeats.remove(pending);
            pending.setDeferredRefusal(refusal);
        } else {
            refuseRequest(pending, refusal);
        }
    }

    private void refuseRequest(PendingTransaction pending, Refusal refusal) {
        if (pending.mayTakeEffect()) {
            finishRequest(
                    pending,
                    Refusal.of(ErrorCode.WRITE_ABORTED, refusal.message() + "; the transaction may still take effect")
                            .toReply(pending.getRequest()),
                    TransactionCounter.INDETERMINATE);
        } else {
            finishRequest(pending, refusal.toReply(pending.getRequest()), TransactionCounter.REFUSED);
        }
    }

    private void finishRequest(PendingTransaction pending, Reply reply, TransactionCounter counter) {
        if (unanswered.remove(pending)) {
            arrivals.remove(pending);
            repeats.remove(pending);
            pending.releaseRows(loader);
            environment.replyBytes().addAndGet(pending.replaceReplyBytes(0));
            environment.heapBytes().addAndGet(-pending.getByteCount());
            environment.incrementCounter(counter);
            closeIfIdle();
            pending.sendReply(reply);
        }
    }

    private void closeIfIdle() {
        if (!isClosed && unanswered.isEmpty() && !hasUnpublishedDecision) {
            isClosed = true;
            loader.close();
            listener.handleQueueClosed(this);
        }
    }

    private void notifyListener() {
        if (needsCycle()) {
            listener.handleQueueReady(this);
        }
    }

    private PartitionLoader createLoader() {
        return new PartitionLoader(
                node, environment.readAdmission(), replica, firstKey, environment.heapBytes(), this::notifyListener);
    }

    private static void addOpenDecisions(Cycle cycle, int count) {
        for (Cycle.Member member : cycle.getMembers()) {
            member.pending().addOpenDecisions(member.hasWrites() ? count : 0);
        }
    }
}
