package io.causalkv.monitoring;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.server.NodeContext;
import io.causalkv.server.security.Principal;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers HTTP requests. All are read-only, and with security all but the probes need a user's password. */
final class HttpRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpRoutes.class);
    private static final int RESPONSE_TIMEOUT_SECONDS = 10;
    private static final String BASIC_SCHEME = "Basic ";
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " connect-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

    private final NodeContext node;
    private final StatusCollector collector;
    private final Executor executor;

    HttpRoutes(NodeContext node, StatusCollector collector, Executor executor) {
        this.node = node;
        this.collector = collector;
        this.executor = executor;
    }

    /** Returns a future that never fails. */
    CompletableFuture<FullHttpResponse> handleRequest(HttpRequest request) {
        return routeRequest(request)
                .orTimeout(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(error -> {
                    LOGGER.warn("event=http_request_failed cause=\"{}\"", error.toString());
                    return createText(SERVICE_UNAVAILABLE, "the node did not answer; see its log");
                });
    }

    private CompletableFuture<FullHttpResponse> routeRequest(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return completedFuture(createText(BAD_REQUEST, "malformed request"));
        }
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            FullHttpResponse response = createText(METHOD_NOT_ALLOWED, "this port is read-only");
            response.headers().set(HttpHeaderNames.ALLOW, "GET, HEAD");
            return completedFuture(response);
        }
        String path = new QueryStringDecoder(request.uri()).rawPath();
        return switch (path) {
            case "/health" -> fetchDiagnostics().thenApplyAsync(_ -> createText(OK, "ok"), executor);
            case "/ready" ->
                fetchDiagnostics()
                        .thenApplyAsync(
                                diagnostics -> createReadiness(diagnostics.available() && node.passesReadinessChecks()),
                                executor);
            case "/ready/redis" -> fetchDiagnostics().thenComposeAsync(this::fetchRedisReadiness, executor);
            default -> {
                Principal principal = findPrincipal(request);
                yield principal == null ? completedFuture(createChallenge()) : routeAuthenticated(path, principal);
            }
        };
    }

    private CompletableFuture<FullHttpResponse> routeAuthenticated(String path, Principal principal) {
        return switch (path) {
            case "/" -> completedFuture(readAsset("index.html", "text/html"));
            case "/status.css" -> completedFuture(readAsset("status.css", "text/css"));
            case "/status.js" -> completedFuture(readAsset("status.js", "text/javascript"));
            case "/status.json", "/status-all-nodes.json" ->
                collector
                        .fetchClusterStatusJson(principal, !path.equals("/status.json"))
                        .thenApply(json -> createResponse(OK, "application/json", json));
            case "/metrics" ->
                fetchMetrics().thenApply(text -> createResponse(OK, "text/plain; version=0.0.4", text.getBytes(UTF_8)));
            default ->
                completedFuture(
                        createText(
                                NOT_FOUND,
                                "the paths are /, /status.json, /status-all-nodes.json, /metrics, /health, /ready and /ready/redis"));
        };
    }

    private CompletableFuture<String> fetchMetrics() {
        return node.queryProtocol(ProtocolNode::listShardConditions)
                .thenCompose(shards -> node.fetchStatus()
                        .thenCombineAsync(
                                fetchDiagnostics(),
                                (status, diagnostics) -> NodeMetrics.formatMetrics(node, status, diagnostics, shards),
                                executor));
    }

    private CompletableFuture<NodeDiagnostics> fetchDiagnostics() {
        return node.queryProtocol(ProtocolNode::getDiagnostics);
    }

    /** Returns null if the request has no valid credentials. */
    private @Nullable Principal findPrincipal(HttpRequest request) {
        if (!node.getSecurity().isEnabled()) {
            return Principal.UNRESTRICTED;
        }
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!header.regionMatches(true, 0, BASIC_SCHEME, 0, BASIC_SCHEME.length())) {
            return null;
        }
        try {
            byte[] decoded = Base64.getDecoder().decode(header.substring(BASIC_SCHEME.length()));
            String[] credentials = new String(decoded, UTF_8).split(":", 2);
            return node.getSecurity().authenticate(credentials[0], credentials.length == 2 ? credentials[1] : "");
        } catch (IllegalArgumentException invalidCredentials) {
            return null;
        }
    }

    private CompletableFuture<FullHttpResponse> fetchRedisReadiness(NodeDiagnostics diagnostics) {
        if (!diagnostics.available()) {
            return completedFuture(createReadiness(false));
        }
        return new SiteSessionProbe(node)
                .runHealthCheck()
                .thenApplyAsync(
                        refusal -> refusal.isEmpty()
                                ? createReadiness(true)
                                : createText(SERVICE_UNAVAILABLE, "the site refuses writes without a token"),
                        executor);
    }

    private static FullHttpResponse createReadiness(boolean isReady) {
        return isReady ? createText(OK, "ready") : createText(SERVICE_UNAVAILABLE, "not ready");
    }

    private static FullHttpResponse createChallenge() {
        FullHttpResponse response = createText(UNAUTHORIZED, "a user name and password are required");
        response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"causalkv\", charset=\"UTF-8\"");
        return response;
    }

    private static FullHttpResponse readAsset(String name, String contentType) {
        try (InputStream input = Objects.requireNonNull(HttpRoutes.class.getResourceAsStream(name))) {
            return createResponse(OK, contentType, input.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FullHttpResponse createText(HttpResponseStatus status, String text) {
        return createResponse(status, "text/plain", (text + "\n").getBytes(UTF_8));
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType + "; charset=utf-8")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set("x-content-type-options", "nosniff");
        return response;
    }
}
