package io.causalkv.simulator.scenario;

import io.causalkv.core.Key;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** A source of merges that does not change: a backup, or a snapshot of a volume. */
public final class RecordedSource {
    /** {@code rows} are in key order, and may include those of other shards. */
    record ShardCopy(SourceState state, List<SourceRow> rows) {}

    private final String name;
    private final Function<List<Integer>, ShardCopy> copyByShardIds;
    private final Set<Key> undecidedKeys = new HashSet<>();
    private List<SourceRow> unreadRows = List.of();

    /** The argument of {@code copyByShardIds} is {@link MergeRequest#shardIds}. */
    RecordedSource(String name, Function<List<Integer>, ShardCopy> copyByShardIds) {
        this.name = name;
        this.copyByShardIds = copyByShardIds;
    }

    /** Begins to read all shards of the running {@code node}. One whose read fails or is disturbed stays empty, and proves nothing. */
    public static RecordedSource recordVolume(SimulatedNode node) {
        Map<Integer, ShardCopy> copiesByShardId = new TreeMap<>();
        List<Shard> shards = node.getProtocol().getMap().getShards();
        for (Shard shard : shards) {
            List<Integer> shardIds = List.of(shard.id());
            copiesByShardId.put(shard.id(), new ShardCopy(SourceState.createForBackup(List.of(), 0), List.of()));
            node.runAction(protocol -> protocol.getMergeService()
                    .handleRequest(
                            new MergeRequest(shardIds, 0, new MergeRequest.Open(LocatorRanges.FULL)),
                            opened -> readPages(
                                    node,
                                    shardIds,
                                    new ShardCopy(
                                            toSalvagedState(((MergeReply.State) opened).state()), new ArrayList<>()),
                                    copiesByShardId)));
        }
        return new RecordedSource(
                "a snapshot of " + node,
                shardIds -> shardIds.stream()
                        .filter(copiesByShardId::containsKey)
                        .map(copiesByShardId::get)
                        .findFirst()
                        .orElseThrow());
    }

    /** Returns whether it has offered an undecided entry of {@code key}, which a merge may commit although its origin has aborted it. */
    public boolean hasOfferedUndecidedEntry(Key key) {
        return undecidedKeys.contains(key);
    }

    MergeReply handleRequest(MergeRequest request) {
        ShardCopy copy = copyByShardIds.apply(request.shardIds());
        return switch (request.operation()) {
            case MergeRequest.Describe _ -> new MergeReply.State(copy.state);
            case MergeRequest.Open _ -> {
                unreadRows = copy.rows;
                unreadRows.stream()
                        .filter(row -> row.state() == SourceRow.State.UNDECIDED)
                        .forEach(row -> undecidedKeys.add(row.getKey()));
                yield new MergeReply.State(copy.state);
            }
            case MergeRequest.Read _ -> {
                var page = new MergeReply.Page(unreadRows, List.of(), false);
                unreadRows = List.of();
                yield page;
            }
            default -> MergeReply.Status.DONE;
        };
    }

    @Override
    public String toString() {
        return name;
    }

    private static SourceState toSalvagedState(SourceState state) {
        return new SourceState(
                state.nodeId(),
                state.incarnation(),
                state.epoch(),
                state.proofs(),
                state.hasAllAcknowledgedWrites(),
                false,
                null,
                state.ingestions());
    }

    private static void readPages(
            SimulatedNode node, List<Integer> shardIds, ShardCopy copy, Map<Integer, ShardCopy> copiesByShardId) {
        node.runAction(protocol -> protocol.getMergeService()
                .handleRequest(new MergeRequest(shardIds, 0, new MergeRequest.Read()), reply -> {
                    if (reply instanceof MergeReply.Page page && !page.isOutdated()) {
                        if (copy.rows.addAll(page.rows())) {
                            readPages(node, shardIds, copy, copiesByShardId);
                        } else {
                            copiesByShardId.put(shardIds.getFirst(), copy);
                            protocol.getMergeService()
                                    .handleRequest(new MergeRequest(shardIds, 0, new MergeRequest.Close()), _ -> {});
                        }
                    }
                }));
    }
}
