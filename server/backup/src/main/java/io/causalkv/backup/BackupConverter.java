package io.causalkv.backup;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.BackupWriter;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PartBuilder;
import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.DataFile;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.Segment;
import io.causalkv.backup.repository.SegmentReader;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.backup.BackupChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;

/** Merges the segments of one backup of a repository into a {@link BackupDirectory}, with a part for each shard. */
public record BackupConverter(Repository repository, BackupContents contents, long cutPosition, Progress progress) {
    private static final long PART_BUFFER_BYTES = 32L << 20;

    /** Each merge has dozens of files open. */
    private static final int MAX_CONCURRENT_PARTS = 8;

    /** Writes the rows of the shards, in the backup's map, whose ids pass {@code shardFilter}. */
    public Manifest writeBackup(BackupDirectory directory, IntPredicate shardFilter) throws IOException {
        try (BackupWriter writer = directory.createWriter()) {
            return writeBackup(writer, shardFilter, true);
        }
    }

    /** Without {@code hasSettledPosition}, the manifest has the format of feature level 5. */
    Manifest writeBackup(BackupWriter writer, IntPredicate shardFilter, boolean hasSettledPosition) throws IOException {
        Map<Integer, List<Segment>> segmentsByShardId = new TreeMap<>();
        for (BackupContents.UsedSegment used : contents.listUsedSegments()) {
            used.shardIds().stream()
                    .filter(shardFilter::test)
                    .forEach(id -> segmentsByShardId
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .add(used.segment()));
        }
        Path scratchDirectory = writer.createScratchDirectory();
        var reader = new SegmentReader(repository, () -> scratchDirectory.resolve(UUID.randomUUID() + ".sst"));
        var rowCount = new AtomicLong();
        Set<String> keyspaces = ConcurrentHashMap.newKeySet();
        var merges = new ArrayList<Callable<Manifest.Part>>();
        segmentsByShardId.forEach((shardId, segments) -> merges.add(() -> {
            PartBuilder part = writer.createPart(shardId, PART_BUFFER_BYTES);
            LocatorSet locators = contents.map().getLocators(id -> id == shardId);
            for (Segment segment : segments) {
                for (DataFile file : repository.readIndex(segment).files()) {
                    if (file.overlapsLocators(locators)) {
                        reader.readRows(file, row -> {
                            if (locators.contains(row.key().getLocator())) {
                                part.addItem(Item.of(row));
                            }
                        });
                        progress.reportProgress(
                                "Sorting", rowCount.addAndGet(file.contents().rowCount()), Progress.UNKNOWN_TOTAL);
                    }
                }
            }
            Manifest.Part finished = part.finishPart();
            keyspaces.addAll(part.getKeyspaces());
            return finished;
        }));
        List<Manifest.Part> parts = ParallelTasks.runNativeTasks(
                merges, Math.min(MAX_CONCURRENT_PARTS, Runtime.getRuntime().availableProcessors()));
        Manifest manifest = Manifest.createManifest(
                contents.map().getClusterId(),
                cutPosition,
                parts,
                Residency.findRestrictions(contents.map(), keyspaces),
                contents.chain().shards().stream()
                        .map(BackupChain.ShardProgress::purgeHorizon)
                        .toList());
        if (hasSettledPosition) {
            manifest = manifest.withSettledPosition(contents.chain().findSettledPosition(shardFilter));
        }
        writer.writeManifest(manifest);
        return manifest;
    }
}
