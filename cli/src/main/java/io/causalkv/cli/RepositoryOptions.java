package io.causalkv.cli;

import io.causalkv.backup.BackupOptions;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.RepositoryAddress;
import io.causalkv.backup.store.S3Credentials;
import io.causalkv.backup.store.StoreUrl;
import io.causalkv.storage.io.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The mixin for reaching a repository of backups. */
final class RepositoryOptions {
    static final String URL_DESCRIPTION = "file:///SHARED/DIRECTORY or 's3://BUCKET/PREFIX?endpoint=URL&region=NAME'.";
    static final String BACKUP_DESCRIPTION = "The directory of a backup, or the URL of a repository.";

    @Option(
            names = "--s3-access-key-id",
            paramLabel = "ID",
            defaultValue = "${env:AWS_ACCESS_KEY_ID:-}",
            description = "Default: the variable AWS_ACCESS_KEY_ID.")
    private String accessKeyId = "";

    @Option(
            names = "--s3-secret-file",
            paramLabel = "FILE",
            description = "The secret access key. Default: the variables AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.")
    private @Nullable Path secretFile;

    @Option(
            names = "--regional-store",
            paramLabel = "REGION=URL",
            description = "The store for the keyspaces that are restricted to REGION. Backups remember it. Repeatable.")
    private Map<String, String> urlsByRegion = new TreeMap<>();

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    Repository openRepository(String url) throws IOException {
        // The commands that have this option define it in different mixins.
        int retrySeconds = command.commandLine().getParseResult().matchedOptionValue("--retry-seconds", (int)
                BackupOptions.DEFAULT.retryTimeout().toSeconds());
        if (urlsByRegion.containsKey(RepositoryAddress.MAIN_REGION)) {
            throw new IllegalArgumentException("--regional-store needs a region, as in eu=URL");
        }
        S3Credentials credentials = secretFile == null
                ? new S3Credentials(accessKeyId, getVariable("AWS_SECRET_ACCESS_KEY"), getVariable("AWS_SESSION_TOKEN"))
                : new S3Credentials(accessKeyId, TextFile.readText(secretFile).strip(), "");
        return new Repository(RepositoryAddress.of(url, urlsByRegion, credentials), Duration.ofSeconds(retrySeconds));
    }

    /** Returns {@code backup}, which is no {@linkplain StoreUrl#isUrl URL}, as a path, and refuses {@code repositoryOnlyOptions}. */
    Path parseDirectory(String backup, String... repositoryOnlyOptions) {
        var parsed = command.commandLine().getParseResult();
        Stream.concat(Stream.of(repositoryOnlyOptions), Stream.of("--regional-store"))
                .filter(parsed::hasMatchedOption)
                .forEach(name -> {
                    throw new IllegalArgumentException(name + " applies only to a repository: " + URL_DESCRIPTION);
                });
        Path directory = Path.of(backup);
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new ParameterException(command.commandLine(), "BACKUP " + directory + " is not a directory");
        }
        if (Files.exists(directory.resolve(Repository.IDENTITY_NAME))) {
            throw new IllegalArgumentException(directory + " is a repository; name it as "
                    + directory.toAbsolutePath().toUri());
        }
        return directory;
    }

    private static String getVariable(String name) {
        return Objects.requireNonNullElse(System.getenv(name), "");
    }
}
