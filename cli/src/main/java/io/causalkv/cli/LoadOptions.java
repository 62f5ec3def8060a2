package io.causalkv.cli;

import io.causalkv.backup.Progress;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.client.CausalKvClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin of the commands that write many items: {@code import} and {@code backup restore}. */
final class LoadOptions {
    private static final int MAX_CLIENT_THREADS = 4;

    @Option(
            names = "--progress-directory",
            paramLabel = "DIR",
            defaultValue = "${env:XDG_STATE_HOME:-${sys:user.home}/.local/state}/causalkv",
            description = "Where to record which items are saved. Default: ~/.local/state/causalkv.")
    private Path progressDirectory;

    @Option(
            names = "--retry-seconds",
            paramLabel = "N",
            description =
                    "How long to retry unwritable shards after all others are complete. Default: ${DEFAULT-VALUE}.")
    private int retrySeconds = 60;

    @Option(
            names = "--max-rate",
            paramLabel = "N",
            description = "Write at most N items a second. Default: as many as the nodes admit.")
    private long maxItemsPerSecond;

    @Option(
            names = "--allow-relocation",
            paramLabel = "KEYSPACE",
            description = "Write this restricted keyspace although the cluster allows it in other regions. Repeatable.")
    private Set<String> relocatableKeyspaces = new HashSet<>();

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    static CausalKvClient connectClient(ConnectionOptions connection) throws IOException {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_CLIENT_THREADS);
        return connection.connectClient(builder -> builder.setThreadCount(threadCount));
    }

    LoadTarget createTarget(ConnectionOptions connection, CausalKvClient client, Progress progress) throws IOException {
        if (retrySeconds < 0 || maxItemsPerSecond < 0) {
            throw new IllegalArgumentException("--retry-seconds and --max-rate must not be negative");
        }
        return new LoadTarget(
                SeedSelector.fetchMap(connection),
                client,
                connection.createConnector(),
                connection.getUser(),
                ((CausalKvCommand) command.root().userObject()).getStartNanos(),
                progressDirectory,
                Duration.ofSeconds(retrySeconds),
                maxItemsPerSecond,
                relocatableKeyspaces,
                progress);
    }
}
