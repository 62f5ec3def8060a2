package io.causalkv.client;

import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restores the session's cookies just before Undertow sends a response's headers. It clears all headers for the response to an exception,
 * which may come from an outer filter, and then calls no filter. The servlet API has no such listener, and the client does not depend
 * on Undertow, so this class uses its public API by reflection.
 */
final class UndertowCommitListener implements InvocationHandler {
    private static final String RESPONSE_CLASS_NAME = "io.undertow.servlet.spec.HttpServletResponseImpl";

    private final HttpServletResponse response;
    private final Supplier<List<String>> cookieHeaders;

    /** The exchange's own headers. The servlet response ignores changes after {@code sendError}. */
    private final Object headerMap;

    private final Method addMethod;
    private final Object headerName;

    private UndertowCommitListener(HttpServletResponse response, Object exchange, Supplier<List<String>> cookieHeaders)
            throws ReflectiveOperationException {
        this.response = response;
        this.cookieHeaders = cookieHeaders;
        Class<?> nameType = loadClass("io.undertow.util.HttpString", exchange);
        headerName = nameType.getConstructor(String.class).newInstance(CookieHeaders.SET_COOKIE);
        headerMap = exchange.getClass().getMethod("getResponseHeaders").invoke(exchange);
        addMethod = headerMap.getClass().getMethod("add", nameType, String.class);
    }

    /** Does nothing in another container. An I/O thread may call {@code cookieHeaders}, so it must not block. */
    static void registerListener(HttpServletResponse response, Supplier<List<String>> cookieHeaders) {
        if (!response.getClass().getName().equals(RESPONSE_CLASS_NAME)) {
            return;
        }
        try {
            Object exchange = response.getClass().getMethod("getExchange").invoke(response);
            Class<?> listenerType = loadClass("io.undertow.server.ResponseCommitListener", exchange);
            Object listener = Proxy.newProxyInstance(
                    listenerType.getClassLoader(),
                    new Class<?>[] {listenerType},
                    new UndertowCommitListener(response, exchange, cookieHeaders));
            exchange.getClass()
                    .getMethod("addResponseCommitListener", listenerType)
                    .invoke(exchange, listener);
        } catch (ReflectiveOperationException e) {
            // Another thread has just committed the response, or this is a fork of Undertow with another API.
            System.getLogger(SessionFilter.class.getName())
                    .log(System.Logger.Level.WARNING, "an error response may lack the session's cookies", e);
        }
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] arguments)
            throws ReflectiveOperationException {
        if (method.getDeclaringClass() == Object.class) {
            return method.invoke(this, arguments);
        }
        for (String header : cookieHeaders.get()) {
            if (!response.getHeaders(CookieHeaders.SET_COOKIE).contains(header)) {
                addMethod.invoke(headerMap, headerName, header);
            }
        }
        return null;
    }

    private static Class<?> loadClass(String name, Object exchange) throws ClassNotFoundException {
        return Class.forName(name, false, exchange.getClass().getClassLoader());
    }
}
