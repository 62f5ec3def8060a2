package io.causalkv.comparison;

import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.data.ValueCodec;
import io.causalkv.cluster.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A peer. Its first round starts, loads and warms it. Between rounds it is suspended, and so stays warm. */
final class PeerSystem implements MeasuredSystem {
    private static final int PRELOAD_BATCH_ROWS = 100;
    private static final int WARM_UP_INTERVAL_SECONDS = 10;
    private static final Duration RESUME_TIME = Duration.ofSeconds(8);

    private final String name;
    private final Settings settings;
    private final PeerCluster cluster;
    private final Dataset dataset;
    private final Path directory;
    private final ServerProcesses servers;
    private final SplittableRandom seeds;
    private boolean isStarted;

    PeerSystem(String name, Settings settings, PeerCluster cluster) {
        this.name = name;
        this.settings = settings;
        this.cluster = cluster;
        List<String> homes = IntStream.rangeClosed(1, Settings.SITE_COUNT)
                .mapToObj(site -> "site" + site)
                .toList();
        dataset = new Dataset(
                settings.workload().keyspaces(), homes, settings.workload().seed());
        directory = settings.dataDirectory().resolve(name);
        servers = new ServerProcesses(settings, directory);
        seeds = new SplittableRandom(settings.workload().seed());
    }

    @Override
    public Measurement measureRound() throws IOException, InterruptedException {
        if (isStarted) {
            servers.sendSignal("CONT");
        } else {
            settings.progress().accept(name + ": starting");
            cluster.startServers(servers);
            preloadKeys();
        }
        Measurement measurement;
        try (PeerCluster.Client client = cluster.connectClient();
                var load = new PeerLoad(dataset, servers, client, cluster.getConcurrency(), seeds)) {
            if (isStarted) {
                Thread.sleep(RESUME_TIME);
            } else {
                warmUntilFlat(load);
            }
            measurement =
                    load.measureInterval(Duration.ofSeconds(settings.workload().durationSeconds()));
        }
        servers.sendSignal("STOP");
        isStarted = true;
        return measurement;
    }

    @Override
    public synchronized void close() throws IOException {
        servers.close();
        LogFiles.copyLogs(directory, settings.logDirectory().resolve(name));
        FileTrees.deleteTree(directory);
    }

    private void preloadKeys() throws IOException {
        settings.progress().accept(String.format(Locale.ROOT, "%s: loading %,d keys", name, dataset.getKeyCount()));
        try (PeerCluster.Client client = cluster.connectClient()) {
            IntStream.range(0, Math.ceilDiv(dataset.getKeyCount(), PRELOAD_BATCH_ROWS))
                    .parallel()
                    .forEach(batch -> preloadBatch(client, batch * PRELOAD_BATCH_ROWS));
            client.finishPreload();
        } catch (RuntimeException driverError) {
            servers.checkAlive();
            throw new IOException(name + ": the preload failed: " + driverError, driverError);
        }
    }

    private void preloadBatch(PeerCluster.Client client, int firstKeyId) {
        var rows = new HashMap<String, byte[]>();
        for (int keyId = firstKeyId;
                keyId < Math.min(firstKeyId + PRELOAD_BATCH_ROWS, dataset.getKeyCount());
                keyId++) {
            byte[] value = ValueCodec.createValue(
                    dataset.getKeyspaceOf(keyId).getLoad().valueSize(), keyId, 0);
            rows.put(PeerLoad.formatKey(dataset, keyId), value);
        }
        client.preloadRows(rows);
    }

    private void warmUntilFlat(PeerLoad load) throws IOException, InterruptedException {
        var rates = new ArrayList<Double>();
        while (!WarmUp.isFlat(rates)) {
            if (rates.size() * WARM_UP_INTERVAL_SECONDS >= settings.maxWarmUpSeconds()) {
                settings.progress().accept(name + ": WARNING: the throughput is not flat; raise --max-warm-up");
                return;
            }
            Measurement interval = load.measureInterval(Duration.ofSeconds(WARM_UP_INTERVAL_SECONDS));
            rates.add(interval.opsPerSecond());
            settings.progress().accept("%s: warming: %s".formatted(name, interval.formatSummary()));
        }
    }
}
