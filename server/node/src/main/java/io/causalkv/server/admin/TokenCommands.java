package io.causalkv.server.admin;

import io.causalkv.client.token.TokenKey;
import io.causalkv.core.wire.TokenKeysCodec;
import io.causalkv.server.security.Principal;
import io.causalkv.server.security.TokenAuthority;
import java.util.List;

/** The commands for a Java client, which signs and verifies the tokens of its own user. */
public record TokenCommands(TokenAuthority authority) {
    public void registerCommands(AdminRegistry registry) {
        registry.registerUserCommand(TokenKeysCodec.COMMAND, (principal, _) -> encodeKeys(principal));
        registry.registerUserCommand(TokenKeysCodec.EXCHANGE_COMMAND, this::exchangeToken);
    }

    private byte[] encodeKeys(Principal principal) {
        return TokenKeysCodec.encodeSecrets(
                getKeys(principal).stream().map(TokenKey::getSecret).toList());
    }

    /** The client checks the token's time when it decodes the result. */
    private byte[] exchangeToken(Principal principal, byte[] token) {
        return authority.createCodec(getKeys(principal)).encodeBytes(authority.decodeToken(principal, token, 0));
    }

    private List<TokenKey> getKeys(Principal principal) {
        return authority.security().getTokenIssuers().getClientKeys(principal);
    }
}
