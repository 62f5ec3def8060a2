package io.causalkv.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TimeLimitedStoreTest {
    private static final S3Credentials CREDENTIALS = new S3Credentials("id", "secret", "");
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    /** It exceeds the buffers of both sockets. */
    private static final int LARGE_OBJECT_BYTES = 32 << 20;

    /** A wait for it ignores interruptions, as a call to a hung file system does. */
    private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();

    private final AtomicInteger requestCount = new AtomicInteger();
    private HttpServer server;

    @AfterEach
    void stopServer() {
        testEnd.complete(true);
        if (server != null) {
            server.stop(0);
        }
    }

    @Test
    void abandonsAnUploadThatTheServerStopsReading() throws IOException {
        try (ObjectStore store = openStore(_ -> testEnd.join(), IDLE_TIMEOUT, Duration.ZERO)) {
            assertThatIOException()
                    .isThrownBy(() -> store.putObject("data/1", new byte[LARGE_OBJECT_BYTES]))
                    .withMessage("cannot write s3://bucket/data/1: no progress for 2 s");
        }
    }

    @Test
    void abandonsCallsThatIgnoreInterruptionsAndBoundsTheirNumber() {
        var runner = new CallRunner(
                "file:///hung", Thread.ofPlatform().daemon().factory(), Duration.ofMillis(1), Duration.ZERO);
        for (int count = 0; count < 64; count++) {
            assertThatIOException()
                    .isThrownBy(() -> runner.runCall("read", _ -> testEnd.join()))
                    .withMessageContaining("no progress");
        }

        assertThatIOException()
                .isThrownBy(() -> runner.runCall("read", _ -> testEnd.join()))
                .withMessageContaining("64 earlier calls");
    }

    @Test
    void endsAStalledUploadWhenItsCallerIsInterrupted() throws IOException {
        Thread caller = Thread.currentThread();
        HttpHandler handler = _ -> {
            caller.interrupt();
            testEnd.join();
        };
        try (ObjectStore store = openStore(handler, LONG_TIMEOUT, LONG_TIMEOUT)) {
            assertThatIOException()
                    .isThrownBy(() -> store.putObject("data/1", new byte[LARGE_OBJECT_BYTES]))
                    .isInstanceOf(InterruptedIOException.class);
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void repeatsAPutForLongerThanTheClientDoes() throws IOException {
        HttpHandler handler = exchange -> {
            exchange.getRequestBody().readAllBytes();
            boolean isRefused = requestCount.incrementAndGet() <= 4;
            sendResponse(exchange, isRefused ? 500 : 200, isRefused ? "<Error><Code>InternalError</Code></Error>" : "");
        };
        try (ObjectStore store = openStore(handler, LONG_TIMEOUT, LONG_TIMEOUT)) {
            store.putObject("data/1", new byte[1]);
        }

        assertThat(requestCount).hasValue(5);
    }

    @Test
    void continuesAReadWhoseConnectionEnds() throws IOException {
        byte[] expected = new byte[3 << 20];
        new SplittableRandom(1).nextBytes(expected);
        HttpHandler handler = exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, expected.length);
                exchange.getResponseBody()
                        .write(expected, 0, requestCount.incrementAndGet() == 1 ? 3 << 19 : expected.length);
            }
        };
        try (ObjectStore store = openStore(handler, LONG_TIMEOUT, LONG_TIMEOUT);
                InputStream input = store.openObject("data/1")) {
            assertThat(input.readAllBytes()).isEqualTo(expected);
        }
    }

    @Test
    void doesNotRepeatACallToAnEndpointThatHasNeverAnswered() throws IOException {
        try (ObjectStore store = openStore(HttpExchange::close, LONG_TIMEOUT, Duration.ofDays(1))) {
            server.stop(0);

            assertThatIOException().isThrownBy(() -> store.openObject("data/1")).withMessageContaining("refused");
        }
    }

    private ObjectStore openStore(HttpHandler handler, Duration idleTimeout, Duration retryTimeout) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", handler);
        server.start();
        String url =
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort();
        return new TimeLimitedStore(
                StoreUrl.createStore(url, CREDENTIALS),
                new CallRunner(url, Thread.ofVirtual().factory(), idleTimeout, retryTimeout));
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }
}
