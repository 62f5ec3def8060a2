package io.causalkv.protocol.backup;

import io.causalkv.core.Locator;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.backup.ExportException.Kind;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.DurableState;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of one replica for a backup.
 *
 * <p>A scan yields a key range in key order. Its rows may be of any time. A cut keeps the writes above its position out of
 * the store until the replica has all that are below, and then yields, in any order, a snapshot of the changes since a
 * cursor. Neither is trusted: {@link BackupRun} compares what the rows depend on with what the cuts cover.
 */
public final class ShardExport {
    /** For this many failure timeouts past its position, a cut waits for a fence or for a catch-up. */
    private static final int MAX_WAIT_TIMEOUTS = 5;

    /** A cap of this age is not about to be lifted by a fence, so a cut ends that origin's stream there. */
    private static final int STOPPED_STREAM_TIMEOUTS = 15;

    private static final int PAGE_BYTES = 1 << 20;

    private final LocalNode node;
    private final DurableState state;
    private final ExportRequest request;
    private final DependencyCollector dependencies;
    private final long deadlineMicros;

    private @Nullable Opened opened;
    private @Nullable ExportException failure;
    private @Nullable Consumer<List<Row>> waitingCallback;
    private List<Row> unsettledRows = List.of();
    private boolean isClosed;
    private long byteCount;
    private long lastPartition;
    private long nextLocator = LocatorSet.NONE;

    /** The state at the instant of the snapshot. */
    private record Opened(
            Replica replica,
            VersionStore.RowCursor rows,
            SettledCursor cursor,
            long sincePosition,
            long damageCount,
            @Nullable ShardCoverage coverage) {}

    ShardExport(LocalNode node, ExportRequest request) {
        this.node = node;
        this.request = request;
        state = node.state();
        dependencies = new DependencyCollector(state);
        long leadMicros =
                Math.clamp(request.cutPosition() - node.clock().getTimeMicros(), 0, BackupRun.MAX_LEAD_MICROS);
        deadlineMicros = node.getMonotonicMicros() + leadMicros + MAX_WAIT_TIMEOUTS * node.getTimeoutMicros();
    }

    /** Reads the next rows, and none at the end or after a failure. At most one read is in flight. */
    public void readRows(Consumer<List<Row>> callback) {
        if (isClosed) {
            callback.accept(List.of());
        } else if (opened == null) {
            waitingCallback = callback;
        } else if (!unsettledRows.isEmpty()) {
            List<Row> rows = unsettledRows;
            unsettledRows = List.of();
            callback.accept(rows);
        } else {
            waitingCallback = callback;
            opened.rows.readRows(PAGE_BYTES, this::handleRows);
        }
    }

    /**
     * Call it after a read has yielded no rows.
     *
     * @throws ExportException if the rows must be discarded
     */
    public ExportResult getResult() {
        if (failure != null) {
            throw failure;
        }
        Opened source = Objects.requireNonNull(opened, "the export has not ended");
        return new ExportResult(
                source.cursor,
                nextLocator,
                source.replica.getPurgeHorizon(),
                dependencies.toDependencies(),
                source.coverage);
    }

    /** Ends the export, which fails unless all its rows have been read. */
    public void cancelExport() {
        if (!isClosed) {
            close(createFailure("the export was cancelled", Kind.UNAVAILABLE));
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns the position above which nothing may settle. */
    long getSettleLimit() {
        return opened == null && !isClosed && request.cursor() != null ? request.cutPosition() : Long.MAX_VALUE;
    }

    /** Takes the snapshot if the replica is ready for it. */
    void openIfReady(boolean isNodeVerified) {
        if (opened != null || isClosed) {
            return;
        }
        try {
            Replica replica = findUsableReplica(isNodeVerified);
            if (request.cursor() == null) {
                openScan(replica);
            } else {
                openCutIfReady(replica, request.cursor());
            }
        } catch (ExportException e) {
            close(e);
        }
        Consumer<List<Row>> callback = waitingCallback;
        if (opened != null && callback != null) {
            waitingCallback = null;
            readRows(callback);
        }
    }

    private Replica findUsableReplica(boolean isNodeVerified) {
        Replica replica = state.findReplica(request.shardId(), request.rangeEpoch());
        if (replica == null || !replica.getSelf().isServing()) {
            throw createFailure("its map has no such replica", Kind.UNAVAILABLE);
        }
        checkState(isNodeVerified && replica.isInitialized(), "it is recovering");
        checkState(replica.hasAllRows(), "it has damaged or missing key ranges");
        checkState(!replica.getLoss().isOpen(), "the shard may have lost writes; see 'causalkv status'");
        checkState(
                state.getSettleFrontier().getTimestamp()
                        > state.getHolds().getIngestions().findLastEnd(),
                "a restore is unfinished; see 'causalkv imports list'");
        return replica;
    }

    private void openScan(Replica replica) {
        // The cursor of a replica that lags would make the following cut repeat, or lack the tombstones of, that time.
        long recentPosition = node.clock().getTimeMicros() - MAX_WAIT_TIMEOUTS * node.getTimeoutMicros();
        Context frontier = state.getFrontier();
        checkState(
                frontier.getTimestamp() >= recentPosition
                        && replica.findStreamBehind(frontier.truncateAt(recentPosition)) == null,
                "it is behind the other replicas");
        LocatorSet locators = LocatorRanges.between(request.startLocator(), LocatorSet.NONE)
                .restrictLocators(state.getLocators(replica));
        open(replica, node.host().store().openSortedCursor(locators), Long.MAX_VALUE, null);
    }

    private void openCutIfReady(Replica replica, SettledCursor cursor) {
        long sincePosition = cursor.findSincePosition(replica);
        if (cursor.precedesReset(state, replica)) {
            throw createFailure(
                    "a loss, a restore, a restart of cluster time or a late decision has followed the last backup",
                    Kind.RESET);
        }
        checkTombstonesAreKept(replica, sincePosition);
        if (state.getSettleFrontier().getTimestamp() > request.cutPosition()) {
            throw createFailure("it has settled writes after the cut", Kind.LATE);
        }
        long stoppedPosition = node.clock().getTimeMicros() - STOPPED_STREAM_TIMEOUTS * node.getTimeoutMicros();
        Context cut = Context.of(
                0,
                request.cutPosition(),
                state.getFrontier().getCaps().stream()
                        .filter(cap -> cap.position() < stoppedPosition)
                        .toList());
        String obstacle = findObstacle(replica, cut);
        if (obstacle != null) {
            checkState(node.getMonotonicMicros() < deadlineMicros, obstacle);
            // Clients come first: the limit on settling must not get their writes refused.
            checkState(
                    state.getSettleFrontier().getTimestamp() < request.cutPosition()
                            || state.getMemoryBudget().getUnsettledBytes()
                                    < node.config().maxUnsettledBytes() / 4 * 3,
                    obstacle);
            return;
        }
        // In one event, so that each write is either in the table or in the store.
        CutSnapshot snapshot = CutSnapshot.takeSnapshot(state, replica, cut, dependencies);
        unsettledRows = snapshot.rows();
        open(
                replica,
                node.host().store().openCursor(state.getLocators(replica), sincePosition),
                sincePosition,
                snapshot.coverage());
    }

    /** Returns why a write inside {@code cut} may still arrive or commit, or null. */
    private @Nullable String findObstacle(Replica replica, Context cut) {
        OriginStream behind = replica.findStreamBehind(cut);
        if (behind != null) {
            return "it lacks the last writes of node " + behind.getOrigin();
        }
        for (OriginStream stream : replica.getStreams()) {
            if (stream.getUndecidedGapWrites().stream().anyMatch(write -> write.getPosition() <= cut.getTimestamp())
                    && !canExportUndecidedWrites(replica, cut)) {
                return "node " + stream.getOrigin() + " has restarted with writes that are still undecided";
            }
        }
        return state.getFrontier().getTimestamp() < cut.getTimestamp() ? "its frontier has not reached the cut" : null;
    }

    /** Only a second copy decides a write inside a gap, so a cut does not wait for that once all such members have stopped. */
    private boolean canExportUndecidedWrites(Replica replica, Context cut) {
        return FeatureLevels.hasLevel6(node.getMap())
                && replica.listPeers().stream()
                        .filter(peer -> peer.isSecondCopyFor(node.id(), node.getMap()))
                        .allMatch(peer -> cut.getLimit(peer.nodeId()) < cut.getTimestamp());
    }

    private void open(
            Replica replica, VersionStore.RowCursor rows, long sincePosition, @Nullable ShardCoverage coverage) {
        SettledCursor cursor = SettledCursor.captureCursor(
                state, replica, coverage != null && SettledCursor.holdsUndecidedWrites(replica, request.cutPosition()));
        opened = new Opened(replica, rows, cursor, sincePosition, state.getDamageCount(), coverage);
    }

    private void handleRows(List<Row> page) {
        if (isClosed) {
            return;
        }
        List<Row> rows = request.cursor() == null ? limitScan(page) : page;
        // The frontier of the present, since a repair of the store ends its snapshot.
        dependencies.addRows(rows, state.getSettleFrontier());
        Consumer<List<Row>> callback = Objects.requireNonNull(waitingCallback);
        waitingCallback = null;
        if (page.isEmpty() || nextLocator != LocatorSet.NONE) {
            close(findLateFailure(Objects.requireNonNull(opened)));
        }
        callback.accept(rows);
    }

    private List<Row> limitScan(List<Row> page) {
        for (int index = 0; index < page.size(); index++) {
            long partition = Locator.toPartition(page.get(index).key().getLocator());
            if (byteCount >= request.maxBytes() && partition != lastPartition) {
                nextLocator = partition;
                return page.subList(0, index);
            }
            lastPartition = partition;
            byteCount += page.get(index).getByteCount();
        }
        return page;
    }

    /** Returns why the cursor may have skipped rows, or null. A change of the other members does not affect it. */
    private @Nullable ExportException findLateFailure(Opened source) {
        Replica replica = state.findReplica(request.shardId(), request.rangeEpoch());
        if (replica == null
                || !replica.isInitialized()
                || replica.getSelf().joinEpoch() != source.replica.getSelf().joinEpoch()
                || (replica != source.replica && replica.getPredecessorShard() == null)) {
            return createFailure("its replica was moved, split or rebuilt", Kind.UNAVAILABLE);
        }
        if (state.getDamageCount() != source.damageCount) {
            return createFailure("its store is damaged", Kind.UNAVAILABLE);
        }
        try {
            checkTombstonesAreKept(replica, source.sincePosition);
            return null;
        } catch (ExportException e) {
            return e;
        }
    }

    private void checkTombstonesAreKept(Replica replica, long sincePosition) {
        if (replica.getPurgeHorizon() > sincePosition) {
            throw createFailure("it may have purged deletes that have followed the last backup", Kind.PURGED);
        }
    }

    private void close(@Nullable ExportException cause) {
        isClosed = true;
        failure = cause;
        unsettledRows = List.of();
        if (opened != null) {
            opened.rows.close();
        }
        Consumer<List<Row>> callback = waitingCallback;
        waitingCallback = null;
        if (callback != null) {
            callback.accept(List.of());
        }
    }

    private void checkState(boolean condition, String problem) {
        if (!condition) {
            throw createFailure(problem, Kind.UNAVAILABLE);
        }
    }

    private ExportException createFailure(String problem, Kind kind) {
        return new ExportException(
                String.format(Locale.ROOT, "node %d cannot export shard %d: %s", node.id(), request.shardId(), problem),
                kind);
    }
}
