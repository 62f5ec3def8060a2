package io.causalkv.server.admin;

import io.causalkv.client.token.TokenKey;
import io.causalkv.core.wire.TokenKeysCodec;
import io.causalkv.server.security.NodeSecurity;
import io.causalkv.server.security.Principal;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the token keys to a Java client, which signs and verifies tokens itself. The signature protects a token from
 * the application's end users. It does not restrict the cluster's users, who can send any context to the native port.
 */
public record TokenKeysCommand(NodeSecurity security) implements AdminCommand {
    @Override
    public CompletableFuture<byte[]> execute(byte[] payload) {
        return CompletableFuture.completedFuture(TokenKeysCodec.encodeSecrets(
                security.getTokenKeys().stream().map(TokenKey::getSecret).toList()));
    }

    @Override
    public void checkAccess(Principal principal, byte[] payload) {
        principal.checkAnyRight();
    }
}
