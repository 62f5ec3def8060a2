package io.causalkv.audit.traffic;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.ClientBuilder;
import io.causalkv.client.model.Address;
import io.causalkv.client.token.TokenKey;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.server.security.SecurityStore;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.SocketFactory;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisConnectionException;

/** Connects to a cluster. If it is secure, that means TLS on every port, the user admin, and signed tokens. */
public final class ClusterAccess {
    public static final ClusterAccess INSECURE =
            new ClusterAccess(ClientCredentials.NONE, List.of(), SocketFactory.getDefault());

    private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(10);

    /** Above the 5 s for which a node retries. */
    private static final int REDIS_TIMEOUT_MILLIS = 7000;

    final ClientCredentials credentials;
    private final List<TokenKey> tokenKeys;
    private final SocketFactory socketFactory;

    private ClusterAccess(ClientCredentials credentials, List<TokenKey> tokenKeys, SocketFactory socketFactory) {
        this.credentials = credentials;
        this.tokenKeys = tokenKeys;
        this.socketFactory = socketFactory;
    }

    /** Reads the directory that {@code causalkv security init} created. */
    public static ClusterAccess readSecrets(Path directory) throws IOException {
        SecurityStore store = SecurityStore.open(directory);
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(store.getNodeFiles().getAuthorityFile().toFile())
                .build();
        return new ClusterAccess(
                store.readCredentials(SecurityStore.ADMIN_USER),
                store.getNodeFiles().readTokenKeys(),
                context.context().getSocketFactory());
    }

    public AdminClient connectAdminClient(Address address) throws IOException {
        return AdminClient.connect(credentials.openConnection(address, ADMIN_TIMEOUT));
    }

    CausalKvClient connectClient(ClusterMap map, String site) {
        ClientBuilder builder = CausalKvClient.createBuilder()
                .setSeeds(map.getNodes().stream().map(Address::of).toList())
                .setSite(site)
                .setTokenKeys(tokenKeys);
        if (credentials.sslContext() != null) {
            builder.setSslContext(credentials.sslContext()).setCredentials(credentials.user(), credentials.password());
        }
        return builder.connect();
    }

    /** Returns an authenticated connection, or throws {@link JedisConnectionException}. */
    Connection connectRedis(Node node) {
        Connection connection = createRedisConnection(node);
        connection.connect();
        if (!credentials.user().isEmpty()) {
            connection.sendCommand(Protocol.Command.AUTH, credentials.user(), credentials.password());
            connection.getMany(1);
        }
        return connection;
    }

    /** Returns a connection that opens its socket at the first command. */
    Connection createRedisConnection(Node node) {
        return new Connection(() -> {
            try {
                return openRedisSocket(node, REDIS_TIMEOUT_MILLIS);
            } catch (IOException e) {
                throw new JedisConnectionException(e);
            }
        });
    }

    private Socket openRedisSocket(Node node, int timeoutMillis) throws IOException {
        Socket socket = socketFactory.createSocket();
        try {
            socket.setTcpNoDelay(true);
            // Sessions reconnect often enough to exhaust the ephemeral ports with sockets in TIME_WAIT.
            socket.setSoLinger(true, 0);
            socket.setSoTimeout(timeoutMillis);
            socket.connect(new InetSocketAddress(node.host(), node.respPort()), timeoutMillis);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }
}
