package io.causalkv.cli;

import io.causalkv.backup.Progress;
import io.causalkv.server.admin.LostShards;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-loss",
        description = "Merge all surviving copies of lost shards, and give up the writes that none has. A key can then"
                + " be older, absent, or exist again after its delete. This cannot be undone.")
final class AcceptLossCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private ShardChoice choice;

    @Mixin
    private MergeOptions merge;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    private static final class ShardChoice {
        @Option(names = "--shard", split = ",", paramLabel = "ID", description = "Shards that 'status' lists as lost.")
        private List<Integer> shardIds = new ArrayList<>();

        @Option(names = "--all", description = "All shards that are lost now.")
        private boolean all;
    }

    @Override
    public Integer call() throws IOException {
        var lostShards = new LostShards(SeedSelector.fetchMap(connection), connection.createConnector());
        List<Integer> lostIds = lostShards.listShardIds();
        List<Integer> shardIds = choice.all ? lostIds : choice.shardIds;
        for (int shardId : shardIds) {
            if (!lostIds.contains(shardId)) {
                throw new IllegalArgumentException(
                        "no node reports shard %s as lost; the lost shards are %s".formatted(shardId, lostIds));
            }
        }
        LostShards.Result result;
        try (MergeOptions.Sources sources = merge.connectToSources(connection);
                var progress = new ProgressBar(output)) {
            result = lostShards.acceptLoss(
                    shardIds,
                    new LostShards.Options(
                            sources.toList(),
                            merge.allowsOutdatedSources(),
                            0,
                            keyCount -> progress.reportProgress("Merging", keyCount, Progress.UNKNOWN_TOTAL)));
        }
        output.printResult(
                result,
                () -> shardIds.isEmpty()
                        ? "No shard is lost."
                        : "Accepted the loss in shards %s. %s"
                                .formatted(
                                        shardIds,
                                        MergeOptions.describeResult(
                                                result, "Their keys may now be older, absent, or no longer deleted.")));
        return ExitStatus.SUCCESS;
    }
}
