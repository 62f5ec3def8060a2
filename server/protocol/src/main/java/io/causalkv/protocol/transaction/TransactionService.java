package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.consensus.ConsensusService;
import io.causalkv.protocol.consensus.Leadership;
import io.causalkv.protocol.consensus.TransactionHandler;
import io.causalkv.protocol.message.VoteRequest;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.read.ReadAdmission;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.write.WriteService;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admits the transactions that this node leads to the {@link PartitionQueue} of their partition, and schedules the queues. */
public final class TransactionService implements TransactionHandler {
    /** For how many failure timeouts a request waits for an election, the frontier, its rows and earlier requests. */
    private static final int WAIT_TIMEOUT_COUNT = 2;

    /** More could not all run before their deadline. */
    private static final int MAX_PARTITION_REQUESTS = 4 * Decision.MAX_ITEMS;

    private static final long RETRY_INTERVAL_MICROS = 1_000;
    private static final byte[] LOWEST_SORT_KEY = {};

    private final TransactionEnvironment environment;
    private final LocalNode node;
    private final ConsensusService consensus;
    private final DecisionPublisher publisher;
    private final Map<Key, PartitionQueue> queuesByFirstKey = new LinkedHashMap<>();
    /** The queues that start a cycle with the next log batch. */
    private final SequencedSet<PartitionQueue> readyQueues = new LinkedHashSet<>();
    /** The queues that await a change of the replica, the frontier or the leadership. */
    private final Set<PartitionQueue> blockedQueues = new LinkedHashSet<>();

    private long nextRetryMicros = Long.MIN_VALUE;

    private final PartitionQueue.Listener queueListener = new PartitionQueue.Listener() {
        @Override
        public void handleQueueReady(PartitionQueue queue) {
            readyQueues.add(queue);
            node.commits().requestFlush();
        }

        @Override
        public void handleQueueClosed(PartitionQueue queue) {
            queuesByFirstKey.remove(queue.getFirstKey(), queue);
        }
    };

    public TransactionService(
            LocalNode node,
            ConsensusService consensus,
            ReadAdmission readAdmission,
            WriteService writes,
            ContextCompactor compactor) {
        environment = new TransactionEnvironment(
                node,
                consensus,
                readAdmission,
                writes,
                compactor,
                new AtomicLong(),
                new AtomicLong(),
                new EnumMap<>(TransactionCounter.class));
        this.node = node;
        this.consensus = consensus;
        publisher = new DecisionPublisher(environment);
        node.state().getMemoryBudget().registerBuffer(environment.heapBytes()::get);
    }

    /** Runs a request that a {@link TransactionRouter} has assigned to this node. */
    public void handleTransaction(Request.Transact request, Consumer<Reply> onReply) {
        Replica replica = Objects.requireNonNull(
                node.state().findReplicaByLocator(request.key().getLocator()));
        Key firstKey = request.key().withSortKey(LOWEST_SORT_KEY);
        Refusal refusal = checkAdmission(replica, queuesByFirstKey.get(firstKey));
        if (refusal != null) {
            environment.incrementCounter(TransactionCounter.REFUSED);
            onReply.accept(refusal.toReply(request));
            return;
        }
        queuesByFirstKey
                .computeIfAbsent(
                        firstKey, _ -> new PartitionQueue(environment, publisher, queueListener, replica, firstKey))
                .addTransaction(new PendingTransaction(
                        request, onReply, node.getMonotonicMicros() + WAIT_TIMEOUT_COUNT * node.getTimeoutMicros()));
    }

    /**
     * Call it just before the rounds of a log batch are staged. Each decision is then logged with the batch that follows its reads, so
     * no status reports higher watermarks without its read position (V3).
     */
    public void startCycles() {
        if (readyQueues.isEmpty()) {
            return;
        }
        int workCount = 0;
        for (int count = readyQueues.size(); count > 0 && workCount < Cycle.MAX_WORK_COUNT; count--) {
            PartitionQueue queue = readyQueues.removeFirst();
            if (queue.needsCycle()) {
                workCount += startCycle(queue);
            }
            if (queue.needsCycle()) {
                blockedQueues.add(queue);
            }
        }
        if (!readyQueues.isEmpty()) {
            node.commits().runAfterCommit(node.commits()::requestFlush);
        }
    }

    public void handleTick() {
        publisher.retryPublications();
        for (PartitionQueue queue : List.copyOf(queuesByFirstKey.values())) {
            Refusal refusal = checkLeader(queue.getReplica());
            if (refusal != null) {
                queue.refuseWaitingRequests(refusal);
            } else {
                queue.refuseOverdueRequests(() -> explainDelay(queue.getReplica()));
            }
        }
        retryBlockedQueues();
    }

    public void retryBlockedQueues() {
        if (!blockedQueues.isEmpty() && node.getMonotonicMicros() >= nextRetryMicros) {
            nextRetryMicros = node.getMonotonicMicros() + RETRY_INTERVAL_MICROS;
            blockedQueues.forEach(queueListener::handleQueueReady);
            blockedQueues.clear();
        }
    }

    public int getRequestCount() {
        return queuesByFirstKey.values().stream()
                .mapToInt(PartitionQueue::getRequestCount)
                .sum();
    }

    public long getCount(TransactionCounter counter) {
        return environment.counts().getOrDefault(counter, 0L);
    }

    @Override
    public boolean canCoordinateWrites(Replica replica) {
        return environment.writes().canCoordinateWrites(replica);
    }

    @Override
    public void publishDecision(Leadership leadership, Decision decision) {
        publisher.publishDecision(
                leadership,
                decision,
                dot -> publisher.runAfterLoggedCommit(
                        leadership, dot, () -> leadership.markPublished(decision, dot.position())));
    }

    @Override
    public void handleLeadershipStarted(Leadership leadership) {
        nextRetryMicros = Long.MIN_VALUE;
        retryBlockedQueues();
    }

    @Override
    public void handleLeaderChange(Replica replica) {
        Refusal refusal = Objects.requireNonNullElseGet(checkLeader(replica), this::createLeaderChangeRefusal);
        for (PartitionQueue queue : List.copyOf(queuesByFirstKey.values())) {
            if (queue.getReplica().equals(replica)) {
                queue.abandonRequests(refusal);
            }
        }
    }

    @Override
    public WriteReport reportWrites(Replica replica, VoteRequest request) {
        return UnseenWrites.createReport(environment, replica, request);
    }

    TransactionEnvironment getEnvironment() {
        return environment;
    }

    /** Returns the work that it has done; see {@link Cycle#MAX_WORK_COUNT}. */
    private int startCycle(PartitionQueue queue) {
        Replica replica = queue.getReplica();
        Leadership leadership = replica.isReplaced() ? null : consensus.acquireLeadership(replica);
        if (leadership != null) {
            return queue.startCycle(leadership);
        }
        Refusal refusal = checkLeader(replica);
        if (refusal != null) {
            queue.refuseWaitingRequests(refusal);
        }
        return 0;
    }

    private @Nullable Refusal checkAdmission(Replica replica, @Nullable PartitionQueue queue) {
        if (queue != null && queue.getReplica().isReplaced()) {
            return createLeaderChangeRefusal();
        }
        if (queue != null && queue.getRequestCount() >= MAX_PARTITION_REQUESTS) {
            return Cycle.FULL;
        }
        if (environment.heapBytes().get() > node.config().maxUnsettledBytes() / 4) {
            return Refusal.of(
                    ErrorCode.OVERLOADED,
                    "the transactions of node " + node.id() + " have used their share of its memory");
        }
        return checkLeader(replica);
    }

    /** Returns why no wait for the leadership of {@code replica} is likely to help, or null. */
    private @Nullable Refusal checkLeader(Replica replica) {
        if (replica.isReplaced()) {
            return createLeaderChangeRefusal();
        }
        Refusal refusal = environment.readAdmission().checkLoss(replica, null);
        refusal = refusal != null ? refusal : environment.writes().checkNewWrite(replica);
        return refusal != null ? refusal : consensus.checkQuorum(replica);
    }

    private Refusal explainDelay(Replica replica) {
        return !replica.isReplaced() && consensus.acquireLeadership(replica) != null
                ? Refusal.of(
                        ErrorCode.OVERLOADED,
                        "earlier transactions or the disk of node " + node.id() + " have delayed the transaction")
                : Refusal.of(
                        ErrorCode.NOT_ENOUGH_REPLICAS,
                        "node " + node.id() + " was not elected to lead shard "
                                + replica.getShard().id()
                                + ", which needs all its replicas but one to be up and recovered");
    }

    private Refusal createLeaderChangeRefusal() {
        return new Refusal(ErrorCode.RECOVERING, "node " + node.id() + " no longer leads the key's transactions", true);
    }
}
