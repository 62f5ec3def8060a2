package io.causalkv.bench.admin;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.ClientBuilder;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Address;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.security.ClientCredentials;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * How to reach a cluster. The user needs the admin right, and the right to write the workload's keyspaces.
 *
 * @param timeout the time limit of an operation of the workload
 */
public record ClusterAccess(List<Address> seeds, ClientCredentials credentials, Duration timeout) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(EngineConfig.DEFAULT.timeoutMicros() / 1000);

    public static ClusterAccess ofLocal(LocalCluster cluster, Duration timeout) throws IOException {
        List<Address> seeds =
                cluster.getSeedAddresses().stream().map(Address::parseText).toList();
        return new ClusterAccess(seeds, cluster.readCredentials(), timeout);
    }

    public EngineConfig createEngineConfig() {
        return EngineConfig.DEFAULT
                .withSeeds(seeds)
                .withCredentials(credentials.user(), credentials.password())
                .withTimeoutMicros(TimeUnit.MICROSECONDS.convert(timeout));
    }

    /** Returns a client of the public API at {@code site}. */
    public CausalKvClient connectClient(String site) {
        ClientBuilder builder = CausalKvClient.createBuilder()
                .setSeeds(seeds)
                .setSite(site)
                .setCredentials(credentials.user(), credentials.password())
                .setTimeout(timeout);
        SslContext sslContext = credentials.sslContext();
        return (sslContext == null ? builder : builder.setSslContext(sslContext)).connect();
    }

    AdminClient connectNode(Endpoint endpoint, Duration replyTimeout) throws IOException {
        return AdminClient.connect(credentials.openConnection(endpoint, replyTimeout));
    }
}
