package io.causalkv.client;

import io.causalkv.client.model.CausalKvException;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/**
 * A Jakarta servlet filter that carries each browser's session in {@link SessionCookies}. Map it to all dispatcher types, with
 * support for asynchronous requests. The cookies cover the operations that have ended when the response is committed.
 *
 * <pre>{@code
 * Session session = SessionFilter.getSession(request);
 * }</pre>
 */
public final class SessionFilter implements Filter {
    private static final String ATTRIBUTE_NAME = SessionFilter.class.getName();

    private final SessionCookies cookies;

    public SessionFilter(CausalKvClient client) {
        this(new SessionCookies(client));
    }

    public SessionFilter(SessionCookies cookies) {
        this.cookies = cookies;
    }

    /**
     * Returns the session of {@code request}, without the tokens that are permanently invalid. A request that never calls it
     * gets no cookie.
     *
     * @throws CausalKvException if a token cannot be verified at present
     */
    public static Session getSession(ServletRequest request) {
        return getState(request).getSession();
    }

    /** Replaces the session of {@code request} with a new one, as {@code DATA_LOST} requires after an accepted loss. */
    public static Session replaceSession(ServletRequest request) {
        return getState(request).replaceSession();
    }

    @Override
    public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        var httpRequest = (HttpServletRequest) request;
        if (request.getAttribute(ATTRIBUTE_NAME) == null) {
            request.setAttribute(ATTRIBUTE_NAME, new RequestSession(cookies, httpRequest));
        }
        // Closing it sets the cookies of a response without a body, also after an exception.
        try (var wrapped = new CookieResponse((HttpServletResponse) response, getState(request))) {
            chain.doFilter(new AsyncRequest(httpRequest, wrapped), wrapped);
        }
    }

    private static RequestSession getState(ServletRequest request) {
        if (request.getAttribute(ATTRIBUTE_NAME) instanceof RequestSession state) {
            return state;
        }
        throw new IllegalStateException("the request has not passed a SessionFilter");
    }

    /** Makes an asynchronous handler use the wrapped response, and sets the cookies before it completes. */
    private static final class AsyncRequest extends HttpServletRequestWrapper {
        private final CookieResponse response;

        AsyncRequest(HttpServletRequest request, CookieResponse response) {
            super(request);
            this.response = response;
        }

        @Override
        public AsyncContext startAsync() {
            return startAsync(this, response);
        }

        @Override
        public AsyncContext startAsync(ServletRequest asyncRequest, ServletResponse asyncResponse) {
            return wrapContext(super.startAsync(asyncRequest, asyncResponse));
        }

        @Override
        public AsyncContext getAsyncContext() {
            return wrapContext(super.getAsyncContext());
        }

        private AsyncContext wrapContext(AsyncContext context) {
            InvocationHandler handler = (proxy, method, arguments) -> {
                if (method.getName().equals("complete")) {
                    response.close();
                }
                try {
                    return method.invoke(context, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getTargetException();
                }
            };
            return (AsyncContext) Proxy.newProxyInstance(
                    AsyncContext.class.getClassLoader(), new Class<?>[] {AsyncContext.class}, handler);
        }
    }
}
