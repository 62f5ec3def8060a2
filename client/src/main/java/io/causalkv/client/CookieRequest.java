package io.causalkv.client;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/**
 * Makes an asynchronous handler use the {@link CookieResponse}, and updates the cookies on each path on which the container ends the
 * response without a filter: a completion, a timeout and an error.
 */
final class CookieRequest extends HttpServletRequestWrapper {
    private final CookieResponse response;
    private final RequestSession session;

    CookieRequest(HttpServletRequest request, CookieResponse response, RequestSession session) {
        super(request);
        this.response = response;
        this.session = session;
    }

    @Override
    public AsyncContext startAsync() {
        return startAsync(this, response);
    }

    @Override
    public AsyncContext startAsync(ServletRequest asyncRequest, ServletResponse asyncResponse) {
        AsyncContext context = super.startAsync(asyncRequest, asyncResponse);
        context.addListener(new EndListener());
        return wrapContext(context);
    }

    @Override
    public AsyncContext getAsyncContext() {
        return wrapContext(super.getAsyncContext());
    }

    private AsyncContext wrapContext(AsyncContext context) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            switch (method.getName()) {
                case "complete" -> session.updateCookies(true);
                case "addListener" -> arguments[0] = new WrappedListener((AsyncListener) arguments[0]);
                default -> {}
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

    /** The container removes all listeners when a request starts another asynchronous cycle, which adds a new one. */
    private final class EndListener implements AsyncListener {
        @Override
        public void onTimeout(AsyncEvent event) {
            session.updateCookies(true);
        }

        @Override
        public void onError(AsyncEvent event) {
            session.updateCookies(true);
        }

        @Override
        public void onComplete(AsyncEvent event) {
            session.releaseResponse();
        }

        @Override
        public void onStartAsync(AsyncEvent event) {}
    }

    /** A listener of the application, which can use the session and end the response. */
    private final class WrappedListener implements AsyncListener {
        private final AsyncListener target;

        WrappedListener(AsyncListener target) {
            this.target = target;
        }

        @Override
        public void onTimeout(AsyncEvent event) throws IOException {
            try {
                target.onTimeout(wrapEvent(event));
            } finally {
                session.updateCookies(true);
            }
        }

        @Override
        public void onError(AsyncEvent event) throws IOException {
            try {
                target.onError(wrapEvent(event));
            } finally {
                session.updateCookies(true);
            }
        }

        @Override
        public void onComplete(AsyncEvent event) throws IOException {
            target.onComplete(wrapEvent(event));
        }

        @Override
        public void onStartAsync(AsyncEvent event) throws IOException {
            target.onStartAsync(wrapEvent(event));
        }

        private AsyncEvent wrapEvent(AsyncEvent event) {
            return new AsyncEvent(
                    wrapContext(event.getAsyncContext()),
                    event.getSuppliedRequest(),
                    event.getSuppliedResponse(),
                    event.getThrowable());
        }
    }
}
