package io.causalkv.server.security;

import io.causalkv.client.model.Address;
import io.causalkv.client.tls.PasswordPolicy;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to connect to a node.
 *
 * @param sslContext null for no TLS
 * @param user empty for no authentication
 */
public record ClientCredentials(@Nullable SslContext sslContext, String user, String password) {
    public static final ClientCredentials NONE = new ClientCredentials(null, "", "");

    public ClientCredentials {
        PasswordPolicy.checkEncrypted(sslContext, user, password);
    }

    /** Connects to whichever node has {@code address}. Use an {@link Endpoint} wherever the cluster is known. */
    public NodeConnection openConnection(Address address, Duration timeout) {
        return openConnection(Endpoint.ofSeed(Endpoint.ANY_CLUSTER, address), timeout);
    }

    public NodeConnection openConnection(Endpoint endpoint, Duration timeout) {
        return NodeConnection.openConnection(endpoint, sslContext, user, password, timeout);
    }

    @Override
    public String toString() {
        return "ClientCredentials[user=" + user + "]";
    }
}
