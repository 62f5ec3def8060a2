package io.causalkv.comparison;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.bson.Document;

/** A MongoDB replica set of three members. */
final class MongoDbCluster implements PeerCluster {
    private static final String HOST = "127.0.0.1";
    private static final String REPLICA_SET = "comparison";

    private final Settings settings;
    private final int concurrency;
    private final List<Integer> ports;

    MongoDbCluster(Settings settings, int concurrency) {
        this.settings = settings;
        this.concurrency = concurrency;
        ports = IntStream.range(0, Settings.SITE_COUNT)
                .mapToObj(site -> settings.basePort() + 2 + site)
                .toList();
    }

    @Override
    public void startServers(ServerProcesses servers) throws IOException, InterruptedException {
        Path installation = Installer.installPackages(settings, "mongodb=8.3.7");
        for (int site = 0; site < Settings.SITE_COUNT; site++) {
            ServerProcesses.checkAddressIsFree(new InetSocketAddress(InetAddress.ofLiteral(HOST), ports.get(site)));
            servers.startServer(
                    List.of(
                            installation.resolve("bin/mongod").toString(),
                            "--replSet=" + REPLICA_SET,
                            "--bind_ip=" + HOST,
                            "--port=" + ports.get(site),
                            "--nounixsocket",
                            "--dbpath=" + servers.createSiteDirectory(site),
                            "--wiredTigerCacheSizeGB=" + settings.siteMemoryMib() / 2048.0,
                            "--oplogSize=1024",
                            "--wiredTigerCollectionBlockCompressor=none",
                            "--wiredTigerJournalCompressor=none",
                            "--networkMessageCompressors=disabled",
                            "--quiet",
                            "--slowms=10000",
                            "--setParameter=diagnosticDataCollectionEnabled=false"),
                    Map.of());
        }
        for (int port : ports) {
            servers.waitUntilListening(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
        }
        initiateReplicaSet();
    }

    @Override
    public Client connectClient() {
        List<String> addresses =
                ports.stream().map(MongoDbCluster::formatAddress).toList();
        MongoClient client = MongoClients.create(String.format(
                        Locale.ROOT,
                        "mongodb://%s/?replicaSet=%s&maxPoolSize=%d&w=majority&journal=true&readConcernLevel=majority",
                        String.join(",", addresses),
                        REPLICA_SET,
                        concurrency)
                + "&readPreference=nearest");
        // This write waits for an election, which may also follow a suspension, and for both secondaries.
        client.getDatabase("comparison")
                .getCollection("connections")
                .withWriteConcern(WriteConcern.W3.withWTimeout(2, TimeUnit.MINUTES))
                .insertOne(new Document());
        return new MongoDbClient(client);
    }

    @Override
    public int getConcurrency() {
        return concurrency;
    }

    private void initiateReplicaSet() {
        List<Document> members = IntStream.range(0, Settings.SITE_COUNT)
                .mapToObj(site -> new Document("_id", site).append("host", formatAddress(ports.get(site))))
                .toList();
        try (MongoClient client =
                MongoClients.create("mongodb://%s/?directConnection=true".formatted(formatAddress(ports.getFirst())))) {
            var admin = client.getDatabase("admin");
            admin.runCommand(
                    new Document("replSetInitiate", new Document("_id", REPLICA_SET).append("members", members)));
        }
    }

    private static String formatAddress(int port) {
        return HOST + ":" + port;
    }
}
