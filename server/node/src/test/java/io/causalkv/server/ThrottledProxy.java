package io.causalkv.server;

import io.causalkv.client.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards TCP connections to one address, optionally at about 100 KB a second. */
final class ThrottledProxy implements AutoCloseable {
    private static final int THROTTLED_CHUNK_BYTES = 1024;
    private static final int THROTTLED_PAUSE_MILLIS = 10;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean throttled;

    ThrottledProxy(Address target) throws IOException {
        var _ = executor.submit(() -> acceptConnections(target));
    }

    int getPort() {
        return listener.getLocalPort();
    }

    void setThrottled(boolean value) {
        throttled = value;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdownNow();
    }

    private Void acceptConnections(Address target) throws IOException {
        while (true) {
            Socket accepted = listener.accept();
            var forwarded = new Socket(target.host(), target.port());
            var _ = executor.submit(() -> copyBytes(accepted, forwarded));
            var _ = executor.submit(() -> copyBytes(forwarded, accepted));
        }
    }

    private Void copyBytes(Socket source, Socket destination) throws IOException, InterruptedException {
        try (source;
                destination) {
            byte[] buffer = new byte[64 << 10];
            while (true) {
                int count = source.getInputStream().read(buffer, 0, throttled ? THROTTLED_CHUNK_BYTES : buffer.length);
                if (count < 0) {
                    return null;
                }
                destination.getOutputStream().write(buffer, 0, count);
                if (throttled) {
                    Thread.sleep(THROTTLED_PAUSE_MILLIS);
                }
            }
        }
    }
}
