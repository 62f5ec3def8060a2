package io.causalkv.bench;

import static io.causalkv.bench.plan.RunClock.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.causalkv.bench.data.KeyChooser;
import io.causalkv.bench.data.KeyspaceData;
import io.causalkv.bench.data.OperationChooser;
import io.causalkv.bench.data.OperationChooser.OperationType;
import io.causalkv.bench.data.ValueCodec;
import io.causalkv.bench.data.WriteCursors;
import io.causalkv.bench.plan.BudgetCache;
import io.causalkv.bench.plan.LatencyBudget;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.workload.Workload;
import io.causalkv.bench.workload.WorkloadOverrides;
import io.causalkv.bench.workload.WorkloadReader;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.topology.yaml.YamlParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.core.source64.SplitMix64;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.ClientSetInfoConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Sends a workload's gets, puts and deletes to the Redis ports of a local cluster, on pooled connections, and prints by how much they
 * exceed their latency budgets. The arguments are the cluster's directory, the workload file, the rate, the seconds, and {@code token} or
 * {@code site} for each run. The sites with a weight get equal shares. Run {@code bench} on the cluster first, to load the keys.
 * It injects no faults, and checks only that each value belongs to its key.
 */
public final class RedisLatencyBenchmark {
    private static final int WARM_UP_SECONDS = 8;
    private static final JedisClientConfig CLIENT_CONFIG = DefaultJedisClientConfig.builder()
            .timeoutMillis(15_000)
            .serverDefaultProtocol()
            .clientSetInfoConfig(ClientSetInfoConfig.DISABLED)
            .build();

    /** Added to each excess, because a histogram has no negative values. */
    private static final long OFFSET_MICROS = 16_383;

    private record Operation(int userIndex, int keyId, OperationType type, long startMicros, LatencyBudget budget) {}

    private final RunPlan plan;
    private final List<NodeInfo> nodes;
    private final boolean usesTokens;
    private final RunClock clock = new RunClock(Instant.now().plusSeconds(WARM_UP_SECONDS));
    private final AtomicReferenceArray<byte @Nullable []> tokens;
    private final List<Deque<Jedis>> idleConnectionsByNode;
    private final Map<String, Histogram> excessMicrosByKind = new ConcurrentSkipListMap<>();

    private RedisLatencyBenchmark(RunPlan plan, List<NodeInfo> nodes, boolean usesTokens) {
        this.plan = plan;
        this.nodes = nodes;
        this.usesTokens = usesTokens;
        tokens = new AtomicReferenceArray<>(plan.workload().userCount());
        idleConnectionsByNode = nodes.stream()
                .<Deque<Jedis>>map(_ -> new ConcurrentLinkedDeque<>())
                .toList();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
        var overrides =
                new WorkloadOverrides(Double.valueOf(arguments[2]), Integer.valueOf(arguments[3]), null, null, 1);
        Workload workload = new WorkloadReader(cluster.getMap(), overrides)
                .readWorkload(YamlParser.readFile(Path.of(arguments[1])));
        RunPlan plan = RunPlan.of(workload, cluster.getMap(), WARM_UP_SECONDS);
        List<NodeInfo> nodes = cluster.listNodes().stream()
                .filter(node -> workload.siteWeights().isEmpty()
                        || workload.siteWeights().getOrDefault(node.site(), 0.0) > 0)
                .toList();
        for (String mode : Arrays.copyOfRange(arguments, 4, arguments.length)) {
            long startCpuNanos = cluster.readCpuNanos();
            var benchmark = new RedisLatencyBenchmark(plan, nodes, mode.equals("token"));
            benchmark.runLoad();
            double cores =
                    (cluster.readCpuNanos() - startCpuNanos) / 1e9 / (WARM_UP_SECONDS + workload.durationSeconds());
            System.out.printf(Locale.ROOT, "%s: the nodes took %.2f cores%n", mode, cores);
            benchmark.excessMicrosByKind.forEach(RedisLatencyBenchmark::printExcess);
        }
    }

    private static void printExcess(String kind, Histogram excessMicros) {
        System.out.printf(
                Locale.ROOT,
                "  %-12s %7d operations, %6.2f%% inside the budget; beyond it at p50 %.1f ms, p90 %.1f ms, p99 %.1f ms%n",
                kind,
                excessMicros.getTotalCount(),
                excessMicros.getPercentileAtOrBelowValue(OFFSET_MICROS),
                (excessMicros.getValueAtPercentile(50) - OFFSET_MICROS) / 1e3,
                (excessMicros.getValueAtPercentile(90) - OFFSET_MICROS) / 1e3,
                (excessMicros.getValueAtPercentile(99) - OFFSET_MICROS) / 1e3);
    }

    private void runLoad() throws InterruptedException {
        UniformRandomProvider random = new SplitMix64(System.nanoTime());
        List<WriteCursors> cursors = plan.dataset().getKeyspaces().stream()
                .map(data -> new WriteCursors(data, 0, 1))
                .toList();
        var chooser = new OperationChooser(plan.dataset(), cursors, random);
        var budgets = new BudgetCache(plan);
        try (ExecutorService users = Executors.newVirtualThreadPerTaskExecutor()) {
            for (double timeMicros = plan.getWarmUpStartMicros();
                    timeMicros < plan.getEndMicros();
                    timeMicros += -Math.log1p(-random.nextDouble())
                            * MICROS_PER_SECOND
                            / plan.workload().rate()) {
                clock.sleepUntil((long) timeMicros);
                int userIndex = random.nextInt(tokens.length());
                var site =
                        plan.map().getSiteOf(nodes.get(userIndex % nodes.size()).id());
                KeyChooser keys = chooser.chooseKeyspace();
                OperationType type = chooser.chooseType(keys.getData().getLoad());
                int keyId = keys.chooseKey(plan.homes().indexOf(site), isWrite(type));
                LatencyBudget budget = budgets.getBudget(site, plan.dataset().createKey(keyId), 0);
                var operation = new Operation(userIndex, keyId, type, (long) timeMicros, budget);
                users.execute(() -> runOperation(operation));
            }
        }
        idleConnectionsByNode.forEach(connections -> connections.forEach(Jedis::close));
    }

    private void runOperation(Operation operation) {
        int nodeIndex = operation.userIndex % nodes.size();
        Jedis idle = idleConnectionsByNode.get(nodeIndex).pollFirst();
        NodeInfo node = nodes.get(nodeIndex);
        boolean isWrite = isWrite(operation.type);
        String kind = operation.type + (isWrite ? "" : operation.budget.local() ? " local" : " remote");
        try {
            Jedis redis = idle != null ? idle : new Jedis(node.host(), node.respPort(), CLIENT_CONFIG);
            Object reply = sendCommand(redis, operation.userIndex, createCommand(operation));
            idleConnectionsByNode.get(nodeIndex).addFirst(redis);
            if (!isWrite && reply instanceof byte[] value && !ValueCodec.isIntact(operation.keyId, value)) {
                kind = "WRONG VALUE";
            }
        } catch (JedisException e) {
            kind = "failed";
        }
        long budgetMicros = isWrite ? operation.budget.writeMicros() : operation.budget.readMicros();
        if (operation.startMicros >= 0) {
            excessMicrosByKind
                    .computeIfAbsent(kind, _ -> new ConcurrentHistogram(3))
                    .recordValue(Math.max(0, clock.getMicros() - operation.startMicros - budgetMicros + OFFSET_MICROS));
        }
    }

    private List<byte[]> createCommand(Operation operation) {
        KeyspaceData data = plan.dataset().getKeyspaceOf(operation.keyId);
        Key key = data.createKey(operation.keyId);
        byte[] redisKey =
                encodeText(key.getKeyspace() + "@" + key.getHome() + "/" + new String(key.getPartitionKey(), UTF_8));
        return switch (operation.type) {
            case PUT ->
                List.of(
                        encodeText("SET"),
                        redisKey,
                        ValueCodec.createValue(data.getLoad().valueSize(), operation.keyId, operation.startMicros));
            case DELETE -> List.of(encodeText("DEL"), redisKey);
            default -> List.of(encodeText("GET"), redisKey);
        };
    }

    private @Nullable Object sendCommand(Jedis redis, int userIndex, List<byte[]> command) {
        if (!usesTokens) {
            return redis.sendCommand(command::getFirst, command.stream().skip(1).toArray(byte[][]::new));
        }
        byte[] token = tokens.get(userIndex);
        var arguments = new ArrayList<>(List.of(
                encodeText("RUN"), token == null ? new byte[0] : token, encodeText(Integer.toString(command.size()))));
        arguments.addAll(command);
        var reply = (List<?>) redis.sendCommand(() -> encodeText("SESSION"), arguments.toArray(byte[][]::new));
        tokens.set(userIndex, (byte[]) reply.getFirst());
        Object result = ((List<?>) reply.getLast()).getFirst();
        if (result instanceof JedisDataException error) {
            throw error;
        }
        return result;
    }

    private static boolean isWrite(OperationType type) {
        return type == OperationType.PUT || type == OperationType.DELETE;
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }
}
