package io.causalkv.backup;

import io.causalkv.backup.file.BackupBlocks;
import io.causalkv.backup.file.Manifest;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.merge.MergeException;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.message.SourceState;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.server.admin.MergeSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A verified backup as a source of the merge of lost shards. Its rows take the cut as their position. Not thread-safe. */
final class BackupRows implements MergeSource {
    private final Manifest manifest;
    private final BackupBlocks blocks;
    private final Map<Integer, List<Integer>> blockIndexesByShardId = new HashMap<>();
    private Iterator<Integer> blockIndexes = Collections.emptyIterator();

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
                        case MergeRequest.Describe _ -> describeShard(request.shardIds());
                        case MergeRequest.Open _ -> {
                            blockIndexes = blockIndexesByShardId
                                    .getOrDefault(request.shardIds().getFirst(), List.of())
                                    .iterator();
                            yield describeShard(request.shardIds());
                        }
                        case MergeRequest.Read _ -> new MergeReply.Page(readRows(), List.of(), false);
                        default -> MergeReply.Status.DONE;
                    });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(new MergeException(String.valueOf(e.getMessage())));
        }
    }

    private MergeReply describeShard(List<Integer> shardIds) {
        return new MergeReply.State(SourceState.createForBackup(shardIds.stream()
                .filter(shardId -> shardId < manifest.purgeHorizons().size())
                .limit(1)
                .map(shardId -> new DeleteProof(
                        LocatorRanges.FULL, manifest.purgeHorizons().get(shardId), manifest.cutPosition()))
                .toList()));
    }

    private List<SourceRow> readRows() throws IOException {
        Context frontier = Context.of(0, manifest.cutPosition());
        return !blockIndexes.hasNext()
                ? List.of()
                : blocks.readBlock(blockIndexes.next()).stream()
                        .map(item -> SourceRow.createStored(
                                Row.of(item.key(), item, manifest.cutPosition(), List.of()), frontier))
                        .toList();
    }
}
