package io.causalkv.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Whether a node requires TLS and authentication; see docs/security.md.
 *
 * @param directory the node's certificates, users and token-signing keys, or null for no TLS and no authentication
 * @param insecure permits a listen address other than loopback without {@code directory}
 */
public record SecurityConfig(@Nullable Path directory, boolean insecure) {
    public static final SecurityConfig DEFAULT = new SecurityConfig(null, false);
}
