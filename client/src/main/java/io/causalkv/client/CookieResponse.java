package io.causalkv.client;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;

/** Updates the session's cookies before each call that can commit the response. */
final class CookieResponse extends HttpServletResponseWrapper implements AutoCloseable {
    private final RequestSession session;

    /** The container may also have reset the response before a dispatch. */
    private volatile boolean mayBeReset = true;

    CookieResponse(HttpServletResponse response, RequestSession session) {
        super(response);
        this.session = session;
    }

    /** Updates the cookies, and leaves the response open. */
    @Override
    public void close() {
        updateCookies();
    }

    @Override
    public void reset() {
        super.reset();
        mayBeReset = true;
    }

    @Override
    public void setHeader(String name, String value) {
        super.setHeader(name, value);
        if (RequestSession.SET_COOKIE.equalsIgnoreCase(name)) {
            mayBeReset = true;
        }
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
        updateCookies();
        super.flushBuffer();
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
            public void write(char[] characters, int offset, int length) {
                updateCookies();
                target.write(characters, offset, length);
            }

            @Override
            public void flush() {
                updateCookies();
                target.flush();
            }

            @Override
            public void close() {
                updateCookies();
                target.close();
            }
        };
        return new PrintWriter(writer) {
            @Override
            public boolean checkError() {
                updateCookies();
                return target.checkError();
            }
        };
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
        ServletOutputStream target = super.getOutputStream();
        return new ServletOutputStream() {
            @Override
            public void write(int value) throws IOException {
                updateCookies();
                target.write(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                updateCookies();
                target.write(bytes, offset, length);
            }

            @Override
            public void flush() throws IOException {
                updateCookies();
                target.flush();
            }

            @Override
            public void close() throws IOException {
                updateCookies();
                target.close();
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

    private void updateCookies() {
        session.updateCookies(mayBeReset);
        mayBeReset = false;
    }
}
