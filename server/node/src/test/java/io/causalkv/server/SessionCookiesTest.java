package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.SessionCookies;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.server.config.EmulationConfig;
import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JDK's cookie store is the browser of a web application at two sites. */
@Tag("process")
class SessionCookiesTest {
    private static final URI SHOP = URI.create("https://shop.test/cart");

    private static TestCluster cluster;
    private static List<CausalKvClient> clients;

    private final CookieManager browser = new CookieManager();

    private record Response(Key writtenKey, List<String> headers) {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.startCluster(
                directory, config -> config.withEmulation(new EmulationConfig(true, directory.resolve("rules.json"))));
        clients = List.of(
                cluster.createClientBuilder(0).connect(),
                cluster.createClientBuilder(2).connect());
    }

    @AfterAll
    static void stopCluster() {
        clients.forEach(CausalKvClient::close);
        cluster.close();
    }

    @Test
    void keepsTheWritesOfARequestWhoseResponseIsOvertaken() throws IOException {
        Key key = Key.of("carts", "alice");
        receiveResponse(sendRequest(0, session -> session.putText(key, "0")));

        List<String> readResponse = sendRequest(0, session -> session.getText(key));
        receiveResponse(sendRequest(0, session -> {
            session.putText(key, "1");
            session.putText(key, "2");
        }));
        receiveResponse(readResponse);

        receiveResponse(
                sendRequest(1, session -> assertThat(session.getText(key)).contains("2")));
        assertThat(browser.getCookieStore().getCookies()).hasSize(1);
    }

    @Test
    void keepsEveryAnsweredWriteInAnyOrderOfResponses() throws IOException {
        var random = new Random(1);
        var pendingResponses = new ArrayList<Response>();
        var answeredKeys = new ArrayList<Key>();
        for (int index = 0; index < 30; index++) {
            Key key = Key.of("carts", "item" + index);
            pendingResponses.add(new Response(key, sendRequest(random.nextInt(2), session -> {
                answeredKeys.forEach(
                        answered -> assertThat(session.getText(answered)).contains("1"));
                session.putText(key, "1");
            })));
            if (pendingResponses.size() == 4) {
                Response response = pendingResponses.remove(random.nextInt(4));
                receiveResponse(response.headers());
                answeredKeys.add(response.writtenKey());
            }
            assertThat(browser.getCookieStore().getCookies()).hasSizeLessThanOrEqualTo(4);
        }
    }

    @Test
    void isExpectedToFailToKeepTheCookiesOfManyParallelResponsesWithin8Kibibytes() throws IOException {
        var responses = new ArrayList<Future<List<String>>>();
        try (var executor = Executors.newFixedThreadPool(30)) {
            for (int index = 0; index < 150; index++) {
                Key key = Key.of("carts", "parallel" + index);
                responses.add(executor.submit(() -> sendRequest(0, session -> session.putText(key, "1"))));
            }
        }
        for (Future<List<String>> response : responses) {
            receiveResponse(response.resultNow());
        }

        assertThat(getCookieHeader().length()).isGreaterThan(8192);
    }

    @Test
    void refusesACorruptCookieUntilANewSessionReplacesIt() throws IOException {
        var cookies = new SessionCookies(clients.getFirst());
        receiveResponse(List.of("ckv.1=corrupt; Path=/", "login=a=b; Path=/", "ckv2.1=other; Path=/"));
        assertThatThrownBy(() -> cookies.resumeSession(getCookieHeader()))
                .isInstanceOfSatisfying(
                        CausalKvException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.TOKEN_INVALID));

        receiveResponse(cookies.createSetCookieHeaders(clients.getFirst().openSession(), getCookieHeader()));

        assertThat(getCookieHeader()).contains("login=a=b", "ckv2.1=other").doesNotContain("corrupt");
        assertThat(sendRequest(0, _ -> {})).as("headers for an unchanged token").isEmpty();
    }

    @Test
    void refusesInvalidSettings() {
        CausalKvClient client = clients.getFirst();
        Duration day = Duration.ofDays(1);
        assertThatThrownBy(() -> new SessionCookies(client, "a;b", day, "Path=/"))
                .hasMessageContaining("name=");
        assertThatThrownBy(() -> new SessionCookies(client, "a", Duration.ZERO, "Path=/"))
                .hasMessageContaining("maxAge=");
        for (String attributes : List.of("Path=/\r\nX: y", "Path=/; max-age=5")) {
            assertThatThrownBy(() -> new SessionCookies(client, "a", day, attributes))
                    .hasMessageContaining("attributes=");
        }
    }

    /** Returns the Set-Cookie headers of the response. */
    private List<String> sendRequest(int clientIndex, Consumer<Session> handler) throws IOException {
        var cookies = new SessionCookies(clients.get(clientIndex));
        String header = getCookieHeader();
        Session session = cookies.resumeSession(header);
        handler.accept(session);
        return cookies.createSetCookieHeaders(session, header);
    }

    private String getCookieHeader() throws IOException {
        return String.join("; ", browser.get(SHOP, Map.of()).get("Cookie"));
    }

    private void receiveResponse(List<String> headers) throws IOException {
        browser.put(SHOP, Map.of("Set-Cookie", headers));
    }
}
