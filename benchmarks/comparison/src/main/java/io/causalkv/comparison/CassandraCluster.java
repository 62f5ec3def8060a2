package io.causalkv.comparison;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Three Cassandra nodes on 127.0.0.1 to 127.0.0.3, each of which holds every key. */
final class CassandraCluster implements PeerCluster {
    private final Settings settings;
    private final int concurrency;
    private final int storagePort;
    private final List<InetSocketAddress> clientAddresses;

    CassandraCluster(Settings settings, int concurrency) {
        this.settings = settings;
        this.concurrency = concurrency;
        storagePort = settings.basePort();
        clientAddresses = IntStream.rangeClosed(1, Settings.SITE_COUNT)
                .mapToObj(host -> new InetSocketAddress("127.0.0." + host, settings.basePort() + 1))
                .toList();
    }

    @Override
    public void startServers(ServerProcesses servers) throws IOException, InterruptedException {
        // Cassandra 5.0 runs on no newer Java than 17.
        Path runtime = Installer.installPackages(settings, "openjdk=17", "libjemalloc");
        Path library = Installer.installCassandra(settings);
        for (InetSocketAddress address : clientAddresses) {
            ServerProcesses.checkAddressIsFree(address);
            ServerProcesses.checkAddressIsFree(new InetSocketAddress(address.getAddress(), storagePort));
        }
        for (int site = 0; site < Settings.SITE_COUNT; site++) {
            Path directory = servers.createSiteDirectory(site);
            Files.writeString(directory.resolve("cassandra.yaml"), createConfiguration(site));
            Files.writeString(directory.resolve("logback.xml"), readResource("logback.xml"));
            Files.writeString(directory.resolve("jvm.options"), readResource("jvm.options"));
            servers.startServer(
                    List.of(
                            runtime.resolve("bin/java").toString(),
                            "@jvm.options",
                            "-javaagent:" + library.resolve("jamm.jar"),
                            String.format(Locale.ROOT, "-Xms%dm", settings.siteMemoryMib() / 2),
                            String.format(Locale.ROOT, "-Xmx%dm", settings.siteMemoryMib() / 2),
                            String.format(Locale.ROOT, "-XX:G1HeapRegionSize=%dm", settings.isMemoryLimited() ? 4 : 16),
                            "-Dcassandra.storagedir=" + directory,
                            "-cp",
                            directory + ":" + library.resolve("*"),
                            "org.apache.cassandra.service.CassandraDaemon"),
                    Map.of("LD_PRELOAD", runtime.resolve("lib/libjemalloc.so.2").toString()));
        }
        for (InetSocketAddress address : clientAddresses) {
            servers.waitUntilListening(address);
        }
        try (CqlSession session = connectSession()) {
            CassandraClient.createSchema(session);
        }
    }

    @Override
    public Client connectClient() {
        return new CassandraClient(connectSession());
    }

    CqlSession connectSession() {
        return CassandraClient.connectSession(clientAddresses);
    }

    @Override
    public int getConcurrency() {
        return concurrency;
    }

    private String createConfiguration(int site) throws IOException {
        InetSocketAddress address = clientAddresses.get(site);
        long token = Long.MIN_VALUE + site * Long.divideUnsigned(-1, Settings.SITE_COUNT);
        // Reads that miss the page cache need more threads, and the readahead of mmap would evict useful pages.
        boolean isLimited = settings.isMemoryLimited();
        return readResource("cassandra.yaml")
                + String.format(
                        Locale.ROOT,
                        """

                listen_address: %1$s
                rpc_address: %1$s
                storage_port: %2$d
                native_transport_port: %3$d
                initial_token: %4$d
                seed_provider:
                  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
                    parameters:
                      - seeds: "127.0.0.1:%2$d"
                memtable_offheap_space: %5$dMiB
                commitlog_total_space: %6$dMiB
                concurrent_reads: %7$d
                disk_access_mode: %8$s
                """,
                        address.getHostString(),
                        storagePort,
                        address.getPort(),
                        token,
                        settings.siteMemoryMib() / 8,
                        settings.siteMemoryMib() / 4,
                        isLimited ? 32 : 8,
                        isLimited ? "mmap_index_only" : "mmap");
    }

    private static String readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(CassandraCluster.class.getResourceAsStream(name))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
