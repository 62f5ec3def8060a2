package io.causalkv.server.security;

import io.causalkv.client.model.Address;
import io.causalkv.client.tls.PasswordPolicy;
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

    public NodeConnection openConnection(Address address, Duration timeout) {
        return NodeConnection.openConnection(address, sslContext, user, password, timeout);
    }

    @Override
    public String toString() {
        return "ClientCredentials[user=" + user + "]";
    }
}
