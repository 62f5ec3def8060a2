package io.causalkv.cli;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.ClientBuilder;
import io.causalkv.client.model.Address;
import io.causalkv.client.tls.AuthorityFile;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.map.Node;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.storage.io.TextFile;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for reaching a running cluster: its addresses, TLS and credentials. */
public final class ConnectionOptions {
    private static final String PASSWORD_VARIABLE = "CAUSALKV_PASSWORD";

    @Option(names = "--directory", paramLabel = "DIR", description = "The directory of a local cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--seed",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Nodes of the cluster, instead of --directory.")
    private List<String> seeds = new ArrayList<>();

    @Option(names = "--ca", paramLabel = "FILE", description = "Use TLS, and trust the certificates in this PEM file.")
    private @Nullable Path trustedCertificates;

    @Option(names = "--user", paramLabel = "NAME", description = "The user to authenticate as.")
    private String user = "";

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description = "The user's password. Default: the variable " + PASSWORD_VARIABLE + ".")
    private @Nullable Path passwordFile;

    @Option(
            names = "--timeout-ms",
            paramLabel = "N",
            description = "The time limit of a request. Default: ${DEFAULT-VALUE}.")
    private int timeoutMillis = 10_000;

    private int clusterId = Endpoint.ANY_CLUSTER;

    /** Returns the id that all connections expect, or {@link Endpoint#ANY_CLUSTER} until a seed has told it. */
    public int getClusterId() throws IOException {
        if (clusterId == Endpoint.ANY_CLUSTER && directory != null) {
            clusterId = LocalCluster.open(directory).getMap().getClusterId();
        }
        return clusterId;
    }

    void setClusterId(int value) {
        clusterId = value;
    }

    public @Nullable Path getDirectory() {
        return directory;
    }

    /** Returns whether a running cluster was named. */
    public boolean hasCluster() {
        return directory != null || !seeds.isEmpty();
    }

    public List<Address> getSeedAddresses() throws IOException {
        if ((directory == null) == seeds.isEmpty()) {
            throw new IllegalArgumentException("give either --directory or --seed");
        }
        return (directory == null ? seeds : readLocalSeeds(directory))
                .stream().map(Address::parseText).toList();
    }

    /** Returns the credentials of the options. Those of a secure local cluster default to its admin user's. */
    public ClientCredentials readCredentials() throws IOException {
        ClientCredentials defaults = directory == null
                ? ClientCredentials.NONE
                : LocalCluster.open(directory).readCredentials();
        SslContext sslContext = trustedCertificates == null
                ? defaults.sslContext()
                : new AuthorityFile(trustedCertificates).getSslContext();
        if (user.isEmpty()) {
            return new ClientCredentials(sslContext, defaults.user(), defaults.password());
        }
        String password = passwordFile == null
                ? Objects.requireNonNullElse(System.getenv(PASSWORD_VARIABLE), "")
                : TextFile.readText(passwordFile).strip();
        return new ClientCredentials(sslContext, user, password);
    }

    public @Nullable SslContext getSslContext() throws IOException {
        return readCredentials().sslContext();
    }

    public String getUser() throws IOException {
        return readCredentials().user();
    }

    public String getPassword() throws IOException {
        return readCredentials().password();
    }

    public Duration getTimeout() {
        return Duration.ofMillis(timeoutMillis);
    }

    /**
     * Returns a client with these options and those that {@code customizer} sets. Later connections expect its cluster.
     *
     * @throws IllegalArgumentException if the seeds that answer belong to different clusters
     */
    public CausalKvClient connectClient(UnaryOperator<ClientBuilder> customizer) throws IOException {
        ClientBuilder builder = CausalKvClient.createBuilder()
                .setSeeds(getSeedAddresses())
                .setClusterId(getClusterId())
                .setCredentials(getUser(), getPassword())
                .setTimeout(getTimeout());
        SslContext sslContext = getSslContext();
        CausalKvClient client = customizer
                .apply(sslContext == null ? builder : builder.setSslContext(sslContext))
                .connect();
        try {
            if (clusterId == Endpoint.ANY_CLUSTER && seeds.size() > 1) {
                SeedSelector.checkSeeds(this, client.getClusterId());
            }
        } catch (IOException | RuntimeException e) {
            client.close();
            throw e;
        }
        clusterId = client.getClusterId();
        return client;
    }

    /** Returns a function that connects to any node of the map. */
    public Function<Node, NodeConnection> createConnector() throws IOException {
        ClientCredentials credentials = readCredentials();
        if (getClusterId() == Endpoint.ANY_CLUSTER) {
            SeedSelector.connectToBestSeed(this).close();
        }
        return node -> credentials.openConnection(Endpoint.ofNode(clusterId, node), getTimeout());
    }

    NodeConnection connectToSeed(Address address) throws IOException {
        return readCredentials().openConnection(Endpoint.ofSeed(getClusterId(), address), getTimeout());
    }

    private static List<String> readLocalSeeds(Path directory) throws IOException {
        LocalCluster cluster = LocalCluster.open(directory);
        if (cluster.listNodes().stream().allMatch(node -> node.state() == NodeInfo.State.STOPPED)) {
            throw new IOException(
                    "no node of the cluster in %s is running; start it with 'cluster start'".formatted(directory));
        }
        return cluster.getSeedAddresses();
    }
}
