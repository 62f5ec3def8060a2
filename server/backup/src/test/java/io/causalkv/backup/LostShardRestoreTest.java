package io.causalkv.backup;

import static io.causalkv.backup.BackupFixtures.connectToNode;
import static io.causalkv.backup.BackupFixtures.listKeys;
import static io.causalkv.backup.BackupFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.LostShards;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostShardRestoreTest {
    @TempDir
    Path directory;

    @Test
    void fillsAShardWithNoSurvivorAndKeepsTheNewerWritesAndPurgedDeletesOfOthers() throws Exception {
        try (LocalCluster cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}, d: {}}");
                CausalKvClient client = BackupFixtures.connectClient(cluster, "d")) {
            ClusterMap map = cluster.getMap();
            Node survivor = map.getNodes().getLast();
            Map<Boolean, List<Key>> keysBySurvival = IntStream.range(0, 100)
                    .mapToObj(index -> Key.of("carts", "user" + index))
                    .collect(Collectors.partitioningBy(
                            key -> map.findShard(key.getLocator()).findMember(survivor.id()) != null));
            Key editedKey = keysBySurvival.get(true).getFirst();
            Key deletedKey = keysBySurvival.get(true).getLast();
            List<Key> keys = List.of(keysBySurvival.get(false).getFirst(), editedKey, deletedKey);
            Session session = client.openSession();
            keys.forEach(key -> session.putText(key, "backed up"));
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            session.putText(editedKey, "newer");
            session.deleteValue(deletedKey);
            try (AdminClient admin = AdminClient.connect(connectToNode(survivor))) {
                waitUntil(() -> !listKeys(admin).contains(deletedKey));
            }
            cluster.injectFaults(Stream.of("a", "b", "c")
                    .map(site -> Fault.of(FaultAction.WIPE, "site:" + site))
                    .toList());
            cluster.healAll();
            var lostShards = new LostShards(map, BackupFixtures::connectToNode);
            waitUntil(() -> lostShards.listShardIds().size() == map.getShards().size());
            var restorer =
                    new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED));

            assertThat(restorer.restoreShards(backup)).hasSameSizeAs(map.getShards());

            assertThat(session.getValues(keys))
                    .extracting(ReadResult::getText)
                    .containsExactly("backed up", "newer", null);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreShards(backup))
                    .withMessageContaining("no node reports");
        }
    }
}
