package io.causalkv.server.security;

import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The cluster's token keys, which no client gets, and the keys that each user derives from them. Immutable. */
public final class TokenIssuers {
    static final TokenIssuers NONE = new TokenIssuers(List.of(), List.of());

    /** Whoever signs with {@code keys} has {@code rights}. */
    record Issuer(List<TokenKey> keys, Map<String, Right> rights) {}

    private final Issuer cluster;
    private final Map<String, Issuer> issuersByUserName;

    TokenIssuers(List<TokenKey> clusterKeys, List<User> users) {
        cluster = new Issuer(clusterKeys, Map.of(Principal.ALL_KEYSPACES, Right.ADMIN));
        issuersByUserName = users.stream()
                .collect(Collectors.toUnmodifiableMap(
                        User::name, user -> new Issuer(deriveKeys(user.name()), user.rights())));
    }

    /** Returns the keys with which a client of {@code principal} signs. Only a node gets the cluster's. */
    public List<TokenKey> getClientKeys(Principal principal) {
        if (principal == Principal.UNRESTRICTED) {
            return cluster.keys;
        }
        Issuer issuer = issuersByUserName.get(principal.getName());
        // A command of a user that has just been removed may still be running.
        return issuer == null ? deriveKeys(principal.getName()) : issuer.keys;
    }

    private List<TokenKey> deriveKeys(String userName) {
        return cluster.keys.stream().map(key -> key.deriveKey(userName)).toList();
    }

    /**
     * Returns the keys with which a node signs for {@code principal}. Every user trusts a writer of all keyspaces, so
     * its tokens have the cluster's signature, which an application with a copy of those keys can verify.
     */
    List<TokenKey> getNodeKeys(Principal principal) {
        return principal.writesAllKeyspaces() ? cluster.keys : getClientKeys(principal);
    }

    @Nullable
    Issuer findIssuer(byte[] token) {
        if (TokenCodec.isSignedWith(token, cluster.keys)) {
            return cluster;
        }
        return issuersByUserName.values().stream()
                .filter(issuer -> TokenCodec.isSignedWith(token, issuer.keys))
                .findAny()
                .orElse(null);
    }
}
