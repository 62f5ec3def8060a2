package io.causalkv.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.bench.admin.EmulatedFaults;
import io.causalkv.bench.admin.FaultApplier;
import io.causalkv.bench.admin.NodeUsage;
import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.load.GeneratorOptions;
import io.causalkv.bench.load.IdleClients;
import io.causalkv.bench.load.LoadGenerator;
import io.causalkv.bench.matrix.MatrixCell;
import io.causalkv.bench.matrix.OperationMatrix;
import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.remote.Collector;
import io.causalkv.bench.remote.RemoteGenerator;
import io.causalkv.bench.report.BenchReport;
import io.causalkv.bench.report.HtmlReport;
import io.causalkv.bench.report.NodePoint;
import io.causalkv.bench.report.ReportSummary;
import io.causalkv.bench.report.TimelinePoint;
import io.causalkv.checker.ViolationType;
import io.causalkv.checker.history.History;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.model.Address;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.ErrorCode;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs short workloads against three node processes. */
@Tag("process")
@Timeout(600)
final class BenchRunTest {
    private static final String WORKLOAD = """
            name: "<script>alert(1)</script>"
            users: 600
            roaming_fraction: 0.02
            chains: [{first: carts, second: listings, weight: 0.05}]
            keyspaces:
              - {name: listings, keys: 600, read_fraction: 0.7, delete_fraction: 0.2, value_bytes: {median: 200, p99: 2000}}
              - {name: carts, keys: 200, read_fraction: 0.7, delete_fraction: 0.2, value_bytes: {median: 50}, scan_limit: 4}
              - {name: orders, keys: 200, read_fraction: 0.7, value_bytes: {median: 50}, multi_get: 3, locality: 0.8}
            """;
    private static final RunListener SILENT = new ProgressPrinter(line -> {});
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private static LocalCluster local;
    private static TargetCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        local = LocalCluster.startTemporary(
                new ClusterOptions(TopologyReader.readFile(TestPlans.WORKLOAD_DIRECTORY.resolve("three-sites.yaml")))
                        .setHeapBytes(256 << 20)
                        .setStorageMemoryBytes(64 << 20));
        cluster = TargetCluster.connect(ClusterAccess.ofLocal(local, Duration.ofSeconds(20)));
    }

    @BeforeEach
    void waitForNodes() throws IOException {
        local.waitUntilReady(LocalCluster.READY_TIMEOUT);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        local.close();
    }

    @Test
    void checksARunThroughAPowerLoss() throws Exception {
        RunPlan plan = createPlan("""
                seed: 1
                duration_s: 8
                rate_ops_s: 300
                displaced_sessions: 100
                faults: [{at_s: 2, for_s: 4, action: power_loss, target: "site:%s"}]
                """.formatted(getFirstSite()));

        BenchReport report = runLocally(plan, FaultApplier.createLocal(local));

        assertPassed(report);
        assertThat(report.chainsObserved()).isPositive();
        assertThat(report.roamedSessions()).isPositive();
        assertThat(report.replayedSessions()).isEqualTo(100);
        assertThat(report.rebindMs().count()).isPositive();
        assertThat(report.timeline()).hasSize(8);
        assertThat(report.steadySeconds()).isNotNull().satisfies(steady -> {
            assertThat(steady.worstSecond()).isIn(0, 1);
            assertThat(steady.servableWithinBudgetFraction()).isBetween(steady.worstSecondFraction(), 1.0);
        });
        for (TimelinePoint point : report.timeline()) {
            assertThat(point.nodes().stream().mapToLong(NodePoint::withinBudget).sum())
                    .isEqualTo(point.withinBudget());
            assertThat(point.servable()).isBetween(point.throughput(), point.throughput() + point.refusals());
        }
        assertThat(report.timeline().stream()
                        .flatMap(point -> point.nodes().stream())
                        .map(NodePoint::node))
                .containsAll(report.nodes().stream().map(NodeUsage::node).toList());
        assertThat(report.nodes()).extracting(NodeUsage::cpuCores).allMatch(cores -> cores > 0);
        assertThat(HtmlReport.renderPage(report))
                .contains("<rect class=\"fault\"", "&lt;script&gt;")
                .doesNotContain("<script", "NaN", "Infinity");
    }

    @Test
    void sellsEachUnitOnceThroughTheCrashOfTheLeader() throws Exception {
        RunPlan plan = createPlan("""
                seed: 5
                duration_s: 5
                rate_ops_s: 100
                checkout: {home: %1$s, stock: 300, buyers: 1000, rate_ops_s: 100}
                faults: [{at_s: 1, for_s: 3, action: kill, target: "site:%1$s"}]
                """.formatted(getFirstSite()));

        BenchReport report = runLocally(plan, FaultApplier.createLocal(local));

        assertPassed(report);
        assertThat(report.checkout()).isNotNull().satisfies(checkout -> {
            assertThat(checkout.unitsSold()).isEqualTo(300);
            assertThat(checkout.unitsLeft()).isZero();
            assertThat(checkout.soldOutReplies()).isPositive();
        });
    }

    @Test
    void keepsIdleClientsConnectedToEveryNodeUntilTheyAreClosed() throws Exception {
        try (var idleClients = new IdleClients()) {
            idleClients.startClients(cluster.getAccess(), cluster.getMap(), 120);

            waitForConnectionCounts(count -> count >= 40);
        }
        waitForConnectionCounts(count -> count < 20);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> IdleClients.checkClientCount(-1))
                .withMessageContaining("idle client count is -1");
    }

    @Test
    void mergesGeneratorsThroughAPartitionAndIgnoresOtherConnections() throws Exception {
        RunPlan plan = createPlan("""
                seed: 2
                duration_s: 5
                rate_ops_s: 300
                faults: [{at_s: 1, for_s: 2, action: partition, target: "site:%s"}]
                """.formatted(getFirstSite()));
        RunPlan otherPlan = createPlan("seed: 3\nduration_s: 5\nrate_ops_s: 300");
        try (var history = new History();
                ExecutorService executor = Executors.newCachedThreadPool();
                var collector = new Collector(plan, new InetSocketAddress(LOOPBACK, 0), 2, history);
                var stray = new Socket(LOOPBACK, collector.getPort())) {
            int port = collector.getPort();
            stray.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            Future<BenchReport> run =
                    executor.submit(() -> new BenchRun(plan, cluster, new EmulatedFaults(cluster), SILENT)
                            .executeRun(collector, history, null));
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> runGenerator(otherPlan, 0, port))
                    .withMessageContaining("differ from the collector's");
            Future<?> first = executor.submit(() -> runGenerator(plan, 0, port));
            runGenerator(plan, 1, port);
            first.get();

            BenchReport report = run.get();
            assertPassed(report);
            BenchReport.Operations operations = report.operations();
            assertThat(operations.ok() + operations.refused() + operations.indeterminate())
                    .isGreaterThan(1300)
                    .isLessThanOrEqualTo(report.checks().operationCount());
        }
    }

    @Test
    void reportsAValueThatNoSessionOfTheRunWrote() throws Exception {
        // The fault changes nothing. It is the moment at which another client overwrites a key of a read-only load.
        String text = TestPlans.MINIMAL_WORKLOAD
                        .replace("duration_s: 60", "duration_s: 2")
                        .replace("users: 1200", "users: 6")
                        .replace("rate_ops_s: 1000", "rate_ops_s: 0")
                        .replace("read_fraction: 0.9", "read_fraction: 1")
                + "faults: [{at_s: 0, for_s: 1, action: clock_skew, skew_ms: 1, target: 'site:%s'}]"
                        .formatted(getFirstSite());
        RunPlan plan = RunPlan.of(TestPlans.parseWorkload(cluster.getMap(), text), cluster.getMap(), 0);
        try (CausalKvClient client = cluster.getAccess().connectClient(getFirstSite())) {
            BenchReport report = runLocally(
                    plan,
                    (injected, healed) ->
                            client.openSession().putText(plan.dataset().createKey(0), "foreign"));

            assertThat(report.passed()).isFalse();
            assertThat(report.checks().violationCounts()).containsKey(ViolationType.THIN_AIR_READ);
        }
    }

    @Test
    void refusesOperationsAboveMaxOperations() throws Exception {
        RunPlan plan = createPlan("seed: 4\nduration_s: 2\nrate_ops_s: 3000");
        // The arrivals of a tick start together, so each tick exceeds the bound on any machine.
        var options = new GeneratorOptions(GeneratorShare.WHOLE, 1, 100_000, 4, null);

        BenchReport report = runLocally(plan, FaultApplier.createLocal(local), options);

        assertPassed(report);
        assertThat(report.operations().errors().get(ErrorCode.OVERLOADED))
                .isGreaterThan(report.operations().ok());
    }

    @Test
    void refusesToKillNodesThatItDoesNotControl() {
        RunPlan plan = createPlan("duration_s: 5\nrate_ops_s: 1\nfaults: [{at_s: 1, action: kill, target: 'site:%s'}]"
                .formatted(getFirstSite()));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new BenchRun(plan, cluster, new EmulatedFaults(cluster), SILENT))
                .withMessageContaining("--external-faults");
    }

    @Test
    void timesEveryOperationWithRightAnswers() throws Exception {
        var options = new OperationMatrix.Options(List.of(100), 200, Duration.ofMillis(10), 4);
        try (CausalKvClient client = cluster.getAccess().connectClient(getFirstSite())) {
            List<MatrixCell> cells = new OperationMatrix(cluster, client, options, line -> {}).measureCells();

            assertThat(cells).hasSize(6 * 2 * 3).allSatisfy(cell -> {
                assertThat(cell.wrongAnswerCount()).isZero();
                assertThat(cell.latencyUs().count()).isPositive();
            });
        }
    }

    private static void assertPassed(BenchReport report) {
        assertThat(report.passed()).as(ReportSummary.formatText(report)).isTrue();
        assertThat(report.convergenceS()).isNotNull();
        assertThat(report.operations().ok()).isPositive();
        assertThat(report.checks().replicaItemCount()).isGreaterThan(2 * 1000);
    }

    private static String getFirstSite() {
        return cluster.getMap().getSites().getFirst().name();
    }

    private static RunPlan createPlan(String suffix) {
        return RunPlan.of(TestPlans.parseWorkload(cluster.getMap(), WORKLOAD + suffix), cluster.getMap(), 1);
    }

    private static BenchReport runLocally(RunPlan plan, FaultApplier faults) throws IOException, InterruptedException {
        return runLocally(plan, faults, new GeneratorOptions(GeneratorShare.WHOLE, 2, 1000));
    }

    private static BenchReport runLocally(RunPlan plan, FaultApplier faults, GeneratorOptions options)
            throws IOException, InterruptedException {
        try (var history = new History();
                var generator = new LoadGenerator(plan, cluster.getAccess(), options, history)) {
            return new BenchRun(plan, cluster, faults, SILENT).executeRun(generator, history, null);
        }
    }

    private static GeneratorShare runGenerator(RunPlan plan, int index, int port)
            throws IOException, InterruptedException {
        var share = new GeneratorShare(index, 2);
        try (var history = new History();
                var generator =
                        new LoadGenerator(plan, cluster.getAccess(), new GeneratorOptions(share, 1, 1000), history)) {
            new RemoteGenerator(plan, share, line -> {})
                    .executeShare(generator, history, new Address(LOOPBACK.getHostAddress(), port));
        }
        return share;
    }

    private static void waitForConnectionCounts(Predicate<Long> isExpected) throws IOException, InterruptedException {
        TargetCluster.NodeCall<Long> fetchCount =
                (_, client) -> client.fetchStatus().metrics().getOrDefault("client_connections", 0L);
        while (!cluster.callAllNodes("read the status", Duration.ofSeconds(20), fetchCount).stream()
                .allMatch(isExpected)) {
            Thread.sleep(50);
        }
    }
}
