package io.causalkv.client;

import jakarta.servlet.http.HttpServletResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Puts a session's cookies into one response, in place of its earlier ones and beside those of the application. Not thread-safe. */
final class CookieHeaders {
    static final String SET_COOKIE = "Set-Cookie";

    private final Set<String> earlierHeaders = new HashSet<>();

    /** The thread that commits the response reads it. */
    private volatile List<String> latestHeaders = List.of();

    /** Returns false if the container has ignored them, as Undertow does during an include. */
    boolean replaceCookies(HttpServletResponse response, List<String> headers) {
        latestHeaders = headers;
        if (earlierHeaders.isEmpty() && !headers.isEmpty()) {
            UndertowCommitListener.registerListener(response, () -> latestHeaders);
        }
        var allHeaders = new ArrayList<>(listApplicationHeaders(response));
        allHeaders.addAll(headers);
        earlierHeaders.addAll(headers);
        if (!allHeaders.isEmpty()) {
            setHeaders(response, allHeaders);
        }
        return response.getHeaders(SET_COOKIE).containsAll(headers);
    }

    private List<String> listApplicationHeaders(HttpServletResponse response) {
        return response.getHeaders(SET_COOKIE).stream()
                .filter(header -> !earlierHeaders.contains(header))
                .toList();
    }

    private static void setHeaders(HttpServletResponse response, List<String> headers) {
        response.setHeader(SET_COOKIE, headers.get(0));
        headers.stream().skip(1).forEach(header -> response.addHeader(SET_COOKIE, header));
    }
}
