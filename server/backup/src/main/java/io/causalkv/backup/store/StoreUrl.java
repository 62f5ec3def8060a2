package io.causalkv.backup.store;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Opens {@code file:///PATH} and {@code s3://BUCKET/PREFIX?endpoint=URL&region=NAME}. */
public final class StoreUrl {
    private static final String DEFAULT_REGION = "us-east-1";
    private static final Duration S3_IDLE_TIMEOUT = Duration.ofSeconds(30);

    /** It includes the time that a file server takes to make a whole file durable. */
    private static final Duration DIRECTORY_IDLE_TIMEOUT = Duration.ofSeconds(60);

    private StoreUrl() {}

    /** Returns whether {@code text} has a scheme, and so is not meant as a path. */
    public static boolean isUrl(String text) {
        return text.matches("(?s)([a-zA-Z][a-zA-Z0-9+.-]*://|file:/).*");
    }

    /** Returns a store that repeats no call. */
    public static ObjectStore openStore(String url, S3Credentials credentials) {
        return openStore(url, credentials, Duration.ZERO);
    }

    /**
     * Sends no request. Throws {@link IllegalArgumentException} if {@code url} is invalid, or lacks its credentials.
     *
     * @param retryTimeout for how long after its first failure a call is repeated
     */
    public static ObjectStore openStore(String url, S3Credentials credentials, Duration retryTimeout) {
        ObjectStore store = createStore(url, credentials);
        // An interruption closes the socket of a virtual thread, while a hung file system would block its carrier.
        return new TimeLimitedStore(
                store,
                store instanceof S3Store
                        ? new CallRunner(store.getUrl(), Thread.ofVirtual().factory(), S3_IDLE_TIMEOUT, retryTimeout)
                        : new CallRunner(
                                store.getUrl(),
                                Thread.ofPlatform()
                                        .name("backup-store")
                                        .daemon()
                                        .factory(),
                                DIRECTORY_IDLE_TIMEOUT,
                                retryTimeout));
    }

    static ObjectStore createStore(String url, S3Credentials credentials) {
        URI uri = parseUri(url);
        if ("file".equals(uri.getScheme())
                && uri.getRawAuthority() == null
                && uri.getRawQuery() == null
                && !uri.isOpaque()) {
            return new DirectoryStore(Path.of(uri.getPath()));
        }
        if (!"s3".equals(uri.getScheme())
                || uri.getAuthority() == null
                || uri.getAuthority().contains("@")) {
            throw new IllegalArgumentException(
                    "a repository must be file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX?endpoint=URL");
        }
        Map<String, String> parameters = parseParameters(uri);
        URI endpoint = parseUri(parameters.getOrDefault("endpoint", ""));
        if (!Set.of("http", "https").contains(String.valueOf(endpoint.getScheme())) || endpoint.getHost() == null) {
            throw new IllegalArgumentException(url + " needs an http or https endpoint, as in"
                    + " 's3://BUCKET/PREFIX?endpoint=https://s3.example.com&region=eu-west-1'");
        }
        if (credentials.accessKeyId().isEmpty() || credentials.secretAccessKey().isEmpty()) {
            throw new IllegalArgumentException(url + " needs credentials: set AWS_ACCESS_KEY_ID and"
                    + " AWS_SECRET_ACCESS_KEY, or give --s3-access-key-id and --s3-secret-file");
        }
        String prefix = uri.getPath().replaceAll("^/+|/+$", "");
        return new S3Store(
                endpoint,
                parameters.getOrDefault("region", DEFAULT_REGION),
                credentials,
                uri.getAuthority(),
                prefix.isEmpty() ? "" : prefix + "/");
    }

    private static Map<String, String> parseParameters(URI uri) {
        var parameters = new HashMap<String, String>();
        for (String parameter : Objects.requireNonNullElse(uri.getQuery(), "").split("&", -1)) {
            String[] parts = parameter.split("=", 2);
            if (parts.length == 2 && Set.of("endpoint", "region").contains(parts[0]) && !parts[1].isEmpty()) {
                parameters.put(parts[0], parts[1]);
            } else if (!parameter.isEmpty()) {
                throw new IllegalArgumentException(
                        "the URL has the parameter '" + parts[0] + "'; expected endpoint=URL and region=NAME");
            }
        }
        return parameters;
    }

    private static URI parseUri(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("invalid URL: " + e.getMessage(), e);
        }
    }
}
