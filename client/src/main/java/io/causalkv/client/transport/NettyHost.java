package io.causalkv.client.transport;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.Connection;
import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.EngineHost;
import io.causalkv.client.model.Address;
import io.causalkv.client.tls.PasswordPolicy;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs engines on an event loop. Create and call them only on that loop; callbacks run there too, so a request is never
 * handed to another thread.
 */
public class NettyHost implements EngineHost {
    private final EventLoop loop;
    private final @Nullable SslContext sslContext;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    /** Creates a host whose connections use TLS unless {@code sslContext} is null. */
    public NettyHost(EventLoop loop, @Nullable SslContext sslContext) {
        this.loop = loop;
        this.sslContext = sslContext;
    }

    /** Returns a new engine that receives ticks until it is closed. */
    public final ClientEngine startEngine(EngineConfig config) {
        PasswordPolicy.checkEncrypted(getSslContext(), config.user(), config.password());
        var engine = new ClientEngine(config, this);
        scheduleTick(engine);
        return engine;
    }

    @Override
    public final long getMonotonicMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public final RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Connection openConnection(Address address, ConnectionListener listener) {
        return new NettyConnection(loop, address, getSslContext(), listener);
    }

    /** Returns the TLS context for a new connection, or null for no TLS. */
    protected @Nullable SslContext getSslContext() {
        return sslContext;
    }

    /**
     * Passes an exception from a callback to the thread's handler; Netty would take it for a fault of the connection.
     */
    static void reportUncaught(Throwable error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed tick is passed to the thread's exception handler.
    private void scheduleTick(ClientEngine engine) {
        loop.schedule(
                () -> {
                    if (!engine.isClosed()) {
                        scheduleTick(engine);
                        try {
                            engine.handleTick();
                        } catch (RuntimeException | Error e) {
                            reportUncaught(e);
                        }
                    }
                },
                ClientEngine.TICK_MICROS,
                TimeUnit.MICROSECONDS);
    }
}
