package io.causalkv.client;

import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Puts a session's cookies into one response, in place of its earlier ones and beside those of the application. Not thread-safe. */
final class CookieHeaders {
    static final String SET_COOKIE = "Set-Cookie";

    private final Set<String> earlierHeaders = new HashSet<>();

    /** The cookies that the container keeps apart from the response's headers. They cannot be removed, only expired. */
    private List<String> storedHeaders = List.of();

    /** Returns false if the container has ignored them, as Undertow does during an include. */
    boolean replaceCookies(HttpServletResponse response, List<String> headers) {
        if (!storedHeaders.isEmpty() && !headers.isEmpty()) {
            return replaceStoredCookies(response, headers);
        }
        var allHeaders = new ArrayList<>(listApplicationHeaders(response));
        allHeaders.addAll(headers);
        earlierHeaders.addAll(headers);
        if (!allHeaders.isEmpty()) {
            setHeaders(response, allHeaders);
        }
        return response.getHeaders(SET_COOKIE).containsAll(headers);
    }

    /**
     * Makes the cookies that have been set survive the container's own error response. Undertow clears all headers for it, and keeps
     * only the cookies of {@code addCookie}. A container that turns those into headers at once gains nothing, so there it is undone.
     */
    void storeCookies(HttpServletResponse response, List<String> headers) {
        List<String> presentHeaders = List.copyOf(response.getHeaders(SET_COOKIE));
        headers.forEach(header -> response.addCookie(parseCookie(header)));
        if (response.getHeaders(SET_COOKIE).size() > presentHeaders.size()) {
            setHeaders(response, presentHeaders);
        } else if (!headers.isEmpty()) {
            storedHeaders = headers;
            setHeaders(response, listApplicationHeaders(response));
        }
    }

    private boolean replaceStoredCookies(HttpServletResponse response, List<String> headers) {
        // Stored cookies cannot be read back, so a temporary header shows whether the container ignores changes.
        List<String> presentHeaders = List.copyOf(response.getHeaders(SET_COOKIE));
        response.addHeader(SET_COOKIE, headers.get(0));
        if (response.getHeaders(SET_COOKIE).size() == presentHeaders.size()) {
            return false;
        }
        setHeaders(response, presentHeaders);
        for (String header : storedHeaders) {
            Cookie expired = parseCookie(header);
            expired.setValue("");
            expired.setMaxAge(0);
            response.addCookie(expired);
        }
        // Each replaces a stored cookie of its name.
        headers.forEach(header -> response.addCookie(parseCookie(header)));
        storedHeaders = headers;
        return true;
    }

    private List<String> listApplicationHeaders(HttpServletResponse response) {
        return response.getHeaders(SET_COOKIE).stream()
                .filter(header -> !earlierHeaders.contains(header))
                .toList();
    }

    private static void setHeaders(HttpServletResponse response, List<String> headers) {
        response.setHeader(SET_COOKIE, headers.isEmpty() ? null : headers.get(0));
        headers.stream().skip(1).forEach(header -> response.addHeader(SET_COOKIE, header));
    }

    private static Cookie parseCookie(String header) {
        String[] parts = header.split(";", -1);
        String[] nameAndValue = parts[0].split("=", 2);
        var cookie = new Cookie(nameAndValue[0], nameAndValue[1]);
        for (String part : List.of(parts).subList(1, parts.length)) {
            String[] attribute = part.strip().split(" *= *", 2);
            switch (attribute[0].toLowerCase(Locale.ROOT)) {
                case "secure" -> cookie.setSecure(true);
                case "httponly" -> cookie.setHttpOnly(true);
                case "" -> {}
                default -> cookie.setAttribute(attribute[0], attribute.length < 2 ? "" : attribute[1]);
            }
        }
        return cookie;
    }
}
