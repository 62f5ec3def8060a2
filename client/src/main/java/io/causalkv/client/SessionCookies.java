package io.causalkv.client;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Carries a browser's session in cookies, with any web framework. Thread-safe.
 *
 * <p>With a single cookie, the response that arrives last overwrites the tokens of parallel requests. Here each token
 * has a cookie name of its own. A request merges all tokens that it brings, and its response expires only those.
 *
 * <pre>{@code
 * String header = request.getHeader("Cookie");
 * Session session = cookies.resumeSession(header);
 * try {
 *     handleRequest(session);
 * } finally {
 *     cookies.createSetCookieHeaders(session, header).forEach(value -> response.addHeader("Set-Cookie", value));
 * }
 * }</pre>
 */
public final class SessionCookies {
    /** RFC 6265 requires no browser to store a larger cookie. */
    private static final int MAX_COOKIE_BYTES = 4096;

    private static final Pattern NAME_PATTERN = Pattern.compile("[\\w-]+");
    private static final Pattern ATTRIBUTES_PATTERN = Pattern.compile("(?i)(?!(.*;)? *(max-age|expires) *=)[ -~]+");
    private static final Set<ErrorCode> INVALID_TOKEN_CODES = Set.of(
            ErrorCode.TOKEN_INVALID,
            ErrorCode.TOKEN_FROM_FUTURE,
            ErrorCode.FOREIGN_CLUSTER,
            ErrorCode.UNSUPPORTED_VERSION);

    private final CausalKvClient client;
    private final String namePrefix;
    private final long maxAgeSeconds;
    private final String attributes;

    /** Uses cookies named {@code ckv.*} that last 30 days, with {@code Path=/; Secure; HttpOnly; SameSite=Lax}. */
    public SessionCookies(CausalKvClient client) {
        this(client, "ckv", Duration.ofDays(30), "Path=/; Secure; HttpOnly; SameSite=Lax");
    }

    /**
     * Uses cookies whose names are {@code name}, a dot and a hash of the token.
     *
     * @param attributes the cookie attributes other than the lifetime. Include a {@code Path} that covers all requests
     */
    public SessionCookies(CausalKvClient client, String name, Duration maxAge, String attributes) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("name='" + name + "' must consist of ASCII letters, digits, _ and -");
        }
        if (maxAge.toSeconds() < 1) {
            throw new IllegalArgumentException("maxAge=" + maxAge + " is below one second");
        }
        if (!ATTRIBUTES_PATTERN.matcher(attributes).matches()) {
            throw new IllegalArgumentException(
                    "attributes='" + attributes + "' must be printable ASCII text without Max-Age or Expires");
        }
        this.client = client;
        this.namePrefix = name + ".";
        this.maxAgeSeconds = maxAge.toSeconds();
        this.attributes = attributes;
    }

    /**
     * Returns a session with the causal past of all tokens in {@code cookieHeader}, or a new session if it has none.
     *
     * @param cookieHeader the request's {@code Cookie} header; join several with a semicolon
     * @throws CausalKvException see {@link Session#importToken}. If that is not retryable, continue with {@link
     *     CausalKvClient#openSession}: {@link #createSetCookieHeaders} then expires the invalid cookies
     */
    public Session resumeSession(@Nullable String cookieHeader) {
        Session session = client.openSession();
        parseTokensByName(cookieHeader).values().forEach(session::importToken);
        return session;
    }

    /** As {@link #resumeSession}, without the tokens that are corrupt or of another cluster. */
    Session resumeValidTokens(String cookieHeader) {
        Session session = client.openSession();
        for (String token : parseTokensByName(cookieHeader).values()) {
            try {
                session.importToken(token);
            } catch (CausalKvException e) {
                if (!INVALID_TOKEN_CODES.contains(e.getCode())) {
                    throw e;
                }
            }
        }
        return session;
    }

    /**
     * Returns the {@code Set-Cookie} values that replace the tokens in {@code cookieHeader} with that of {@code session}.
     * Send them after a failed operation too, because the token records an indeterminate write.
     *
     * <p>If the session depends on more than 10 writes that are not replicated everywhere yet, this waits for them: normally for
     * under half a second, and in an outage for up to 3 seconds.
     *
     * @throws CausalKvException with the retryable code TOO_MANY_DEPENDENCIES if a browser would ignore the cookie for its size.
     *     Answer with an error then, because the browser's session lacks the request's operations
     */
    public List<String> createSetCookieHeaders(Session session, @Nullable String cookieHeader) {
        String token = session.exportCookieToken();
        // Parallel responses with equal tokens share one cookie.
        long tokenHash = UUID.nameUUIDFromBytes(token.getBytes(StandardCharsets.US_ASCII))
                .getLeastSignificantBits();
        String name = namePrefix + Long.toUnsignedString(tokenHash, Character.MAX_RADIX);
        Map<String, String> replacedTokens = parseTokensByName(cookieHeader);
        if (token.equals(replacedTokens.remove(name)) && replacedTokens.isEmpty()) {
            return List.of();
        }
        String cookie = formatCookie(name, token, maxAgeSeconds);
        if (cookie.length() > MAX_COOKIE_BYTES) {
            throw new CausalKvException(new Failure(
                    ErrorCode.TOO_MANY_DEPENDENCIES,
                    "the session's cookie has " + cookie.length() + " bytes; the limit is " + MAX_COOKIE_BYTES));
        }
        var headers = new ArrayList<>(List.of(cookie));
        replacedTokens.keySet().forEach(replacedName -> headers.add(formatCookie(replacedName, "", 0)));
        return headers;
    }

    private String formatCookie(String name, String value, long lifetimeSeconds) {
        return name + "=" + value + "; Max-Age=" + lifetimeSeconds + "; " + attributes;
    }

    private Map<String, String> parseTokensByName(@Nullable String cookieHeader) {
        var tokensByName = new LinkedHashMap<String, String>();
        if (cookieHeader != null) {
            for (String cookie : cookieHeader.split(";", -1)) {
                String[] nameAndValue = cookie.strip().split("=", 2);
                String name = nameAndValue[0];
                // Clients of RFC 2965, such as java.net.CookieManager, quote the value.
                String token = nameAndValue.length < 2 ? "" : nameAndValue[1].replace("\"", "");
                if (!token.isEmpty()
                        && name.startsWith(namePrefix)
                        && NAME_PATTERN
                                .matcher(name.substring(namePrefix.length()))
                                .matches()) {
                    tokensByName.put(name, token);
                }
            }
        }
        return tokensByName;
    }
}
