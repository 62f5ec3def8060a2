package io.causalkv.audit.traffic;

import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Operation.Kind;
import io.causalkv.audit.traffic.Driver.Response;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Redis connection without a token. It reconnects to any node of its site, as one behind a load balancer does. */
final class SiteConnection implements AutoCloseable {
    private static final int COMMANDS_PER_CONNECTION = 20;
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Cohort cohort;
    private final int index;
    private final ClusterAccess access;
    private final String site;
    private final RandomGenerator random;
    private @Nullable RedisDriver driver;

    SiteConnection(Cohort cohort, int index, ClusterAccess access, String site, RandomGenerator random) {
        this.cohort = cohort;
        this.index = index;
        this.access = access;
        this.site = site;
        this.random = random;
    }

    /** Runs one command, unless the site has no node in {@code map}. */
    void runStep(ClusterMap map) {
        if (driver == null) {
            List<Node> nodes = Traffic.listNodes(map, site);
            if (nodes.isEmpty()) {
                return;
            }
            Node node = nodes.get(random.nextInt(nodes.size()));
            driver = new RedisDriver(cohort.dataset, access, node, "", RedisDriver.SessionMode.SITE);
        }
        String error = runCommand(driver);
        if (error != null || random.nextInt(COMMANDS_PER_CONNECTION) == 0) {
            close();
        }
        if (error != null) {
            LockSupport.parkNanos(RECONNECT_DELAY_NANOS);
        }
    }

    @Override
    public void close() {
        if (driver != null) {
            driver.close();
            driver = null;
        }
    }

    /** Returns the error of a random command, or null. Most use the key of the site's last reply in this cohort. */
    private @Nullable String runCommand(RedisDriver connected) {
        int key = random.nextInt(4) == 0 ? chooseKey() : cohort.lastSiteKey.get();
        String error = switch (random.nextInt(10)) {
            case 0, 1 -> {
                boolean isDelete = !Dataset.isString(key) && random.nextInt(7) == 0;
                Item write = Item.createRequest(key, isDelete ? Item.ABSENT : cohort.lastValueId.incrementAndGet());
                yield recordOperation(Kind.WRITE, () -> connected.writeItems(List.of(write)));
            }
            case 2 ->
                recordOperation(Kind.READ, () -> connected.scanPartition(SessionWorkload.createPartitionReads(key)));
            case 3 -> {
                List<Integer> strings = Stream.of(key, chooseKey(), chooseKey())
                        .map(each -> each - each % Item.KEYS_PER_PARTITION)
                        .distinct()
                        .toList();
                yield recordOperation(Kind.READ, () -> connected.readItems(SessionWorkload.createReads(strings)));
            }
            default -> recordOperation(Kind.READ, () -> connected.readItems(SessionWorkload.createReads(List.of(key))));
        };
        cohort.lastSiteKey.set(key);
        return error;
    }

    /** Returns a key of a writer's causal chain. */
    private int chooseKey() {
        List<Integer> chain = cohort.chains.getOrDefault(random.nextInt(Cohort.WRITER_COUNT), List.of(0));
        return chain.get(random.nextInt(chain.size()));
    }

    private @Nullable String recordOperation(Kind kind, Supplier<Response> request) {
        long startMicros = HistoryClock.readMicros();
        Response response = request.get();
        cohort.history.appendRecord(new Operation(
                index,
                kind,
                Operation.Protocol.REDIS_SITE,
                site,
                startMicros,
                HistoryClock.readMicros(),
                response.items(),
                0,
                response.error()));
        return response.error();
    }
}
