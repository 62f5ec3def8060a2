package io.causalkv.audit.traffic;

import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Operation.Kind;
import io.causalkv.audit.traffic.Driver.Response;
import io.causalkv.client.CausalKvClient;
import io.causalkv.core.map.Node;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** A session that moves between sites and protocols with only its token, and records each operation. */
final class RecordedSession implements AutoCloseable {
    private final Cohort cohort;
    private final int index;
    private final Map<String, CausalKvClient> clients;
    private final ClusterAccess access;
    private String site;
    private int redisConnectionCount;
    private Driver driver;

    RecordedSession(Cohort cohort, int index, Map<String, CausalKvClient> clients, ClusterAccess access, String site) {
        this.cohort = cohort;
        this.index = index;
        this.clients = clients;
        this.access = access;
        this.site = site;
        driver = createJavaDriver(site);
    }

    boolean readItems(List<Item> requests) {
        ensureSupport(Kind.READ, requests);
        return runOperation(Kind.READ, 0, () -> driver.readItems(requests));
    }

    boolean scanPartition(List<Item> requests) {
        return runOperation(Kind.READ, 0, () -> driver.scanPartition(requests));
    }

    boolean writeItems(List<Item> requests) {
        ensureSupport(Kind.WRITE, requests);
        return runOperation(Kind.WRITE, 0, () -> driver.writeItems(requests));
    }

    Cohort.ExportedToken exportToken() {
        Operation export = recordOperation(Kind.EXPORT, 0, driver, site, () -> Response.EMPTY);
        return new Cohort.ExportedToken(driver.exportToken(), export.endMicros());
    }

    void importToken(Cohort.ExportedToken token) {
        runOperation(Kind.IMPORT, token.exportMicros(), () -> driver.importToken(token.text()));
    }

    void resetSession() {
        driver.close();
        driver = createJavaDriver(site);
        runOperation(Kind.RESET, 0, () -> Response.EMPTY);
    }

    boolean moveToClient(String nextSite) {
        return moveToDriver(createJavaDriver(nextSite), nextSite);
    }

    boolean moveToRedisPort(Node node, String nodeSite) {
        return moveToDriver(
                new RedisDriver(
                        cohort.dataset,
                        access,
                        node,
                        createJavaDriver(site).exportToken(),
                        redisConnectionCount++ % 2 == 0
                                ? RedisDriver.SessionMode.TOKEN
                                : RedisDriver.SessionMode.CONNECTION),
                nodeSite);
    }

    @Override
    public void close() {
        driver.close();
    }

    private boolean moveToDriver(Driver next, String nextSite) {
        String token = driver.exportToken();
        if (recordOperation(Kind.ROAM, 0, next, nextSite, () -> next.importToken(token))
                        .error()
                != null) {
            next.close();
            return false;
        }
        driver.close();
        driver = next;
        site = nextSite;
        return true;
    }

    private void ensureSupport(Kind kind, List<Item> requests) {
        if (!driver.supportsRequest(kind, requests)) {
            leaveRedisPort();
        }
    }

    private void leaveRedisPort() {
        while (!moveToClient(site)) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
    }

    private boolean runOperation(Kind kind, long exportMicros, Supplier<Response> request) {
        String error =
                recordOperation(kind, exportMicros, driver, site, request).error();
        if (error != null && error.startsWith(Operation.DISCONNECTED)) {
            leaveRedisPort();
        }
        return error == null;
    }

    private Operation recordOperation(
            Kind kind, long exportMicros, Driver usedDriver, String usedSite, Supplier<Response> request) {
        long startMicros = HistoryClock.readMicros();
        Response response = request.get();
        var operation = new Operation(
                index,
                kind,
                usedDriver.getProtocol(),
                usedSite,
                startMicros,
                HistoryClock.readMicros(),
                response.items(),
                exportMicros,
                response.error());
        cohort.history.appendRecord(operation);
        return operation;
    }

    private Driver createJavaDriver(String clientSite) {
        return new JavaDriver(cohort.dataset, Objects.requireNonNull(clients.get(clientSite)));
    }
}
