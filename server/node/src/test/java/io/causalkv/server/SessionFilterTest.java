package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.SessionCookies;
import io.causalkv.client.SessionFilter;
import io.causalkv.client.model.Mutation;
import io.causalkv.core.Key;
import io.undertow.Undertow;
import io.undertow.server.HttpHandler;
import io.undertow.server.handlers.PathHandler;
import io.undertow.servlet.Servlets;
import io.undertow.servlet.api.DeploymentInfo;
import io.undertow.servlet.api.DeploymentManager;
import io.undertow.servlet.util.ImmediateInstanceFactory;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterRegistration;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.catalina.Context;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.descriptor.web.ErrorPage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The filter in Tomcat and in Undertow. The query of a request selects how its handler ends the response. */
@Tag("process")
class SessionFilterTest {
    private static final List<String> CONTEXT_PATHS =
            List.of("/plain", "/error-page", "/undertow/plain", "/undertow/error-page");
    private static final AtomicReference<String> LAST_TOKEN = new AtomicReference<>();
    private static final AtomicReference<Session> LAST_SESSION = new AtomicReference<>();

    /** Stands for a task that writes after the handler has returned. The timeout starts when this filter has returned too. */
    private static final Filter LATE_WRITE_FILTER = (request, response, chain) -> {
        chain.doFilter(request, response);
        writeKey(SessionFilter.getSession(request));
    };

    private static final Filter THROWING_FILTER = (request, response, chain) -> {
        chain.doFilter(request, response);
        throw new IllegalStateException("the outer filter has failed");
    };

    private static TestCluster cluster;
    private static CausalKvClient client;
    private static Tomcat tomcat;
    private static Undertow undertow;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        cluster = TestCluster.startCluster(directory, UnaryOperator.identity());
        client = cluster.createClientBuilder(0).connect();
        tomcat = new Tomcat();
        tomcat.setBaseDir(directory.resolve("tomcat").toString());
        tomcat.setPort(0);
        tomcat.getConnector().setProperty("address", "127.0.0.1");
        var oversizedCookies = new SessionCookies(client, "ckv", Duration.ofDays(1), "Path=/" + "x".repeat(4096));
        var undertowPaths = new PathHandler();
        for (String path : CONTEXT_PATHS) {
            addShop(undertowPaths, path, new SessionFilter(client));
            addShop(undertowPaths, path + "/oversized_cookie", new SessionFilter(oversizedCookies));
            addShop(undertowPaths, path + "/oversized_include", new SessionFilter(oversizedCookies));
        }
        tomcat.start();
        undertow = Undertow.builder()
                .setIoThreads(1)
                .setWorkerThreads(4)
                .addHttpListener(0, "127.0.0.1", undertowPaths)
                .build();
        undertow.start();
    }

    private static void addShop(PathHandler undertowPaths, String path, SessionFilter sessionFilter)
            throws ServletException {
        if (path.startsWith("/undertow")) {
            undertowPaths.addPrefixPath(path, deployUndertowShop(path, sessionFilter));
        } else {
            addTomcatShop(path, sessionFilter);
        }
    }

    private static HttpHandler deployUndertowShop(String path, SessionFilter sessionFilter) throws ServletException {
        DeploymentInfo deployment = Servlets.deployment()
                .setClassLoader(SessionFilterTest.class.getClassLoader())
                .setContextPath(path)
                .setDeploymentName(path)
                .addServlet(
                        Servlets.servlet("shop", ShopServlet.class, new ImmediateInstanceFactory<>(new ShopServlet()))
                                .addMapping("/*")
                                .setAsyncSupported(true))
                .addFilter(
                        Servlets.filter("late-write", Filter.class, new ImmediateInstanceFactory<>(LATE_WRITE_FILTER))
                                .setAsyncSupported(true))
                .addFilterUrlMapping("late-write", "/timeout/*", DispatcherType.REQUEST)
                .addFilter(Servlets.filter("throwing", Filter.class, new ImmediateInstanceFactory<>(THROWING_FILTER)))
                .addFilterUrlMapping("throwing", "/outer_exception/*", DispatcherType.REQUEST)
                .addFilter(Servlets.filter("session", Filter.class, new ImmediateInstanceFactory<>(sessionFilter))
                        .setAsyncSupported(true));
        for (DispatcherType type : DispatcherType.values()) {
            deployment.addFilterUrlMapping("session", "/*", type);
        }
        if (path.contains("/error-page")) {
            deployment.addErrorPage(Servlets.errorPage("/error"));
        }
        DeploymentManager manager = Servlets.newContainer().addDeployment(deployment);
        manager.deploy();
        return manager.start();
    }

    private static void addTomcatShop(String path, SessionFilter sessionFilter) {
        Context context = tomcat.addContext(path, null);
        Tomcat.addServlet(context, "shop", new ShopServlet()).setAsyncSupported(true);
        context.addServletMappingDecoded("/*", "shop");
        context.addServletContainerInitializer(
                (_, servletContext) -> {
                    FilterRegistration.Dynamic outer = servletContext.addFilter("late-write", LATE_WRITE_FILTER);
                    outer.setAsyncSupported(true);
                    outer.addMappingForUrlPatterns(EnumSet.of(DispatcherType.REQUEST), true, "/timeout/*");
                    servletContext
                            .addFilter("throwing", THROWING_FILTER)
                            .addMappingForUrlPatterns(EnumSet.of(DispatcherType.REQUEST), true, "/outer_exception/*");
                    FilterRegistration.Dynamic filter = servletContext.addFilter("session", sessionFilter);
                    filter.setAsyncSupported(true);
                    filter.addMappingForUrlPatterns(EnumSet.allOf(DispatcherType.class), true, "/*");
                },
                null);
        if (path.startsWith("/error-page")) {
            var errorPage = new ErrorPage();
            errorPage.setLocation("/error");
            context.addErrorPage(errorPage);
        }
    }

    @AfterAll
    static void stopServers() throws Exception {
        undertow.stop();
        tomcat.stop();
        tomcat.destroy();
        client.close();
        cluster.close();
    }

    static Stream<Arguments> listEndings() throws IOException {
        Path table = Path.of(System.getProperty("causalkv.home"), "testing/libraries/response-endings.txt");
        return Files.readAllLines(table).stream()
                .map(line -> line.split(" +", -1))
                .filter(row -> !row[0].equals("#") && row[2].contains("java"))
                .flatMap(row ->
                        CONTEXT_PATHS.stream().map(path -> Arguments.of(row[0], Integer.valueOf(row[1]), path)));
    }

    @ParameterizedTest
    @MethodSource("listEndings")
    void setsOneCookieWithTheLastToken(String ending, int expectedStatus, String contextPath) throws Exception {
        HttpResponse<String> response = sendRequest(contextPath, ending, "login=1");

        List<String> headers = response.headers().allValues("Set-Cookie");
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        boolean isResetByUndertow = contextPath.startsWith("/undertow")
                && List.of("exception", "dispatch_exception", "outer_exception").contains(ending);
        assertThat(headers.contains("theme=dark")).isEqualTo(!ending.equals("reset") && !isResetByUndertow);
        if (ending.equals("include_overflow")) {
            assertThat(response.body()).isEqualTo("<html>" + "x".repeat(100_000) + "</html>");
        }
        if (ending.startsWith("oversized")) {
            assertThat(headers).containsExactly("theme=dark");
            assertThat(response.body()).doesNotContain("saved", "xxx");
            return;
        }
        String token = ending.equals("many_writes") ? LAST_SESSION.get().exportToken() : LAST_TOKEN.get();
        assertThat(headers)
                .filteredOn(header -> header.startsWith("ckv."))
                .singleElement()
                .asString()
                .contains("=" + token + ";", "Max-Age=2592000", "HttpOnly", "SameSite=Lax")
                .containsIgnoringCase("; Secure")
                .containsPattern("; [Pp]ath=/;");
    }

    /** On a slow machine, the wait for replication can end first. */
    @Test
    void setsAShortCookieAfterManyWrites() throws Exception {
        for (int attemptCount = 1;
                getCookie(sendRequest("many_writes", "login=1")).length() >= 300;
                attemptCount++) {
            assertThat(attemptCount).as("attempts with a long cookie").isLessThan(20);
        }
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
        return sendRequest("/error-page", query, cookies).headers().allValues("Set-Cookie");
    }

    private static HttpResponse<String> sendRequest(String contextPath, String query, String cookies) throws Exception {
        int port = contextPath.startsWith("/undertow")
                ? ((InetSocketAddress) undertow.getListenerInfo().getFirst().getAddress()).getPort()
                : tomcat.getConnector().getLocalPort();
        var uri = URI.create("http://127.0.0.1:" + port + contextPath + "/" + query + "/?" + query);
        try (HttpClient browser = HttpClient.newHttpClient()) {
            return browser.send(
                    HttpRequest.newBuilder(uri).header("Cookie", cookies).build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private static void writeKey(Session session) {
        session.putText(Key.of("carts", "item" + System.nanoTime()), "1");
        LAST_TOKEN.set(session.exportToken());
    }

    private static final class ShopServlet extends HttpServlet {
        private static final long serialVersionUID = 1;

        @Override
        protected void doGet(HttpServletRequest request, HttpServletResponse response)
                throws IOException, ServletException {
            String query = request.getQueryString();
            DispatcherType dispatcherType = request.getDispatcherType();
            if (dispatcherType == DispatcherType.INCLUDE || dispatcherType == DispatcherType.FORWARD) {
                writeKey(SessionFilter.getSession(request));
                response.getWriter()
                        .print("x"
                                .repeat(
                                        query.equals("include_overflow") || query.equals("oversized_include")
                                                ? 100_000
                                                : 1));
            }
            if (dispatcherType == DispatcherType.ASYNC && query.equals("dispatch_exception")) {
                writeKey(SessionFilter.getSession(request));
                throw new IllegalStateException("the dispatch has failed");
            }
            if (dispatcherType == DispatcherType.ERROR && query.equals("exception")) {
                writeKey(SessionFilter.getSession(request));
            }
            if (dispatcherType != DispatcherType.REQUEST || query.equals("unused")) {
                return;
            }
            Session session = SessionFilter.getSession(request);
            LAST_SESSION.set(session);
            if (query.equals("resume")) {
                return;
            }
            response.addHeader("Set-Cookie", "theme=dark");
            writeKey(session);
            switch (query) {
                case "empty" -> response.setStatus(204);
                case "body", "oversized_cookie", "outer_exception" ->
                    response.getWriter().print("saved");
                case "write_after_status" -> {
                    response.setStatus(200);
                    response.getWriter().print("header");
                    writeKey(session);
                    response.getWriter().print("x".repeat(100_000));
                }
                case "write_in_stream" -> {
                    response.getOutputStream().write(1);
                    writeKey(session);
                    response.getOutputStream().write(new byte[3_000_000]);
                }
                case "many_writes" -> {
                    session.writeBatch(IntStream.range(0, 40)
                            .mapToObj(index -> new Mutation(Key.of("carts", "many" + index), new byte[1]))
                            .toList());
                    response.getOutputStream().write(new byte[3_000_000]);
                }
                case "flush" -> response.flushBuffer();
                case "redirect" -> response.sendRedirect("/cart");
                case "error_status" -> response.sendError(409);
                case "exception" -> throw new IllegalStateException("the handler has failed");
                case "reset" -> {
                    response.getWriter().print("discarded");
                    response.reset();
                }
                case "set_cookie" -> {
                    response.getWriter().print("<html>");
                    response.setHeader("Set-Cookie", "theme=dark");
                }
                case "length_header", "length_added", "length_int", "length_int_added" -> {
                    response.getOutputStream().write(1);
                    writeKey(session);
                    switch (query) {
                        case "length_header" -> response.setHeader("Content-Length", "1");
                        case "length_added" -> response.addHeader("content-length", "1");
                        case "length_int" -> response.setIntHeader("Content-Length", 1);
                        default -> response.addIntHeader("Content-Length", 1);
                    }
                }
                case "oversized_include" ->
                    request.getRequestDispatcher("/fragment").include(request, response);
                case "forward" -> request.getRequestDispatcher("/fragment").forward(request, response);
                case "include", "include_overflow" -> {
                    response.getWriter().print("<html>");
                    request.getRequestDispatcher("/fragment").include(request, response);
                    response.getWriter().print("</html>");
                }
                default -> endAsynchronously(query, request.startAsync(), session);
            }
        }

        private static void endAsynchronously(String ending, AsyncContext context, Session session) {
            switch (ending) {
                case "async" -> startTask(context, session, context::complete);
                case "dispatch", "dispatch_exception" -> startTask(context, session, context::dispatch);
                case "exception_in_stream" -> {
                    // Tomcat ends the response of a failed task only at the timeout.
                    context.setTimeout(3000);
                    Thread requestThread = Thread.currentThread();
                    var written = new CompletableFuture<Void>();
                    startTask(context, session, () -> {
                        written.complete(null);
                        waitForRequestEnd(requestThread);
                        throw new IllegalStateException("the task has failed");
                    });
                    written.join();
                }
                case "timeout" -> context.setTimeout(1);
                case "timeout_listener" -> {
                    context.setTimeout(1);
                    context.addListener(new TimeoutListener(session));
                }
                default -> throw new IllegalArgumentException("ending=" + ending + " is unknown");
            }
        }

        /** Tomcat can close the connection without a response if a task throws while its request's thread is still returning. */
        private static void waitForRequestEnd(Thread requestThread) {
            while (Stream.of(requestThread.getStackTrace())
                    .anyMatch(frame -> frame.getClassName().startsWith("org.apache.coyote."))) {
                Thread.onSpinWait();
            }
        }

        private static void startTask(AsyncContext context, Session session, Runnable ending) {
            context.start(() -> {
                writeKey(session);
                ending.run();
            });
        }
    }

    private record TimeoutListener(Session session) implements AsyncListener {
        @Override
        public void onTimeout(AsyncEvent event) {
            writeKey(session);
            ((HttpServletResponse) event.getAsyncContext().getResponse()).setStatus(202);
            event.getAsyncContext().complete();
        }

        @Override
        public void onComplete(AsyncEvent event) {}

        @Override
        public void onError(AsyncEvent event) {}

        @Override
        public void onStartAsync(AsyncEvent event) {}
    }
}
