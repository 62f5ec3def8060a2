package io.causalkv.client;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.CausalKvException;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The session of one HTTP request through all of its dispatches, and the cookies that its response has so far. Thread-safe. */
final class RequestSession {
    static final String SET_COOKIE = "Set-Cookie";

    private final SessionCookies cookies;
    private final String cookieHeader;

    /** The container's own response. The wrapper that it adds during an include ignores headers. Null once the request has ended. */
    private @Nullable HttpServletResponse response;

    private @Nullable Session session;
    private @Nullable SessionState exportedState;
    private List<String> headers = List.of();
    private final Set<String> earlierHeaders = new HashSet<>();
    private boolean areHeadersSet;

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
        if (session == null || response == null || response.isCommitted()) {
            return;
        }
        SessionState state = session.copyState();
        boolean hasChanged = exportedState == null
                || !exportedState.getContext().equals(state.getContext())
                || exportedState.getVersionFloor() != state.getVersionFloor();
        if (!hasChanged && !mayBeReset && areHeadersSet) {
            return;
        }
        if (hasChanged) {
            try {
                headers = cookies.createSetCookieHeaders(session, cookieHeader);
            } catch (CausalKvException e) {
                sendError(response, e);
                return;
            }
            exportedState = state;
        }
        var allHeaders = new ArrayList<>(response.getHeaders(SET_COOKIE));
        allHeaders.removeAll(earlierHeaders);
        allHeaders.addAll(headers);
        earlierHeaders.addAll(headers);
        if (!allHeaders.isEmpty()) {
            response.setHeader(SET_COOKIE, allHeaders.get(0));
            for (String header : allHeaders.subList(1, allHeaders.size())) {
                response.addHeader(SET_COOKIE, header);
            }
        }
        // Some containers ignore headers during an include in their own response too.
        areHeadersSet = response.getHeaders(SET_COOKIE).containsAll(headers);
    }

    /** An error page resumes the session of the request's cookies. */
    private void sendError(HttpServletResponse target, CausalKvException cause) {
        session = null;
        exportedState = null;
        try {
            target.sendError(HttpServletResponse.SC_SERVICE_UNAVAILABLE, cause.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
