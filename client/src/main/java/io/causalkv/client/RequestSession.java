package io.causalkv.client;

import io.causalkv.client.engine.SessionState;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The session of one HTTP request through all of its dispatches, and the cookies that its response has so far. Thread-safe. */
final class RequestSession {
    private static final String SET_COOKIE = "Set-Cookie";

    private final SessionCookies cookies;
    private final String cookieHeader;
    private @Nullable Session session;
    private @Nullable SessionState exportedState;
    private List<String> headers = List.of();

    RequestSession(SessionCookies cookies, HttpServletRequest request) {
        this.cookies = cookies;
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

    /**
     * Replaces the session's cookies in {@code response} if the session has changed.
     *
     * @param mayBeReset whether the response may have lost the earlier ones
     */
    synchronized void updateCookies(HttpServletResponse response, boolean mayBeReset) {
        if (session == null || response.isCommitted()) {
            return;
        }
        SessionState state = session.copyState();
        boolean hasChanged = exportedState == null
                || !exportedState.getContext().equals(state.getContext())
                || exportedState.getVersionFloor() != state.getVersionFloor();
        if (!hasChanged && !mayBeReset) {
            return;
        }
        var allHeaders = new ArrayList<>(response.getHeaders(SET_COOKIE));
        allHeaders.removeAll(headers);
        if (hasChanged) {
            headers = cookies.createSetCookieHeaders(session, cookieHeader);
            exportedState = state;
        }
        allHeaders.addAll(headers);
        if (!allHeaders.isEmpty()) {
            response.setHeader(SET_COOKIE, allHeaders.get(0));
            allHeaders.stream().skip(1).forEach(header -> response.addHeader(SET_COOKIE, header));
        }
    }
}
