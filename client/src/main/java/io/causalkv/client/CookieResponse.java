package io.causalkv.client;

import io.causalkv.client.RequestSession.Output;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Arrays;

/** Updates the session's cookies before each call that can commit the response, and defers output while the container ignores them. */
final class CookieResponse extends HttpServletResponseWrapper implements AutoCloseable {
    private final RequestSession session;

    /** False in a nested dispatch, whose output passes the wrapper of an outer one. */
    private final boolean defersOutput;

    /** The container may also have reset the response before a dispatch. */
    private volatile boolean mayBeReset = true;

    CookieResponse(HttpServletResponse response, RequestSession session) {
        super(response);
        this.session = session;
        defersOutput = !(response instanceof CookieResponse
                || (response instanceof ServletResponseWrapper wrapper && wrapper.isWrapperFor(CookieResponse.class)));
    }

    /** Updates the cookies, and leaves the response open. */
    @Override
    public void close() throws IOException {
        if (!tryUpdateCookies()) {
            // The filter has seen only the include, so it will get no later call.
            session.sendDeferredOutput();
        }
    }

    @Override
    public void reset() {
        super.reset();
        session.discardDeferredOutput();
        mayBeReset = true;
    }

    @Override
    public void resetBuffer() {
        super.resetBuffer();
        session.discardDeferredOutput();
    }

    @Override
    public void setHeader(String name, String value) {
        prepareHeader(name);
        super.setHeader(name, value);
        if (CookieHeaders.SET_COOKIE.equalsIgnoreCase(name)) {
            mayBeReset = true;
        }
    }

    @Override
    public void addHeader(String name, String value) {
        prepareHeader(name);
        super.addHeader(name, value);
    }

    @Override
    public void setIntHeader(String name, int value) {
        prepareHeader(name);
        super.setIntHeader(name, value);
    }

    @Override
    public void addIntHeader(String name, int value) {
        prepareHeader(name);
        super.addIntHeader(name, value);
    }

    @Override
    public void setContentLength(int length) {
        updateCookies();
        super.setContentLength(length);
    }

    @Override
    public void setContentLengthLong(long length) {
        updateCookies();
        super.setContentLengthLong(length);
    }

    @Override
    public void flushBuffer() throws IOException {
        sendOrDefer(super::flushBuffer);
    }

    @Override
    public void sendError(int status) throws IOException {
        updateCookies();
        super.sendError(status);
    }

    @Override
    public void sendError(int status, String message) throws IOException {
        updateCookies();
        super.sendError(status, message);
    }

    @Override
    public void sendRedirect(String location) throws IOException {
        updateCookies();
        super.sendRedirect(location);
    }

    @Override
    public void sendRedirect(String location, int status) throws IOException {
        updateCookies();
        super.sendRedirect(location, status);
    }

    @Override
    public void sendRedirect(String location, boolean clearsBuffer) throws IOException {
        updateCookies();
        super.sendRedirect(location, clearsBuffer);
    }

    @Override
    public void sendRedirect(String location, int status, boolean clearsBuffer) throws IOException {
        updateCookies();
        super.sendRedirect(location, status, clearsBuffer);
    }

    @Override
    public PrintWriter getWriter() throws IOException {
        PrintWriter target = super.getWriter();
        Writer writer = new Writer() {
            @Override
            public void write(char[] characters, int offset, int length) throws IOException {
                if (tryUpdateCookies()) {
                    target.write(characters, offset, length);
                } else {
                    var text = new String(characters, offset, length);
                    session.deferOutput(() -> target.write(text));
                }
            }

            @Override
            public void flush() throws IOException {
                sendOrDefer(target::flush);
            }

            @Override
            public void close() throws IOException {
                sendOrDefer(target::close);
            }
        };
        return new PrintWriter(writer) {
            @Override
            public boolean checkError() {
                // The target's check flushes.
                try {
                    return tryUpdateCookies() && target.checkError();
                } catch (IOException e) {
                    return true;
                }
            }
        };
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
        ServletOutputStream target = super.getOutputStream();
        return new ServletOutputStream() {
            @Override
            public void write(int value) throws IOException {
                sendOrDefer(() -> target.write(value));
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                if (tryUpdateCookies()) {
                    target.write(bytes, offset, length);
                } else {
                    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
                    session.deferOutput(() -> target.write(copy));
                }
            }

            @Override
            public void flush() throws IOException {
                sendOrDefer(target::flush);
            }

            @Override
            public void close() throws IOException {
                sendOrDefer(target::close);
            }

            @Override
            public boolean isReady() {
                return target.isReady();
            }

            @Override
            public void setWriteListener(WriteListener listener) {
                target.setWriteListener(listener);
            }
        };
    }

    /** A length that the buffered body has reached commits the response. */
    private void prepareHeader(String name) {
        if ("Content-Length".equalsIgnoreCase(name)) {
            updateCookies();
        }
    }

    private void sendOrDefer(Output output) throws IOException {
        if (tryUpdateCookies()) {
            output.sendOutput();
        } else {
            session.deferOutput(output);
        }
    }

    /** Returns whether output may be passed to the wrapped response. */
    private boolean tryUpdateCookies() throws IOException {
        boolean isUpdated = session.tryUpdateCookies(mayBeReset);
        mayBeReset = false;
        return isUpdated || !defersOutput;
    }

    private void updateCookies() {
        session.updateCookies(mayBeReset);
        mayBeReset = false;
    }
}
