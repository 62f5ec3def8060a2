package io.causalkv.client;

import io.causalkv.client.model.CausalKvException;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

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
            request.setAttribute(ATTRIBUTE_NAME, new RequestSession(cookies, httpRequest, response));
        }
        // Closing it sets the cookies of a response without a body, also after an exception.
        try (var wrapped = new CookieResponse((HttpServletResponse) response, getState(request))) {
            chain.doFilter(new CookieRequest(httpRequest, wrapped, getState(request)), wrapped);
        } catch (Throwable e) {
            try {
                getState(request).updateCookies(true);
            } catch (RuntimeException suppressed) {
                e.addSuppressed(suppressed);
            }
            throw e;
        }
    }

    private static RequestSession getState(ServletRequest request) {
        if (request.getAttribute(ATTRIBUTE_NAME) instanceof RequestSession state) {
            return state;
        }
        throw new IllegalStateException("the request has not passed a SessionFilter");
    }
}
