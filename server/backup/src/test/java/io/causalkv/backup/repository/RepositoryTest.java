package io.causalkv.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import io.causalkv.backup.Progress;
import io.causalkv.backup.repository.BackupContents.UsedSegment;
import io.causalkv.backup.store.ObjectSink;
import io.causalkv.backup.store.ObjectStore;
import io.causalkv.backup.store.S3Credentials;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.backup.BackupChain;
import io.causalkv.protocol.backup.BackupRun;
import io.causalkv.protocol.model.Row;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.NodeAllocator;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepositoryTest {
    private static final ClusterMap MAP =
            NodeAllocator.allocateNodes(TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}"), 3);
    private static final ClusterMap SPLIT_MAP = splitShard();
    private static final BackupChain CHAIN = BackupChain.EMPTY.followMap(MAP);
    private static final BackupRun.Cut CUT = new BackupRun.Cut(1000, List.of());

    @TempDir
    Path directory;

    private Repository repository;

    @BeforeEach
    void createRepository() throws IOException {
        repository = new Repository(
                RepositoryAddress.of(directory.resolve("repository").toUri().toString(), Map.of(), S3Credentials.NONE));
        repository.initializeStores(MAP.getClusterId());
    }

    @Test
    void prunesNeitherASharedSegmentNorThoseOfARunningBackup() throws IOException {
        Segment shared = writeSegment(1, true);
        Segment replaced = writeSegment(1, true);
        Segment abandoned = writeSegment(2, true);
        Segment running = writeSegment(3, true);
        repository.commitBackup(1, createContents(shared, replaced), CUT);
        repository.commitBackup(2, createContents(shared), CUT);

        new Pruner(repository, Progress.IGNORED).pruneBackups(1, Long.MAX_VALUE, false);

        assertThat(repository.listNumbers()).containsExactly(2L);
        assertThat(List.of(shared, replaced, abandoned, running))
                .filteredOn(segment -> Files.exists(directory.resolve("repository/" + segment.name())))
                .containsExactly(shared, running);
    }

    /** The regional store is the original's main store, or a separate one. */
    @ParameterizedTest
    @ValueSource(strings = {"repository", "europe"})
    void neitherPrunesNorContinuesACopyInTheStoreOfTheOriginal(String regionalName) throws IOException {
        Map<String, String> regionalUrls = Map.of("eu", getUrl(regionalName));
        repository = openRepository("repository", regionalUrls);
        repository.initializeStores(MAP.getClusterId());
        Segment segment = commitRegionalBackup(1, regionalUrls);
        commitRegionalBackup(2, regionalUrls);
        copyDirectory(directory.resolve("repository"), directory.resolve("copy"));
        Repository copy = openRepository("copy", Map.of());

        Pruner.Result result = new Pruner(copy, Progress.IGNORED).pruneBackups(1, Long.MAX_VALUE, false);

        assertThat(directory.resolve(regionalName + "/" + segment.name() + "/eu.sst"))
                .exists();
        assertThat(repository.readContents(repository.readSummary(1)).segments())
                .containsExactly(segment);
        assertThat(copy.listNumbers()).containsExactly(2L);
        assertThat(result.skippedStores()).singleElement().asString().contains(regionalName);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> copy.initializeStores(MAP.getClusterId()))
                .withMessageContaining("--regional-store");

        new Pruner(openRepository("repository", Map.of()), Progress.IGNORED).pruneBackups(1, Long.MAX_VALUE, false);
        assertThat(directory.resolve(regionalName + "/" + segment.name())).doesNotExist();
    }

    /** Release 0.4.0 recorded no owner, so the copy cannot be told from the original. That has a later backup than the copy. */
    @Test
    void keepsTheObjectsThatARegionalStoreHadBeforeItsOwner() throws IOException {
        Map<String, String> regionalUrls = Map.of("eu", getUrl("europe"));
        repository = openRepository("repository", regionalUrls);
        repository.initializeStores(MAP.getClusterId());
        Files.delete(directory.resolve("europe/owner.json.gz"));
        Segment first = commitRegionalBackup(1, regionalUrls);
        copyDirectory(directory.resolve("repository"), directory.resolve("copy"));
        Segment second = commitRegionalBackup(2, regionalUrls);
        repository = openRepository("copy", regionalUrls);
        repository.initializeStores(MAP.getClusterId());
        Segment own = commitRegionalBackup(3, regionalUrls);
        commitRegionalBackup(4, regionalUrls);
        Predicate<Segment> exists = segment -> Files.exists(directory.resolve("europe/" + segment.name()));

        Pruner.Result result = new Pruner(repository, Progress.IGNORED).pruneBackups(1, Long.MAX_VALUE, false);

        assertThat(List.of(first, second, own)).filteredOn(exists).containsExactly(first, second);
        assertThat(result.skippedStores()).singleElement().asString().contains("2 unused objects");
        new Pruner(repository, Progress.IGNORED, true).pruneBackups(1, Long.MAX_VALUE, false);
        assertThat(List.of(first, second)).noneMatch(exists);
    }

    @Test
    void prunesTheEarlierStoreOfARegion() throws IOException {
        var segments = new ArrayList<Segment>();
        for (String regionalName : List.of("earlier", "later")) {
            Map<String, String> regionalUrls = Map.of("eu", getUrl(regionalName));
            repository = openRepository("repository", regionalUrls);
            repository.initializeStores(MAP.getClusterId());
            segments.add(commitRegionalBackup(segments.size() + 1, regionalUrls));
        }

        new Pruner(openRepository("repository", Map.of()), Progress.IGNORED).pruneBackups(1, Long.MAX_VALUE, false);

        assertThat(directory.resolve("earlier/" + segments.getFirst().name())).doesNotExist();
        assertThat(directory.resolve("later/" + segments.getLast().name())).exists();
    }

    @Test
    void refusesALateCommandWhoseNumberIsTakenOrPruned() throws IOException {
        BackupContents contents = createContents(writeSegment(1, true));
        BackupSummary first = repository.commitBackup(1, contents, CUT);
        assertThatIOException().isThrownBy(() -> repository.commitBackup(1, contents, CUT));
        assertThat(repository.readSummary(1)).isEqualTo(first);
        repository.commitBackup(2, createContents(), CUT);
        new Pruner(repository, Progress.IGNORED).pruneBackups(1, Long.MAX_VALUE, false);

        assertThatIOException()
                .isThrownBy(() -> repository.commitBackup(1, contents, CUT))
                .withMessageContaining("another command");
    }

    /** Backup 2 is completed, and backup 1 of another command is pruned, between the listing and the put of the late command. */
    @Test
    void withdrawsASummaryWhosePutHasFollowedALaterBackup() throws IOException {
        BackupSummary later = repository.commitBackup(2, createContents(), CUT);
        ObjectStore store = repository.getMainStore();
        var delayingStore = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("putIfAbsent")) {
                        store.putObject(Repository.getSummaryName(2), BackupJson.encodeObject(later));
                    }
                    return method.invoke(store, arguments);
                });
        store.deleteObject(Repository.getSummaryName(2));

        assertThat(Repository.tryPutSummary(delayingStore, 1, new byte[1])).isFalse();
        assertThat(repository.listNumbers()).containsExactly(2L);
    }

    /** A prune that took a damaged list for a shorter one would delete rows. */
    @Test
    void detectsEachDamagedByteOfTheContents() throws IOException {
        BackupContents expected = createContents(writeSegment(1, true));
        BackupSummary backup = repository.commitBackup(1, expected, CUT);
        Path file = directory.resolve("repository/" + backup.contentsName());
        byte[] bytes = Files.readAllBytes(file);
        for (int offset = 0; offset < bytes.length; offset++) {
            bytes[offset] ^= 0x04;
            Files.write(file, bytes);
            bytes[offset] ^= 0x04;
            try {
                assertThat(BackupJson.encodeMessage(repository.readContents(backup)))
                        .isEqualTo(BackupJson.encodeMessage(expected));
            } catch (IOException e) {
                assertThat(e).hasMessageContaining(backup.contentsName() + " is damaged");
            }
        }
    }

    @Test
    void deletesTheFilesOfAnUnfinishedSegment() throws IOException {
        writeSegment(1, false);

        assertThat(directory.resolve("repository/data")).isEmptyDirectory();
    }

    @Test
    void dropsTheRowsOfAnOldSegmentThatBelongToARescannedChild() throws IOException {
        Segment segment = writeSegment(1, true);
        BackupChain chain = CHAIN.followMap(SPLIT_MAP);
        BackupContents contents = createContents(segment);

        assertThat(contents.advanceTo(SPLIT_MAP, chain, List.of()).listUsedSegments())
                .extracting(UsedSegment::shardIds, UsedSegment::partial)
                .containsExactly(tuple(List.of(0, 1), false));
        assertThat(contents.advanceTo(SPLIT_MAP, chain.restartShard(1), List.of())
                        .listUsedSegments())
                .extracting(UsedSegment::shardIds, UsedSegment::partial)
                .containsExactly(tuple(List.of(0), true));
        assertThat(contents.advanceTo(SPLIT_MAP, chain.restartShard(1).restartShard(0), List.of())
                        .segments())
                .isEmpty();
    }

    @Test
    void tellsWhetherAFileNeedsRewritingForANode() throws IOException {
        DataFile file = repository.readIndex(writeSegment(1, true)).files().getFirst();
        LocatorSet child = SPLIT_MAP.getLocators(id -> id == 1);

        assertThat(file.isInsideLocators(SPLIT_MAP.getLocators(_ -> true))).isTrue();
        assertThat(file.isInsideLocators(child)).isFalse();
        assertThat(file.overlapsLocators(child)).isTrue();
        assertThat(file.overlapsLocators(SPLIT_MAP.getLocators(_ -> false))).isFalse();
    }

    private String getUrl(String name) {
        return "file://" + directory.resolve(name);
    }

    private Repository openRepository(String name, Map<String, String> regionalUrls) {
        return new Repository(RepositoryAddress.of(getUrl(name), regionalUrls, S3Credentials.NONE));
    }

    /** Returns the backup's only segment, which has one object in the regional store. */
    private Segment commitRegionalBackup(long number, Map<String, String> regionalUrls) throws IOException {
        Segment segment = writeSegment(number, true);
        repository.getStore("eu").putObject(segment.name() + "/eu.sst", new byte[1]);
        repository.commitBackup(
                number, new BackupContents(MAP, CHAIN, List.of(segment), Routes.MAIN_STORE, regionalUrls), CUT);
        return segment;
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)));
            }
        }
    }

    private static BackupContents createContents(Segment... segments) {
        return new BackupContents(MAP, CHAIN, List.of(segments), Routes.MAIN_STORE, Map.of());
    }

    /** Writes three files. Returns null unless it {@code finishes}. */
    private Segment writeSegment(long backupNumber, boolean finishes) throws IOException {
        var environment = new SegmentWriter.Environment() {
            @Override
            public ObjectSink openSink(String region) throws IOException {
                return repository.getStore(region);
            }

            @Override
            public Path createScratchPath() {
                return directory.resolve(UUID.randomUUID().toString());
            }
        };
        List<Key> keys = IntStream.range(0, 100)
                .mapToObj(index -> Key.of(index % 2 == 0 ? "carts" : "orders", "key" + index))
                .sorted()
                .toList();
        try (var writer = new SegmentWriter(
                environment, Segment.createName(backupNumber), Routes.MAIN_STORE, MAP.getLocators(_ -> true))) {
            for (int fileCount = 0; fileCount < 3; fileCount++) {
                for (Key key : keys) {
                    writer.addRow(new Row(key, new Version(1, 1), new byte[1], 1, List.of()));
                }
                writer.finishFiles();
            }
            return finishes
                    ? writer.finishSegment(0, 1, CHAIN.shards().getFirst().generation(), false)
                    : null;
        }
    }

    private static ClusterMap splitShard() {
        Shard parent = MAP.getShards().getFirst();
        List<Ring.Slice> slices = List.of(new Ring.Slice(0, 0), new Ring.Slice(Locator.PARTITION_HASH_COUNT / 2, 1));
        return MAP.createSuccessor(
                MAP.getSites(),
                MAP.getNodes(),
                MAP.getKeyspaces(),
                List.of(new Shard(0, Shard.NO_PARENT, 1, parent.members()), new Shard(1, 0, 1, parent.members())),
                MAP.getRings().stream()
                        .map(ring -> new Ring(ring.keyspaceTag(), ring.homeTag(), slices))
                        .toList());
    }
}
