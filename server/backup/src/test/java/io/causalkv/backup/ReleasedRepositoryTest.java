package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.RepositoryAddress;
import io.causalkv.backup.store.S3Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.4.0 has written the repository: a full backup, and an increment with a put and a delete. */
class ReleasedRepositoryTest {
    private static final Path ROOT = Path.of("src/test/resources/release-0.4.0");

    @Test
    void readsTheRowsAndTheCursorsOfAChainWithARegionalStore(@TempDir Path path) throws IOException {
        var directory = new BackupDirectory(path);
        var values = new HashMap<String, String>();
        try (var repository = new Repository(RepositoryAddress.of(
                ROOT.resolve("main").toUri().toString(),
                Map.of("eu", ROOT.resolve("eu").toUri().toString()),
                S3Credentials.NONE))) {
            BackupSummary backup = repository.findBackup(null);
            Manifest manifest = new BackupConverter(
                            repository, repository.readContents(backup), backup.cutPosition(), Progress.IGNORED)
                    .writeBackup(directory, _ -> true);
            directory.readItems(
                    manifest,
                    item -> values.put(
                            item.key().toString(),
                            item.value() == null ? "deleted" : new String(item.value(), StandardCharsets.UTF_8)));

            assertThat(manifest.settledPosition()).isEqualTo(backup.cutPosition());
        }

        assertThat(values)
                .containsEntry("listings/1", "one")
                .containsEntry("profiles/1", "p1")
                .containsEntry("profiles/2", "p2")
                .doesNotContainEntry("listings/2", "two");
    }
}
