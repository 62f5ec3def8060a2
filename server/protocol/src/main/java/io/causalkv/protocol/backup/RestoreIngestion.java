package io.causalkv.protocol.backup;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SettledBound;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.Replica;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One node's part in a repository restore: when it may ingest rows, and their exchange with its peers at a cancellation. */
public final class RestoreIngestion {
    private final LocalNode node;
    private final BooleanSupplier isNodeVerified;
    private @Nullable RestoredRowSender sender;

    public RestoreIngestion(LocalNode node, BooleanSupplier isNodeVerified) {
        this.node = node;
        this.isNodeVerified = isNodeVerified;
    }

    /**
     * Returns the replicas into which the restore with the hold {@code holdName} may ingest files with rows up to {@code maxPosition}.
     *
     * @throws IllegalStateException if the node must not ingest any now
     */
    public IngestionScope getIngestionScope(String holdName, long maxPosition) {
        if (getActiveHold(holdName).isCancelling()) {
            throw new IllegalStateException("the restore is being cancelled; finish that with 'imports cancel'");
        }
        return getScope(maxPosition);
    }

    /** As {@link #getIngestionScope}, for the rows of peers. */
    public IngestionScope getCancellationScope(String holdName) {
        return getScope(getActiveHold(holdName).maxTimestamp());
    }

    /** Logs that the replicas of {@code scope} may have rows up to {@code maxPosition}, and then runs {@code onDurable}. */
    public void prepareIngestion(IngestionScope scope, long maxPosition, Runnable onDurable) {
        scope.replicas().forEach(replica -> stageRows(replica, maxPosition, List.of()));
        node.commits().runAfterCommit(onDurable);
    }

    /**
     * Returns once the node has logged that the restore is being cancelled, and so ingests no further file.
     *
     * @throws IllegalStateException otherwise
     */
    public void checkCancelling(String holdName) {
        if (!getActiveHold(holdName).isCancelling() || !FeatureLevels.hasLevel6(node.getMap())) {
            throw new IllegalStateException("it has not heard of the cancellation");
        }
    }

    /** Closes the previous sender. The store must have ended the ingestion of every file. */
    public RestoredRowSender startSender(String holdName) {
        checkCancelling(holdName);
        IngestionScope scope = getCancellationScope(holdName);
        if (sender != null) {
            sender.close();
        }
        sender = new RestoredRowSender(node, getActiveHold(holdName), scope, () -> {
            IngestionScope current = findCancellationScope(holdName);
            return current != null && current.epoch() == scope.epoch() && current.hasSameReplicas(scope);
        });
        sender.sendPages();
        return sender;
    }

    /** After the hold's end the replica may have purged a newer tombstone, so it then ignores the rows. */
    public void handleRows(Replica replica, int senderId, PeerMessage.RestoredRows page) {
        if (findCancellationScope(page.holdName()) == null
                || node.host().store().isFull()) {
            return;
        }
        stageRows(replica, getActiveHold(page.holdName()).maxTimestamp(), page.rows());
        node.commits().runAfterCommit(() -> {
            if (!replica.isReplaced()) {
                node.sendMessage(
                        senderId, new PeerMessage.RestoredRowsLogged(page.shardId(), page.rangeEpoch(), page.pageId()));
            }
        });
    }

    public void handleAcknowledgment(PeerMessage.RestoredRowsLogged acknowledgment) {
        if (sender != null) {
            sender.handleAcknowledgment(acknowledgment.pageId());
        }
    }

    public void handleTick() {
        if (sender != null) {
            sender.sendPages();
            sender = sender.isClosed() ? null : sender;
        }
    }

    /** Throws {@link IllegalStateException} unless the node knows {@code holdName} as an unfinished restore. */
    public PurgeHold getActiveHold(String holdName) {
        PurgeHold hold = node.state().getHolds().findHold(holdName);
        if (hold == null || !hold.isActive() || !hold.isIngestion()) {
            throw new IllegalStateException(hold == null ? "it has not heard of the restore" : "the restore has ended");
        }
        return hold;
    }

    private @Nullable IngestionScope findCancellationScope(String holdName) {
        try {
            return getCancellationScope(holdName);
        } catch (IllegalStateException _) {
            return null;
        }
    }

    private IngestionScope getScope(long maxPosition) {
        DurableState state = node.state();
        List<Replica> replicas = state.getReplicas();
        // A copy from a peer that has not finished would drop the rows that the peer lacks.
        if (!isNodeVerified.getAsBoolean()
                || !replicas.stream().allMatch(replica -> replica.isInitialized() && replica.hasAllRows())) {
            throw new IllegalStateException("it is recovering, or is copying a replica");
        }
        if (state.getSettleFrontier().getTimestamp() < maxPosition) {
            throw new IllegalStateException("its time is before that of the backup");
        }
        if (!state.getRemovals().requestCheckpoint()) {
            throw new IllegalStateException("a restart would repeat a removal of rows until its next checkpoint");
        }
        Set<Integer> shardIds =
                replicas.stream().map(replica -> replica.getShard().id()).collect(Collectors.toUnmodifiableSet());
        return new IngestionScope(
                node.getMap().getEpoch(),
                node.getMap().getLocators(shardIds::contains),
                replicas,
                state.getDamageCount()
                        + replicas.stream()
                                .mapToLong(Replica::getMissingRowChangeCount)
                                .sum());
    }

    private void stageRows(Replica replica, long maxPosition, List<Row> rows) {
        // A transfer learns only from the bounds that rows exist.
        List<SettledBound> bounds = replica.getStreams().stream()
                .map(stream -> new SettledBound(stream.getOrigin(), maxPosition))
                .toList();
        node.commits()
                .stageRecord(new LogRecord.RowsReceived(
                        replica.getShard().id(),
                        replica.getShard().rangeEpoch(),
                        new SettledRows(Context.EMPTY, bounds, rows),
                        true));
    }
}
