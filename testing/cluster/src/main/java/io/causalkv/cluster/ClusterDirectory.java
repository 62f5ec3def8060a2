package io.causalkv.cluster;

import io.causalkv.cluster.ClusterState.LocalNode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.server.admin.Json;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.server.security.SecurityStore;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.LockFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** The files of a local cluster. They hold all its state, so any number of processes can operate on one cluster. */
final class ClusterDirectory {
    private static final int REPORTED_LOG_LINES = 15;
    static final String MAP_FILE_NAME = "cluster-map.bin";
    static final String CONFIG_FILE_NAME = "node.yaml";

    private final Path root;

    /** A change of the state. */
    interface Update {
        void apply(ClusterState state) throws IOException;
    }

    ClusterDirectory(Path root) {
        this.root = root.toAbsolutePath().normalize();
    }

    Path getRoot() {
        return root;
    }

    Path getRulesFile() {
        return root.resolve("emulation.json");
    }

    /** Returns the location of the secrets, which exist only in a secure cluster. */
    SecurityStore getSecurityStore() {
        return new SecurityStore(root.resolve("security"));
    }

    ClientCredentials readCredentials() throws IOException {
        SecurityStore store = getSecurityStore();
        return store.exists() ? store.readCredentials(SecurityStore.ADMIN_USER) : ClientCredentials.NONE;
    }

    Path getJvmOptionsFile() {
        return root.resolve("jvm.options");
    }

    Path getNodeDirectory(LocalNode local) {
        return root.resolve("nodes").resolve(local.directoryName());
    }

    Path getDataDirectory(LocalNode local) {
        return getNodeDirectory(local).resolve("data");
    }

    Path getConfigFile(LocalNode local) {
        return getNodeDirectory(local).resolve(CONFIG_FILE_NAME);
    }

    Path getLogFile(LocalNode local) {
        return getNodeDirectory(local).resolve("node.log");
    }

    /** The message has the end of the node's log, because a temporary cluster deletes the file. */
    IOException createNodeFailure(LocalNode local, String problem) throws IOException {
        List<String> lines = new String(Files.readAllBytes(getLogFile(local)), StandardCharsets.UTF_8)
                .lines()
                .toList();
        String tail = String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size()));
        return new IOException(
                "node %s %s. The end of %s:\n%s".formatted(local.getName(), problem, getLogFile(local), tail));
    }

    boolean containsCluster() {
        return Files.exists(root.resolve(MAP_FILE_NAME)) && Files.exists(getStateFile());
    }

    ClusterMap readMap() throws IOException {
        return ClusterMapCodec.fromBytes(Files.readAllBytes(root.resolve(MAP_FILE_NAME)));
    }

    void writeMap(ClusterMap map) throws IOException {
        Disk.replaceFile(root.resolve(MAP_FILE_NAME), ClusterMapCodec.toBytes(map));
    }

    ClusterState readState() throws IOException {
        if (!Files.exists(getStateFile())) {
            return ClusterState.createEmpty();
        }
        ClusterState state = Json.decode(Files.readAllBytes(getStateFile()), ClusterState.class);
        if (state.formatVersion() != ClusterState.FORMAT_VERSION) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "%s has format_version %d; expected %d",
                    getStateFile(),
                    state.formatVersion(),
                    ClusterState.FORMAT_VERSION));
        }
        return state;
    }

    /** Applies {@code update} under an exclusive lock. It is saved even if it fails, so that no pid is forgotten. */
    ClusterState updateState(Update update) throws IOException {
        var updated = new AtomicReference<ClusterState>();
        LockFile.runLocked(root, "cluster.lock", () -> {
            ClusterState state = readState();
            try {
                update.apply(state);
            } finally {
                writeState(state);
            }
            updated.set(state);
        });
        return Objects.requireNonNull(updated.get());
    }

    /** Saves progress within an {@link Update}. */
    void writeState(ClusterState state) throws IOException {
        if (!state.nodes().isEmpty()) {
            Disk.replaceFile(getStateFile(), Json.encode(state));
        }
    }

    private Path getStateFile() {
        return root.resolve("cluster.json");
    }
}
