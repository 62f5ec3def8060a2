package io.causalkv.backup;

import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.SegmentReader;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Reads every row of one backup of a repository. A missing or damaged object is a {@link StoreRefusedException} that names it. */
public record RepositoryVerifier(Repository repository, BackupSummary backup, Progress progress) {
    private static final int MAX_LOCAL_SEGMENTS = 8;

    private interface SegmentCheck {
        void verifySegment(BackupContents.UsedSegment used, LongConsumer onRows) throws IOException;
    }

    /** Downloads one file at a time for each thread to the temporary directory. */
    public void verifyLocally() throws IOException {
        Path directory = Files.createTempDirectory("causalkv-verify-");
        try {
            var reader = new SegmentReader(repository, () -> directory.resolve(UUID.randomUUID() + ".sst"));
            verifySegments(
                    repository.readContents(backup),
                    Math.min(MAX_LOCAL_SEGMENTS, Runtime.getRuntime().availableProcessors()),
                    (used, onRows) -> reader.verifySegment(used.segment(), onRows));
        } finally {
            Files.deleteIfExists(directory);
        }
    }

    /** Gives each segment to a replica of its shard, so that no row leaves its regions. */
    public void verifyOnNodes(ClusterTasks cluster) throws IOException {
        BackupContents contents = repository.readContents(backup);
        if (contents.map().getClusterId() != cluster.getMap().getClusterId()) {
            throw new IllegalArgumentException("the backup was taken from another cluster (" + backup.clusterId()
                    + "); verify it without --directory and --seed");
        }
        var target = new TaskSpec.Target(
                repository.getAddress(), repository.readIdentity().id());
        Map<Integer, Set<Integer>> overlaps = ShardOverlaps.findOverlaps(contents.map(), cluster.getMap());
        verifySegments(contents, cluster.listMemberIds().size(), (used, onRows) -> {
            int shardId = used.shardIds().stream()
                    .flatMap(id -> overlaps.getOrDefault(id, Set.of()).stream())
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("the cluster has no shard for the rows of "
                            + used.segment().name() + "; verify the backup without --directory and --seed"));
            Shard shard = cluster.getMap().getShards().get(shardId);
            var members = new ArrayList<>(shard.members());
            members.removeIf(member -> !member.isParticipant());
            Collections.shuffle(members);
            for (Member member : members) {
                try {
                    cluster.runTask(member.nodeId(), new TaskSpec.Verify(target, used.segment()), onRows);
                    return;
                } catch (IOException e) {
                    if (e instanceof StoreRefusedException || member.equals(members.getLast())) {
                        throw e;
                    }
                }
            }
            throw new IOException("shard " + shard.id() + " has no replica that can verify its segments");
        });
    }

    private void verifySegments(BackupContents contents, int maxConcurrency, SegmentCheck check) throws IOException {
        var rowCount = new AtomicLong();
        LongConsumer onRows =
                count -> progress.reportProgress("Verifying", rowCount.addAndGet(count), backup.rowCount());
        List<Callable<Boolean>> tasks = contents.listUsedSegments().stream()
                .<Callable<Boolean>>map(used -> () -> {
                    check.verifySegment(used, onRows);
                    return true;
                })
                .toList();
        ParallelTasks.runNativeTasks(tasks, maxConcurrency);
    }
}
