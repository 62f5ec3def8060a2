package io.causalkv.client;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Address;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.tls.AuthorityFile;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The options of a {@link CausalKvClient}. Only the seeds are required. */
public final class ClientBuilder {
    private EngineConfig config = EngineConfig.DEFAULT;
    private Supplier<@Nullable SslContext> sslContexts = () -> null;
    private @Nullable AuthorityFile authorityFile;
    private @Nullable List<TokenKey> tokenKeys;
    private boolean unsignedTokensAccepted;
    private int threadCount = 1;

    ClientBuilder() {}

    /** Sets the nodes, as {@code HOST:PORT}, that supply the cluster map. List a few from different failure groups. */
    public ClientBuilder setSeeds(String... addresses) {
        return setSeeds(Stream.of(addresses).map(Address::parseText).toList());
    }

    public ClientBuilder setSeeds(List<Address> addresses) {
        config = config.withSeeds(addresses);
        return this;
    }

    /** Ignores seeds that belong to another cluster. The default is the cluster of the first seed that answers. */
    public ClientBuilder setClusterId(int clusterId) {
        config = config.withClusterId(clusterId);
        return this;
    }

    /** Sets the site nearest to this process. The default is the site of the first seed that answers. */
    public ClientBuilder setSite(String site) {
        config = config.withSite(site);
        return this;
    }

    /** Enables TLS, and trusts the certificate authorities in a PEM file. The client follows changes of the file. */
    public ClientBuilder setTrustedCertificates(Path pemFile) {
        authorityFile = new AuthorityFile(pemFile);
        sslContexts = authorityFile::getSslContext;
        return this;
    }

    /** Enables TLS with a context of the caller's. The certificate of a node must name its host. */
    public ClientBuilder setSslContext(SSLContext context) {
        var adapter = new JdkSslContext(
                context, true, null, IdentityCipherSuiteFilter.INSTANCE, null, ClientAuth.NONE, null, false);
        return setSslContext(new DelegatingSslContext(adapter) {
            @Override
            protected void initEngine(SSLEngine engine) {
                SSLParameters parameters = engine.getSSLParameters();
                parameters.setEndpointIdentificationAlgorithm("HTTPS");
                engine.setSSLParameters(parameters);
            }
        });
    }

    /** Enables TLS with a context of Netty. Only the artifact with the classifier {@code unshaded} accepts one of the caller's. */
    public ClientBuilder setSslContext(SslContext context) {
        authorityFile = null;
        sslContexts = () -> context;
        return this;
    }

    /** Sets the user and password. {@link #connect} refuses them unless TLS is enabled. */
    public ClientBuilder setCredentials(String user, String password) {
        config = config.withCredentials(user, password);
        return this;
    }

    /**
     * Signs exported tokens with the first key, and accepts only tokens that one of the keys signed. With no key, a
     * token has only a checksum. The default is none or, with TLS, the user's keys from the cluster, whose nodes then verify
     * the tokens of other users.
     */
    public ClientBuilder setTokenKeys(List<TokenKey> keys) {
        tokenKeys = List.copyOf(keys);
        return this;
    }

    /** Accepts unsigned tokens too, for as long as cookies from before the introduction of signing are in use. */
    public ClientBuilder setUnsignedTokensAccepted(boolean accepted) {
        unsignedTokensAccepted = accepted;
        return this;
    }

    /** Sets the time limit of {@link #connect} and of each operation, retries included. The default is 5 seconds. */
    public ClientBuilder setTimeout(Duration timeout) {
        config = config.withTimeoutMicros(TimeUnit.MICROSECONDS.convert(timeout));
        return this;
    }

    /** Sets whether the client answers reads of hot keys itself, as it does by default. Either way they are causal. */
    public ClientBuilder setCacheEnabled(boolean enabled) {
        config = config.withCacheMode(enabled ? CacheMode.HOT_KEYS : CacheMode.OFF);
        return this;
    }

    /** Sets the bound on operations in progress for each thread; further ones fail at once. The default is 65,536. */
    public ClientBuilder setMaxOperations(int maxOperations) {
        config = config.withMaxOperations(maxOperations);
        return this;
    }

    /** Sets the period over which traffic returns to the preferred site after its outage. The default is 5 seconds. */
    public ClientBuilder setReturnPeriod(Duration period) {
        config = config.withReturnPeriodMicros(TimeUnit.MICROSECONDS.convert(period));
        return this;
    }

    /** Sets the number of I/O threads, each of which has its own connections. The default is 1. */
    public ClientBuilder setThreadCount(int count) {
        if (count < 1) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST, String.format(Locale.ROOT, "threadCount=%d must be positive", count));
        }
        threadCount = count;
        return this;
    }

    /**
     * Fetches the cluster map and returns the client.
     *
     * @throws CausalKvException if no seed answers, a seed refuses the credentials, or the site is unknown
     */
    public CausalKvClient connect() {
        if (config.seeds().isEmpty()) {
            throw new InvalidInputException(ErrorCode.INVALID_REQUEST, "no seed address is set");
        }
        EventLoopGroup group = EventLoops.createGroup("causalkv-client", threadCount);
        var callbacks = new CallbackExecutor();
        var threads = new ArrayList<EngineThread>();
        try {
            if (authorityFile != null) {
                authorityFile.watchFile(group.next());
            }
            EngineConfig threadConfig = config;
            int clusterId = 0;
            while (threads.size() < threadCount) {
                var thread = new EngineThread(group.next(), sslContexts, threadConfig, callbacks);
                threads.add(thread);
                clusterId = thread.awaitMap().getClusterId();
                threadConfig = config.withSite(thread.getBoundSite()).withClusterId(clusterId);
            }
            ClusterTokenKeys clusterKeys =
                    tokenKeys == null && sslContexts.get() != null ? loadTokenKeys(threads) : null;
            List<TokenKey> fixedKeys = Objects.requireNonNullElse(tokenKeys, List.of());
            var codec = new TokenCodec(
                    clusterId,
                    clusterKeys == null ? () -> fixedKeys : clusterKeys::getKeys,
                    unsignedTokensAccepted,
                    threads.get(0)::hasLevel5);
            return new CausalKvClient(group, threads, callbacks, codec, clusterKeys);
        } catch (RuntimeException e) {
            CausalKvClient.stopThreads(group, threads, callbacks);
            throw e;
        }
    }

    private ClusterTokenKeys loadTokenKeys(List<EngineThread> threads) {
        var clusterKeys = new ClusterTokenKeys();
        threads.forEach(thread -> thread.watchTokenKeys(clusterKeys));
        clusterKeys.awaitKeys(config.timeoutMicros());
        return clusterKeys;
    }
}
