package io.causalkv.protocol;

import io.causalkv.core.map.Member;
import io.causalkv.protocol.backup.RestoreIngestion;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.merge.MergeService;
import io.causalkv.protocol.merge.SourceDescriber;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.TransferEnd;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.MapExchange;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.recovery.AcceptanceFence;
import io.causalkv.protocol.recovery.CreationExchange;
import io.causalkv.protocol.recovery.DiskVerifier;
import io.causalkv.protocol.recovery.GapCloser;
import io.causalkv.protocol.recovery.LossMonitor;
import io.causalkv.protocol.recovery.SalvageFinisher;
import io.causalkv.protocol.recovery.ShardCreator;
import io.causalkv.protocol.recovery.SnapshotDetector;
import io.causalkv.protocol.recovery.StreamRecovery;
import io.causalkv.protocol.recovery.StreamResumer;
import io.causalkv.protocol.replication.Streams;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.transfer.AntiEntropy;
import io.causalkv.protocol.transfer.CatchUp;
import io.causalkv.protocol.transfer.ChangedPartitions;
import io.causalkv.protocol.transfer.RangeRepair;
import io.causalkv.protocol.transfer.TransferSource;
import java.util.function.Consumer;

/** Drives the parts that verify a node's disk, reopen its streams, and copy rows between replicas. */
final class RecoveryCoordinator {
    private final LocalNode node;
    private final Streams streams;
    private final FrontierTracker frontier;
    private final DiskVerifier verifier;
    private final SnapshotDetector snapshots;
    private final StreamResumer resumer;
    private final GapCloser gapCloser;
    private final RangeRepair repair;
    private final SalvageFinisher salvageFinisher;
    private final CatchUp catchUp;
    private final ChangedPartitions changes;
    private final TransferSource transferSource;
    private final LossMonitor losses;
    private final CreationExchange creations;
    private final ShardCreator creator;
    private final StreamRecovery collector;
    private final AntiEntropy antiEntropy;
    private final MergeService merges;
    private final RestoreIngestion ingestion;

    RecoveryCoordinator(
            LocalNode node,
            MapExchange maps,
            PeerMonitor peers,
            Streams streams,
            FrontierTracker frontier,
            Consumer<PeerMessage> localDelivery) {
        this.node = node;
        this.streams = streams;
        this.frontier = frontier;
        verifier = new DiskVerifier(node, peers, frontier);
        snapshots = new SnapshotDetector(node, verifier);
        resumer = new StreamResumer(node, peers);
        gapCloser = new GapCloser(
                node,
                peers,
                frontier::isReporting,
                dots -> localDelivery.accept(new PeerMessage.ForwardDependencies(dots)));
        changes = new ChangedPartitions(node, peers);
        repair = new RangeRepair(node, peers, changes);
        salvageFinisher = new SalvageFinisher(node, maps, frontier);
        catchUp = new CatchUp(node, peers, streams, frontier, repair);

        transferSource = new TransferSource(node, peers, catchUp, changes);
        losses = new LossMonitor(node, peers);
        creations = new CreationExchange(node);
        creator = new ShardCreator(node, peers, creations);
        collector = new StreamRecovery(node, peers, losses, repair);
        antiEntropy = new AntiEntropy(node);
        merges = new MergeService(new SourceDescriber(node, peers, verifier, losses, repair, catchUp));
        ingestion = new RestoreIngestion(
                node, () -> verifier.isVerified() && node.clock().isEstablished());
        node.state().getRowWatchers().addListener(changes::handleMergedRow);
    }

    DiskVerifier getVerifier() {
        return verifier;
    }

    SnapshotDetector getSnapshots() {
        return snapshots;
    }

    LossMonitor getLosses() {
        return losses;
    }

    CreationExchange getCreations() {
        return creations;
    }

    ShardCreator getCreator() {
        return creator;
    }

    RangeRepair getRepair() {
        return repair;
    }

    MergeService getMergeService() {
        return merges;
    }

    RestoreIngestion getIngestion() {
        return ingestion;
    }

    CatchUp getCatchUp() {
        return catchUp;
    }

    /** Call it once the peers and streams know the replayed replicas. */
    void startVerification() {
        verifier.start();
        resumer.start();
    }

    void handleShardMessage(int senderId, PeerMessage.ShardMessage message) {
        Replica replica = node.state().findReplica(message.shardId(), message.rangeEpoch());
        Member sender = replica == null ? null : replica.getShard().findMember(senderId);
        if (replica == null || sender == null || !sender.isParticipant() || !verifier.isVerified()) {
            return;
        }
        switch (message) {
            case PeerMessage.Append append -> {
                if (gapCloser.acceptsAppend(replica, senderId)) {
                    streams.handleAppend(replica, append);
                }
            }
            case PeerMessage.Acknowledge acknowledge ->
                streams.handleAcknowledgment(replica, senderId, acknowledge.received());
            case PeerMessage.TransferRequest request -> {
                if (!request.initialized() || !snapshots.detectFork(replica, request.watermarks())) {
                    transferSource.handleRequest(replica, senderId, request);
                }
            }
            case PeerMessage.RangeRequest request ->
                transferSource.handleRequest(replica, senderId, request, repair.getPendingRanges(replica));
            case PeerMessage.DigestRequest request -> antiEntropy.handleRequest(replica, senderId, request);
            case PeerMessage.DigestReply reply -> antiEntropy.handleReply(replica, reply);
            case PeerMessage.RestoredRows page -> ingestion.handleRows(replica, senderId, page);
            case PeerMessage.RestoredRowsLogged acknowledgment -> ingestion.handleAcknowledgment(acknowledgment);
            case PeerMessage.TransferChunk chunk -> {
                TransferEnd end = chunk.end();
                if (end != null) {
                    AcceptanceFence.checkAcceptance(node, replica, end.loss());
                }
                catchUp.handleChunk(senderId, chunk);
            }
            case PeerMessage.TransferAcknowledge acknowledge -> {
                transferSource.handleAcknowledgment(senderId, acknowledge);
                catchUp.handleReceipt(acknowledge);
            }
        }
    }

    void handleBatchApplied() {
        changes.startRecordings(frontier.getLiveNodes());
    }

    void publishGaps() {
        gapCloser.publishGaps();
    }

    void advanceSalvage() {
        salvageFinisher.handleTick();
    }

    /** Call it in each tick once the disk is verified. */
    void advanceTransfers() {
        resumer.resumeStreams();
        catchUp.handleTick();
        repair.handleTick();
        ingestion.handleTick();
        transferSource.closeObsoleteTransfers();
    }

    /** Needs a verified disk and an established clock. */
    void recoverStreams() {
        creator.createShards();
        collector.collectStreams();
        gapCloser.closeGaps();
    }

    void runMaintenance() {
        antiEntropy.startRoundIfDue();
        changes.endRecordings();
        merges.closeExpiredRuns();
    }
}
