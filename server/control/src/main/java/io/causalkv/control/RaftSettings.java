package io.causalkv.control;

import io.causalkv.server.security.TlsMaterial;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.X509TrustManager;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.thirdparty.io.grpc.NameResolverRegistry;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/** Configures Ratis for a small, mostly idle group that spans continents and shares its process with a node. */
final class RaftSettings {
    static final Duration MAX_ELECTION_TIMEOUT = Duration.ofSeconds(3);

    private static final int SNAPSHOT_INTERVAL_ENTRIES = 32;

    static {
        NameResolverRegistry.getDefaultRegistry().register(new HostNameResolver.Provider());
    }

    private RaftSettings() {}

    static RaftProperties createProperties(Path directory, String listenAddress, int port) {
        var properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        GrpcConfigKeys.Server.setHost(properties, listenAddress);
        GrpcConfigKeys.Server.setPort(properties, port);
        GrpcConfigKeys.Server.setBossGroupSize(properties, 1);
        GrpcConfigKeys.Server.setWorkerGroupSize(properties, 1);
        GrpcConfigKeys.Client.setWorkerGroupSize(properties, 1);

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(1500));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT.toMillis()));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(3000));
        // By default, Ratis shuts down for good after a pause of the process.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));

        // Every entry is a whole state, so old entries are of no use.
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRIES);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        RaftServerConfigKeys.Log.setPurgeGap(properties, SNAPSHOT_INTERVAL_ENTRIES);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.ONE_MB);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.ONE_MB);
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        return properties;
    }

    /** Returns parameters that require a node's certificate from both sides, or none if {@code material} is null. */
    static Parameters createParameters(@Nullable TlsMaterial material) throws IOException {
        var parameters = new Parameters();
        if (material != null) {
            GrpcConfigKeys.TLS.setConf(
                    parameters,
                    GrpcTlsConfig.newBuilder()
                            .setKeyManager(material.createKeyManager())
                            .setTrustManager(new NodeTrustManager((X509TrustManager) material.createTrustManager()))
                            .setMutualTls(true)
                            // It supports every key that a node accepts.
                            .setSslProvider(SslProvider.JDK)
                            .build());
        }
        return parameters;
    }

    private static TimeDuration toDuration(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
