package io.causalkv.backup;

import io.causalkv.backup.file.BackupBlocks;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.merge.MergeException;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.server.admin.MergeSource;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A verified backup as a source of the merge of lost shards. Its rows take the cut as their position. Not thread-safe. */
final class BackupRows implements MergeSource {
    private final Manifest manifest;
    private final BackupBlocks blocks;
    private final Map<Integer, List<Integer>> blockIndexesByShardId = new HashMap<>();

    /** One for each file with rows of the open shard. There are several if the backup's map had divided that shard. */
    private List<PartCursor> cursors = List.of();

    private record PartCursor(Iterator<Integer> blockIndexes, ArrayDeque<Item> items) {}

    BackupRows(Manifest manifest, BackupBlocks blocks, ClusterMap map) throws IOException {
        this.manifest = manifest;
        this.blocks = blocks;
        for (int index = 0; index < blocks.getBlockCount(); index++) {
            Set<Integer> shardIds = blocks.readBlock(index).stream()
                    .flatMap(item -> Stream.ofNullable(map.findShard(item.key().getLocator())))
                    .map(Shard::id)
                    .collect(Collectors.toSet());
            for (int shardId : shardIds) {
                blockIndexesByShardId
                        .computeIfAbsent(shardId, _ -> new ArrayList<>())
                        .add(index);
            }
        }
    }

    @Override
    public String getName() {
        return "the backup";
    }

    @Override
    public CompletableFuture<MergeReply> sendRequest(MergeRequest request) {
        try {
            return CompletableFuture.completedFuture(
                    switch (request.operation()) {
                        case MergeRequest.Describe _ -> describeBackup();
                        case MergeRequest.Open _ -> {
                            openCursors(request.shardIds().getFirst());
                            yield describeBackup();
                        }
                        case MergeRequest.Read _ -> new MergeReply.Page(readRows(), List.of(), false);
                        default -> MergeReply.Status.DONE;
                    });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(new MergeException(String.valueOf(e.getMessage())));
        }
    }

    private MergeReply describeBackup() {
        return new MergeReply.State(SourceState.createForBackup(manifest.purgeHorizons(), manifest.settledPosition()));
    }

    private void openCursors(int shardId) {
        cursors =
                blockIndexesByShardId.getOrDefault(shardId, List.of()).stream()
                        .collect(Collectors.groupingBy(blocks::getFile))
                        .values()
                        .stream()
                        .map(indexes -> new PartCursor(indexes.iterator(), new ArrayDeque<>()))
                        .toList();
    }

    /** Returns the next rows in key order, up to the end of a block. The merge would take a row that is late for an absent one. */
    private List<SourceRow> readRows() throws IOException {
        var queues = new PriorityQueue<ArrayDeque<Item>>(
                Comparator.comparing(items -> items.getFirst().key()));
        for (PartCursor cursor : cursors) {
            if (cursor.items.isEmpty() && cursor.blockIndexes.hasNext()) {
                cursor.items.addAll(blocks.readBlock(cursor.blockIndexes.next()));
            }
            if (!cursor.items.isEmpty()) {
                queues.add(cursor.items);
            }
        }
        Context frontier = Context.of(0, manifest.cutPosition());
        var rows = new ArrayList<SourceRow>();
        while (!queues.isEmpty()) {
            ArrayDeque<Item> items = queues.remove();
            Item item = items.removeFirst();
            rows.add(SourceRow.createStored(Row.of(item.key(), item, manifest.cutPosition(), List.of()), frontier));
            if (items.isEmpty()) {
                break;
            }
            queues.add(items);
        }
        return rows;
    }
}
