package io.causalkv.protocol;

import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.consensus.ConsensusService;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.MapExchange;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.read.FeedService;
import io.causalkv.protocol.read.GetService;
import io.causalkv.protocol.read.PartitionLister;
import io.causalkv.protocol.read.ReadAdmission;
import io.causalkv.protocol.read.ScanService;
import io.causalkv.protocol.recovery.CreationExchange;
import io.causalkv.protocol.recovery.DiskVerifier;
import io.causalkv.protocol.replication.Streams;
import io.causalkv.protocol.request.AcceptedLossMarker;
import io.causalkv.protocol.request.ContextStamper;
import io.causalkv.protocol.request.ContextValidator;
import io.causalkv.protocol.request.KeyValidator;
import io.causalkv.protocol.request.ParkedRequests;
import io.causalkv.protocol.retention.PurgeHolds;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.transaction.TransactionRouter;
import io.causalkv.protocol.transaction.TransactionService;
import io.causalkv.protocol.write.HashExpiryCheck;
import io.causalkv.protocol.write.ImportedHashes;
import io.causalkv.protocol.write.PartitionTombstones;
import io.causalkv.protocol.write.PendingImports;
import io.causalkv.protocol.write.WriteService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates the requests of clients, and passes each to its service. */
final class RequestDispatcher {
    private final LocalNode node;
    private final MapExchange maps;
    private final CreationExchange creations;
    private final FrontierTracker frontier;
    private final ContextCompactor compactor;
    private final ContextStamper stamper;
    private final ParkedRequests parked;
    private final ReadAdmission readAdmission;
    private final GetService gets;
    private final ScanService scans;
    private final PartitionLister lister;
    private final FeedService feeds;
    private final PartitionTombstones partitionTombstones;
    private final WriteService writes;
    private final PendingImports pendingImports;
    private final TransactionService transactions;
    private final TransactionRouter transactionRouter;
    private final HashExpiryCheck hashExpiryCheck;
    private boolean shuttingDown;

    RequestDispatcher(
            LocalNode node,
            MapExchange maps,
            FrontierTracker frontier,
            Streams streams,
            RecoveryCoordinator recovery,
            ContextCompactor compactor,
            PurgeHolds holds,
            PeerMonitor peers,
            ConsensusService consensus) {
        this.node = node;
        this.maps = maps;
        creations = recovery.getCreations();
        this.frontier = frontier;
        this.compactor = compactor;
        DiskVerifier verifier = recovery.getVerifier();
        stamper = new ContextStamper(node.state());
        parked = new ParkedRequests(node);
        readAdmission =
                new ReadAdmission(node, peers, frontier, verifier, recovery.getLosses(), recovery.getRepair(), parked);
        gets = new GetService(node, readAdmission, compactor);
        scans = new ScanService(node, readAdmission, compactor);
        lister = new PartitionLister(node, readAdmission, compactor);
        feeds = new FeedService(node, readAdmission, gets, compactor);
        partitionTombstones = new PartitionTombstones(node, holds, readAdmission, gets, peers);
        writes = new WriteService(
                node,
                frontier,
                verifier,
                streams,
                compactor,
                parked,
                holds,
                partitionTombstones,
                new ImportedHashes(node, this::serveRequest));
        pendingImports = new PendingImports(node, partitionTombstones::isQuorumUnreachable);
        transactions = new TransactionService(node, consensus, readAdmission, writes, compactor);
        transactionRouter = new TransactionRouter(transactions, peers, this::serveRequest);
        hashExpiryCheck = new HashExpiryCheck(node, parked, readAdmission, this::handleRequest, this::serveRequest);
        consensus.setHandler(transactions);
    }

    void handleRequest(Request request, Consumer<Reply> onReply) {
        if (request instanceof Request.Transact transact) {
            transactionRouter.handleRequest(transact, onReply);
        } else if (request instanceof Request.Write write) {
            hashExpiryCheck.handleWrite(write, onReply);
        } else {
            serveRequest(request, onReply);
        }
    }

    private void serveRequest(Request request, Consumer<Reply> onReply) {
        Reply refusal = KeyValidator.validateRequest(request);
        refusal = refusal != null ? refusal : ContextValidator.validateRequest(node, creations.getCreation(), request);
        if (refusal != null) {
            onReply.accept(refusal);
            return;
        }
        stamper.serveRequest(
                request,
                reply -> onReply.accept(AcceptedLossMarker.markReply(node.state(), request, reply)),
                this::dispatchRequest);
    }

    private void dispatchRequest(Request request, Consumer<Reply> onReply) {
        switch (request) {
            case Request.Get get -> gets.handleGet(get, onReply);
            case Request.Write write -> writes.handleWrite(write, onReply);
            case Request.Scan scan -> scans.handleScan(scan, onReply);
            case Request.ListPartitions listing -> lister.handleListing(listing, onReply);
            case Request.ReadChanges read -> feeds.handleRead(read, onReply);
            case Request.Transact transact -> transactions.handleTransaction(transact, onReply);
            case Request.Compact compact ->
                onReply.accept(new Reply.Done(request.id(), compactor.compactContext(compact.context(), 0)));
            case Request.Hello _, Request.Ping _ ->
                onReply.accept(new Reply.NodeState(
                        request.id(),
                        node.id(),
                        node.getMap().getClusterId(),
                        node.getMap().getEpoch(),
                        getTimeForClients(),
                        !shuttingDown && frontier.isReporting(),
                        frontier.getReportingNodes()));
            case Request.FetchMap fetch -> onReply.accept(maps.createMapReply(fetch));
            case Request.Admin _ -> throw new IllegalArgumentException("the host serves admin requests");
        }
    }

    @Nullable
    Context findCoveringFrontier(Context context, long minTimestamp) {
        Context covering = compactor.findCoveringFrontier(context, minTimestamp);
        return covering == null ? null : stamper.stampPast(covering, true);
    }

    PendingImports getPendingImports() {
        return pendingImports;
    }

    boolean isQuorumUnreachable() {
        return partitionTombstones.isQuorumUnreachable();
    }

    ReadAdmission getReadAdmission() {
        return readAdmission;
    }

    ContextStamper getStamper() {
        return stamper;
    }

    GetService getGetService() {
        return gets;
    }

    WriteService getWriteService() {
        return writes;
    }

    TransactionService getTransactionService() {
        return transactions;
    }

    TransactionRouter getTransactionRouter() {
        return transactionRouter;
    }

    void handleTick() {
        transactions.handleTick();
        transactionRouter.handleTick();
        scans.handleTick();
        parked.retryRequests();
    }

    void handleBatchApplied() {
        transactions.retryBlockedQueues();
        parked.retryRequests();
    }

    void removeIdleSnapshots() {
        scans.removeIdleSnapshots();
        feeds.maintainRings();
    }

    void beginShutdown() {
        shuttingDown = true;
        writes.beginShutdown();
    }

    /** Returns the number of transactions in progress, and of other requests that are parked or wait for the disk. */
    int countWaitingRequests() {
        return parked.getCount()
                + readAdmission.getDiskReadCount()
                + transactions.getRequestCount()
                + transactionRouter.getRequestCount();
    }

    /** Returns 0 while a new cluster has logged no position, because a restart could then go back behind its time. */
    private long getTimeForClients() {
        // The client takes this for a time after its request. A cached reading can precede a request of the node's own
        // engine by a whole pause, and that engine would then backdate its writes.
        node.host().clock().refreshMonotonicClock();
        boolean isLogged = node.state().getFrontier().getTimestamp() > 0
                || !node.state().getReplicas().stream().allMatch(Replica::isCollecting);
        return isLogged ? node.clock().getTimeMicros() : 0;
    }
}
