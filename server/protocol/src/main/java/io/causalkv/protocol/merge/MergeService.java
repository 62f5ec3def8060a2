package io.causalkv.protocol.merge;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's side of a {@link ShardMerge}. Any node is a source. A running member is also filled, and logs the acceptance. */
public final class MergeService {
    /** A run that gets no request for this long releases its cursor. */
    private static final long LEASE_MICROS = 600_000_000;

    private final LocalNode node;
    private final SourceDescriber describer;
    private final Map<Integer, Run> runsByShardId = new TreeMap<>();
    private boolean isSalvaging;

    /** One pass over a shard, with the state on which the source's {@link DeleteProof}s rest. */
    private final class Run {
        private final long id;
        private final int ownShardId;
        private final @Nullable Replica replica;
        private final SourceState initialState;
        private final long damageCount = node.state().getDamageCount();
        private final long purgeHorizon;
        private final SourceCursor cursor;
        private long lastRequestMicros = node.getMonotonicMicros();
        private boolean isReading;

        Run(long id, int ownShardId, LocatorRanges ranges) {
            this.id = id;
            this.ownShardId = ownShardId;
            replica = node.state().findReplica(ownShardId);
            initialState = describer.describeShard(ownShardId, isSalvaging);
            purgeHorizon = replica == null ? 0 : replica.getPurgeHorizon();
            long retainedPosition = replica == null ? node.state().getRetainedPosition(ownShardId) : 0;
            cursor = new SourceCursor(
                    node.state(),
                    node.host().store(),
                    ranges.restrictLocators(node.getMap().getLocators(shardId -> shardId == ownShardId)),
                    retainedPosition > 0 ? retainedPosition : Long.MAX_VALUE);
        }

        boolean isOutdated() {
            return node.state().getDamageCount() != damageCount
                    || (replica == null
                            ? node.state().findReplica(ownShardId) != null
                            : replica.isReplaced() || replica.getPurgeHorizon() != purgeHorizon);
        }
    }

    public MergeService(SourceDescriber describer) {
        this.describer = describer;
        node = describer.node();
    }

    /** Replaces the start of a node that has replayed its log, and is only read. It logs nothing, and has no peers. */
    public void startSalvage() {
        isSalvaging = true;
        var _ = node.state().finishReplay();
        node.host().store().setDamageListener((ranges, maxPosition, _) -> {
            node.state().anticipateDamage(new LogRecord.StoreDamaged(ranges, maxPosition));
            node.reportEvent(NodeEvent.Type.RANGES_DAMAGED, "ranges=" + ranges);
        });
    }

    /** {@code onReply} runs at most once, possibly within this call. */
    public void handleRequest(MergeRequest request, Consumer<MergeReply> onReply) {
        int ownShardId = request.shardIds().stream()
                .filter(shardId -> shardId < node.getMap().getShards().size())
                .findFirst()
                .orElseThrow(() -> Fields.createMalformed("the map has none of shardIds=" + request.shardIds()));
        int shardId = request.shardIds().getFirst();
        Run run = runsByShardId.get(shardId);
        switch (request.operation()) {
            case MergeRequest.Describe _ ->
                onReply.accept(new MergeReply.State(describer.describeShard(ownShardId, isSalvaging)));
            case MergeRequest.Open open -> {
                closeRun(shardId);
                Runnable openRun = () -> {
                    closeRun(shardId);
                    var opened = new Run(request.runId(), ownShardId, open.ranges());
                    runsByShardId.put(shardId, opened);
                    onReply.accept(new MergeReply.State(opened.initialState));
                };
                // The state must include an acceptance that the previous run has staged. A salvaged volume commits
                // nothing.
                if (describer.verifier().isVerified()) {
                    node.commits().runAfterCommit(openRun);
                } else {
                    openRun.run();
                }
            }
            default -> {
                if (run == null || run.id != request.runId() || run.isReading) {
                    onReply.accept(MergeReply.Status.OUTDATED);
                } else {
                    run.lastRequestMicros = node.getMonotonicMicros();
                    continueRun(shardId, run, request.operation(), onReply);
                }
            }
        }
    }

    public void closeExpiredRuns() {
        runsByShardId.entrySet().stream()
                .filter(entry -> node.getMonotonicMicros() - entry.getValue().lastRequestMicros > LEASE_MICROS)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeRun);
    }

    private void continueRun(int shardId, Run run, MergeRequest.Operation operation, Consumer<MergeReply> onReply) {
        Replica replica = run.replica;
        if (operation instanceof MergeRequest.Close) {
            closeRun(shardId);
            onReply.accept(MergeReply.Status.DONE);
        } else if (operation instanceof MergeRequest.Read) {
            run.isReading = true;
            run.cursor.readPage(rows -> {
                run.isReading = false;
                onReply.accept(new MergeReply.Page(rows, node.gaps().getTable().listOriginGaps(), run.isOutdated()));
            });
        } else if (replica == null || run.initialState.member() == null || run.isOutdated()) {
            onReply.accept(MergeReply.Status.OUTDATED);
        } else if (new ReplicaFiller(node, describer.losses(), replica).tryStage(operation)) {
            node.commits()
                    .runAfterCommit(() ->
                            onReply.accept(run.isOutdated() ? MergeReply.Status.OUTDATED : MergeReply.Status.DONE));
        } else {
            onReply.accept(MergeReply.Status.BUSY);
        }
    }

    private void closeRun(int shardId) {
        Run run = runsByShardId.remove(shardId);
        if (run != null) {
            run.cursor.close();
        }
    }
}
