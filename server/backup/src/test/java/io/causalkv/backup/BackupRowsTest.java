package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.backup.file.BackupBlocks;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.BackupWriter;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PartBuilder;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.SourceRow;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.NodeAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup has two shards, with the purge horizons 50 and 60, and a cut at 100. The cluster has one shard. */
class BackupRowsTest {
    private static final ClusterMap MAP =
            NodeAllocator.allocateNodes(TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}"), 3);
    private static final List<Key> KEYS = IntStream.range(0, 100)
            .mapToObj(index -> Key.of("carts", "key" + index))
            .sorted()
            .toList();

    @TempDir
    Path path;

    @ParameterizedTest
    @CsvSource({"70,70", "0,50"})
    void provesDeletesOnlyUpToItsSettledPositionOrElseItsLowestHorizon(long settledPosition, long expected)
            throws IOException {
        assertThat(listProofs(openBackup(settledPosition)))
                .containsExactly(new DeleteProof(LocatorRanges.FULL, 60, expected));
    }

    @Test
    void returnsTheRowsOfSeveralPartsInKeyOrder() throws IOException {
        BackupRows backup = openBackup(0);
        sendRequest(backup, new MergeRequest.Open(LocatorRanges.FULL));
        var rows = new ArrayList<SourceRow>();
        boolean hasRows = true;
        while (hasRows) {
            hasRows = rows.addAll(((MergeReply.Page) sendRequest(backup, new MergeRequest.Read())).rows());
        }

        assertThat(rows).extracting(SourceRow::getKey).containsExactlyElementsOf(KEYS);
    }

    private BackupRows openBackup(long settledPosition) throws IOException {
        var directory = new BackupDirectory(path);
        try (BackupWriter writer = directory.createWriter()) {
            List<PartBuilder> parts = List.of(writer.createPart(0, 1 << 20), writer.createPart(1, 1 << 20));
            for (int index = 0; index < KEYS.size(); index++) {
                parts.get(index % 2).addItem(new Item(KEYS.get(index), new Version(1, 0), new byte[100_000]));
            }
            Manifest manifest = Manifest.createManifest(
                    MAP.getClusterId(),
                    100,
                    List.of(parts.getFirst().finishPart(), parts.getLast().finishPart()),
                    Map.of(),
                    List.of(50L, 60L));
            writer.writeManifest(settledPosition == 0 ? manifest : manifest.withSettledPosition(settledPosition));
        }
        Manifest manifest = directory.readManifest();
        return new BackupRows(manifest, BackupBlocks.verifyBlocks(directory, manifest, _ -> {}), MAP);
    }

    private static List<DeleteProof> listProofs(BackupRows backup) {
        return ((MergeReply.State) sendRequest(backup, new MergeRequest.Describe()))
                .state()
                .proofs();
    }

    private static MergeReply sendRequest(BackupRows backup, MergeRequest.Operation operation) {
        return backup.sendRequest(new MergeRequest(List.of(0), 0, operation)).join();
    }
}
