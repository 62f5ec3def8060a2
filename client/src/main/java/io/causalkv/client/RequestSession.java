package io.causalkv.client;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.CausalKvException;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The session of one HTTP request through all of its dispatches, and the cookies that its response has so far. Thread-safe. */
final class RequestSession {
    /** A call that can commit the response. */
    interface Output {
        void sendOutput() throws IOException;
    }

    private final SessionCookies cookies;
    private final String cookieHeader;

    /** The container's own response. The wrapper that it adds during an include ignores headers. Null once the request has ended. */
    private @Nullable HttpServletResponse response;

    private @Nullable Session session;
    private @Nullable SessionState exportedState;
    private List<String> headers = List.of();

    /** Why no cookie can hold {@code exportedState}. */
    private @Nullable CausalKvException exportFailure;

    private final CookieHeaders responseCookies = new CookieHeaders();

    /** Whether the container has ignored the last update. */
    private boolean isUpdatePending;

    /** The output that waits for that update. */
    private final Queue<Output> deferredOutput = new ArrayDeque<>();

    RequestSession(SessionCookies cookies, HttpServletRequest request, ServletResponse wrappedResponse) {
        this.cookies = cookies;
        ServletResponse unwrapped = wrappedResponse;
        while (unwrapped instanceof ServletResponseWrapper wrapper) {
            unwrapped = wrapper.getResponse();
        }
        response = (HttpServletResponse) unwrapped;
        cookieHeader = String.join(";", Collections.list(request.getHeaders("Cookie")));
    }

    synchronized Session getSession() {
        if (session == null) {
            session = cookies.resumeValidTokens(cookieHeader);
        }
        return session;
    }

    synchronized Session replaceSession() {
        exportedState = null;
        session = cookies.resumeValidTokens("");
        return session;
    }

    /** Ends the updates, because the container may reuse the response for another browser. */
    synchronized void releaseResponse() {
        response = null;
    }

    /**
     * Replaces the session's cookies in the response if the session has changed. If no cookie can hold the session, the response
     * becomes an error, so that the browser sees nothing that its cookies lack.
     *
     * @param mayBeReset whether the response may have lost the earlier ones
     */
    synchronized void updateCookies(boolean mayBeReset) {
        try {
            tryUpdateCookies(mayBeReset);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As {@link #updateCookies}. Returns false if the container ignores the update at present, so that output must be deferred. */
    synchronized boolean tryUpdateCookies(boolean mayBeReset) throws IOException {
        isUpdatePending = session != null
                && response != null
                && !response.isCommitted()
                && !trySetCookies(session, response, mayBeReset || isUpdatePending);
        if (!isUpdatePending) {
            sendDeferredOutput();
        }
        return !isUpdatePending;
    }

    synchronized void deferOutput(Output output) {
        deferredOutput.add(output);
    }

    synchronized void sendDeferredOutput() throws IOException {
        while (!deferredOutput.isEmpty()) {
            deferredOutput.remove().sendOutput();
        }
    }

    synchronized void discardDeferredOutput() {
        deferredOutput.clear();
    }

    private boolean trySetCookies(Session current, HttpServletResponse target, boolean mayBeAbsent) throws IOException {
        SessionState state = current.copyState();
        if (exportedState == null
                || !exportedState.getContext().equals(state.getContext())
                || exportedState.getVersionFloor() != state.getVersionFloor()) {
            try {
                headers = cookies.createSetCookieHeaders(current, cookieHeader);
                exportFailure = null;
            } catch (CausalKvException e) {
                exportFailure = e;
            }
            exportedState = state;
        } else if (!mayBeAbsent) {
            return true;
        }
        return exportFailure == null
                ? responseCookies.replaceCookies(target, headers)
                : trySendError(target, exportFailure);
    }

    /** An error page resumes the session of the request's cookies. It can run within {@code sendError}. */
    private boolean trySendError(HttpServletResponse target, CausalKvException cause) throws IOException {
        Session failedSession = session;
        SessionState failedState = exportedState;
        session = null;
        exportedState = null;
        discardDeferredOutput();
        target.sendError(HttpServletResponse.SC_SERVICE_UNAVAILABLE, cause.getMessage());
        if (target.getStatus() == HttpServletResponse.SC_SERVICE_UNAVAILABLE || target.isCommitted()) {
            return true;
        }
        session = failedSession;
        exportedState = failedState;
        return false;
    }
}
