package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ExpiringItemsTest {
    private static final String TOPOLOGY = "sites: {a: , b: , c: }";
    private static final Key PERMANENT_KEY = Key.of("carts", "permanent");
    private static final Key EXPIRING_KEY = Key.of("carts", "expiring");
    private static final Key EXPIRED_KEY = Key.of("carts", "expired");
    private static final Key CLEARED_FIELD_KEY = Key.of("carts", null, "hash", "cleared");
    private static final Key LATER_FIELD_KEY = Key.of("carts", null, "hash", "later");

    @Test
    void keepsExpiriesThroughABackupARestoreAnExportAndAnImport(@TempDir Path directory) throws Exception {
        BackupDirectory backup;
        Instant expiryTime;
        try (LocalCluster cluster = BackupFixtures.startCluster(TOPOLOGY);
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            Session session = client.openSession();
            session.putText(PERMANENT_KEY, "1");
            session.putText(EXPIRING_KEY, "2", Duration.ofHours(1));
            session.putText(EXPIRED_KEY, "overwritten");
            session.putText(EXPIRED_KEY, "3", Duration.ofMillis(1));
            // The rows that a hash has after it has expired, been written again and made permanent.
            long clearedThrough = session.putText(CLEARED_FIELD_KEY, "4").timestamp();
            session.putText(LATER_FIELD_KEY, "5");
            session.putValue(
                    PartitionHeader.createHeaderKey(LATER_FIELD_KEY),
                    PartitionHeader.encodeHeader(clearedThrough, Versioned.NO_EXPIRY));
            expiryTime = session.getValue(EXPIRING_KEY).getExpiryTime().orElseThrow();
            BackupFixtures.waitUntil(() -> !session.getValue(EXPIRED_KEY).isFound());
            backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
        }
        Path exported = directory.resolve("carts.jsonl");
        assertThat(Exporter.exportItems(backup, Set.of(), Set.of(), exported, directory, Progress.IGNORED))
                .isEqualTo(3);
        Files.writeString(
                exported,
                Files.readString(exported).replace("carts/", "imported/")
                        + "{\"key\":\"imported/past\",\"value\":\"4\",\"expires_at\":\"2001-01-01T00:00:00+01:00\"}");

        try (LocalCluster cluster = BackupFixtures.startCluster(TOPOLOGY);
                CausalKvClient client = BackupFixtures.connectClient(cluster, "b")) {
            new BackupRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreBackup(backup, false);
            new Importer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .importFile(exported, null, _ -> {});

            assertThat(client.openSession()
                            .getValues(List.of(
                                    PERMANENT_KEY,
                                    EXPIRING_KEY,
                                    EXPIRED_KEY,
                                    CLEARED_FIELD_KEY,
                                    LATER_FIELD_KEY,
                                    Key.of("imported", "permanent"),
                                    Key.of("imported", "expiring"),
                                    Key.of("imported", "past"))))
                    .extracting(
                            ReadResult::getText,
                            result -> result.getExpiryTime().orElse(null))
                    .containsExactly(
                            tuple("1", null),
                            tuple("2", expiryTime),
                            tuple(null, null),
                            tuple(null, null),
                            tuple("5", null),
                            tuple("1", null),
                            tuple("2", expiryTime),
                            tuple(null, null));
        }
    }
}
