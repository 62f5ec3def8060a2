package io.causalkv.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreErrorsTest {
    private static final S3Credentials CREDENTIALS = new S3Credentials("id", "secret", "");

    @ParameterizedTest
    @CsvSource({
        "507, XMinioStorageFull, true",
        "403, QuotaExceeded, true",
        "404, NoSuchBucket, true",
        "400, RequestTimeout, false",
        "500, InternalError, false"
    })
    void namesTheErrorOfAnS3ServerAndWhetherItIsFinal(int status, String code, boolean isFinal) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                byte[] body = ("<Error><Code>" + code + "</Code><Message>the cause</Message></Error>")
                        .getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(status, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        String url = "s3://bucket/shop?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort();
        try (ObjectStore store = StoreUrl.openStore(url, CREDENTIALS)) {
            assertThatIOException()
                    .isThrownBy(() -> store.putObject("data/1", new byte[100]))
                    .withMessage("cannot write s3://bucket/shop/data/1: HTTP " + status + " " + code + ": the cause")
                    .matches(error -> (error instanceof StoreRefusedException) == isFinal);
        } finally {
            server.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "s3://bucket/shop, needs an http or https endpoint",
        "s3://bucket?endpoint=127.0.0.1, needs an http or https endpoint",
        "s3://bucket?endpoint=http://127.0.0.1&regoin=eu, the parameter 'regoin'",
        "s3://id:secret@bucket?endpoint=http://127.0.0.1, a repository must be",
        "file://relative/path, a repository must be",
        "gs://bucket, a repository must be",
        "file:///with space, invalid URL"
    })
    void refusesAnInvalidUrl(String url, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> StoreUrl.openStore(url, CREDENTIALS))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void namesTheErrorOfAServerThatRefusesAnUploadByItsHeaders() throws IOException {
        try (var server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
                ObjectStore store = StoreUrl.openStore(
                        "s3://bucket?endpoint=http://127.0.0.1:" + server.getLocalPort(), CREDENTIALS)) {
            Thread.startVirtualThread(new FutureTask<>(() -> refuseUpload(server)));

            assertThatIOException()
                    .isThrownBy(() -> store.putObject("data/1", new byte[4 << 20]))
                    .withMessageEndingWith("HTTP 403 ExpiredToken: the cause");
        }
    }

    @Test
    void listsEveryObjectButNoEntryOfAFileServer(@TempDir Path directory) throws IOException {
        Files.createDirectories(directory.resolve("data/.snapshot/hourly"));
        Files.createFile(Files.createDirectories(directory.resolve("data/1")).resolve(".nfs0001"));
        List<String> names =
                IntStream.range(0, 1500).mapToObj(index -> "data/1/" + index).toList();
        for (String name : names) {
            Files.createFile(directory.resolve(name));
        }

        assertThat(StoreUrl.openStore("file://" + directory, S3Credentials.NONE).listObjects("data"))
                .extracting(ObjectStore.Entry::name)
                .containsExactlyInAnyOrderElementsOf(names);
    }

    @Test
    void refusesABucketWithoutCredentials() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> StoreUrl.openStore("s3://bucket?endpoint=http://127.0.0.1", S3Credentials.NONE))
                .withMessageContaining("AWS_ACCESS_KEY_ID");
    }

    @Test
    void keepsAnExistingFileAndStaysInsideItsDirectory(@TempDir Path directory) throws IOException {
        var store = new DirectoryStore(directory.resolve("store"));

        assertThat(store.putIfAbsent("backups/1", new byte[] {1})).isTrue();
        assertThat(store.putIfAbsent("backups/1", new byte[] {2})).isFalse();

        assertThat(directory.resolve("store/backups/1")).hasBinaryContent(new byte[] {1});
        assertThat(directory.resolve("store/backups")).isDirectoryNotContaining("glob:**.tmp");
        assertThatIOException().isThrownBy(() -> store.putObject("data/../../outside", new byte[1]));
    }

    private static boolean refuseUpload(ServerSocket server) throws IOException {
        try (Socket socket = server.accept()) {
            var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
            assertThat(input.lines().takeWhile(line -> !line.isEmpty())).contains("Expect: 100-continue");
            String body = "<Error><Code>ExpiredToken</Code><Message>the cause</Message></Error>";
            socket.getOutputStream()
                    .write(("HTTP/1.1 403 Forbidden\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                            .getBytes(StandardCharsets.UTF_8));
            return true;
        }
    }
}
