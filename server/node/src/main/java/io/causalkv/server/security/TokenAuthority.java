package io.causalkv.server.security;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.Context;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs and verifies tokens for a node's users. Call it on the event loop.
 *
 * <p>A user can sign any context with its own keys. Its token is therefore taken as it is only by a user that can read its
 * writes, whose dependencies it could invent as well. Any other user gets the part of the frontier that covers the token.
 *
 * @param frontierFinder see {@link io.causalkv.protocol.site.SiteSession#findCoveringFrontier}
 */
public record TokenAuthority(
        int clusterId,
        NodeSecurity security,
        BiFunction<Context, Long, @Nullable Context> frontierFinder,
        BooleanSupplier hasLevel5) {
    /** Encodes {@code session} exactly, whatever its size. */
    public String encodeToken(Principal principal, SessionState session) {
        return createCodec(principal).encodeText(session);
    }

    /**
     * Returns the session with which {@code principal} may continue from {@code token}.
     *
     * @throws InvalidInputException as {@link TokenCodec#decodeBytes} does, or with the code REPLICA_BEHIND if the frontier
     *     must cover the token and does not yet
     */
    public SessionState decodeToken(Principal principal, byte[] token, long clusterTimeMicros) {
        SessionState ownSession = createCodec(principal).tryDecodeBytes(token, clusterTimeMicros);
        if (ownSession != null) {
            return ownSession;
        }
        TokenIssuers.Issuer issuer = security.getTokenIssuers().findIssuer(token);
        if (issuer == null) {
            throw new InvalidInputException(
                    ErrorCode.TOKEN_INVALID, "token's signature matches no key of the cluster or of its users");
        }
        SessionState session = createCodec(issuer.keys()).decodeBytes(token, clusterTimeMicros);
        if (principal.canReadWritesOf(issuer.rights())) {
            return session;
        }
        Context covering = frontierFinder.apply(session.getContext(), session.getVersionFloor());
        if (covering == null) {
            throw new InvalidInputException(
                    ErrorCode.REPLICA_BEHIND,
                    "the token is from a user whose writes this user cannot read, and it depends on writes that not all"
                            + " live replicas hold");
        }
        return new SessionState(covering, session.getVersionFloor(), session.getStartMicros());
    }

    private TokenCodec createCodec(Principal principal) {
        return createCodec(security.getTokenIssuers().getNodeKeys(principal));
    }

    public TokenCodec createCodec(List<TokenKey> keys) {
        return new TokenCodec(clusterId, () -> keys, false, hasLevel5);
    }
}
