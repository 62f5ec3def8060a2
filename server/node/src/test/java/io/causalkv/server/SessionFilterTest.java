package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.SessionFilter;
import io.causalkv.core.Key;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterRegistration;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.apache.catalina.Context;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.descriptor.web.ErrorPage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The filter in Tomcat. The query of a request selects how its handler ends the response. */
@Tag("process")
class SessionFilterTest {
    private static final AtomicReference<String> LAST_TOKEN = new AtomicReference<>();

    private static TestCluster cluster;
    private static CausalKvClient client;
    private static Tomcat tomcat;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        cluster = TestCluster.startCluster(directory, UnaryOperator.identity());
        client = cluster.createClientBuilder(0).connect();
        tomcat = new Tomcat();
        tomcat.setBaseDir(directory.resolve("tomcat").toString());
        tomcat.setPort(0);
        tomcat.getConnector().setProperty("address", "127.0.0.1");
        Context context = tomcat.addContext("", null);
        Tomcat.addServlet(context, "shop", new ShopServlet()).setAsyncSupported(true);
        context.addServletMappingDecoded("/*", "shop");
        var errorPage = new ErrorPage();
        errorPage.setLocation("/error");
        context.addErrorPage(errorPage);
        context.addServletContainerInitializer(
                (_, servletContext) -> {
                    FilterRegistration.Dynamic filter = servletContext.addFilter("session", new SessionFilter(client));
                    filter.setAsyncSupported(true);
                    filter.addMappingForUrlPatterns(EnumSet.allOf(DispatcherType.class), false, "/*");
                },
                null);
        tomcat.start();
    }

    @AfterAll
    static void stopServers() throws Exception {
        tomcat.stop();
        tomcat.destroy();
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "empty",
                "writer",
                "stream",
                "flush",
                "redirect",
                "error",
                "exception",
                "reset",
                "async",
                "dispatch"
            })
    void setsOneCookieWithTheLastToken(String ending) throws Exception {
        List<String> headers = sendRequest(ending, "login=1");

        assertThat(headers)
                .filteredOn(header -> header.startsWith("ckv."))
                .singleElement()
                .asString()
                .contains("=" + LAST_TOKEN.get() + ";");
        assertThat(headers.contains("theme=dark")).isEqualTo(!ending.equals("reset"));
    }

    @Test
    void mergesTheCookiesOfParallelRequestsAndExpiresAnInvalidOne() throws Exception {
        String first = getCookie(sendRequest("empty", "login=1"));
        String second = getCookie(sendRequest("empty", "login=1"));
        Session expected = client.resumeSession(first.split("=", 2)[1]);
        expected.importToken(second.split("=", 2)[1]);

        List<String> headers = sendRequest("resume", first + "; ckv.bad=corrupt; " + second);

        assertThat(getCookie(headers)).endsWith("=" + expected.exportToken());
        assertThat(headers).anyMatch(header -> header.startsWith("ckv.bad=; Max-Age=0"));
    }

    @Test
    void leavesTheCookiesOfARequestThatUsesNoSession() throws Exception {
        assertThat(sendRequest("unused", "ckv.bad=corrupt")).isEmpty();
    }

    private static String getCookie(List<String> headers) {
        return headers.stream()
                .filter(header -> header.startsWith("ckv.") && !header.contains("Max-Age=0"))
                .findFirst()
                .orElseThrow()
                .split(";", 2)[0];
    }

    private static List<String> sendRequest(String query, String cookies) throws Exception {
        var uri = URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort() + "/?" + query);
        try (HttpClient browser = HttpClient.newHttpClient()) {
            return browser.send(
                            HttpRequest.newBuilder(uri)
                                    .header("Cookie", cookies)
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .headers()
                    .allValues("Set-Cookie");
        }
    }

    private static final class ShopServlet extends HttpServlet {
        private static final long serialVersionUID = 1;

        @Override
        protected void doGet(HttpServletRequest request, HttpServletResponse response) throws IOException {
            String query = request.getQueryString();
            if (request.getDispatcherType() != DispatcherType.REQUEST || query.equals("unused")) {
                return;
            }
            Session session = SessionFilter.getSession(request);
            if (query.equals("resume")) {
                return;
            }
            response.addHeader("Set-Cookie", "theme=dark");
            writeKey(session);
            switch (query) {
                case "writer" -> {
                    response.getWriter().print("header");
                    writeKey(session);
                    response.getWriter().print("x".repeat(100_000));
                }
                case "stream" -> {
                    response.getOutputStream().write(1);
                    writeKey(session);
                    response.getOutputStream().write(new byte[100_000]);
                }
                case "flush" -> response.flushBuffer();
                case "redirect" -> response.sendRedirect("/cart");
                case "error" -> response.sendError(409);
                case "exception" -> throw new IllegalStateException("the handler has failed");
                case "reset" -> {
                    response.getWriter().print("discarded");
                    response.reset();
                }
                case "async", "dispatch" -> {
                    AsyncContext context = request.startAsync();
                    context.start(() -> {
                        writeKey(session);
                        if (query.equals("async")) {
                            context.complete();
                        } else {
                            context.dispatch();
                        }
                    });
                }
                default -> {}
            }
        }

        private static void writeKey(Session session) {
            session.putText(Key.of("carts", "item" + System.nanoTime()), "1");
            LAST_TOKEN.set(session.exportToken());
        }
    }
}
