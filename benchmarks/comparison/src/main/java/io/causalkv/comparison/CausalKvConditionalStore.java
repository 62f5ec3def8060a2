package io.causalkv.comparison;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Counters;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Transactions through the Java client. Each runs in a new session, since Cassandra has none. */
final class CausalKvConditionalStore implements ConditionalStore {
    private static final String KEYSPACE = "counters";
    private static final byte[] CLOSED_SORT_KEY = "closed".getBytes(US_ASCII);

    private final CausalKvSystem system;
    private final CausalKvClient client;
    private final List<ProcessHandle> processes;

    CausalKvConditionalStore(CausalKvSystem system) throws IOException {
        this.system = system;
        LocalCluster cluster = system.startCluster();
        client = ClusterAccess.ofLocal(cluster, ClusterAccess.DEFAULT_TIMEOUT).connectClient("site1");
        processes = cluster.listNodes().stream()
                .map(node ->
                        ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow())
                .toList();
    }

    @Override
    public boolean writeUnlessClosed(String keyText, long value) {
        Key key = Key.of(KEYSPACE, keyText);
        return client.openSession()
                .runTransaction(new Transaction(
                        List.of(new Condition.Absent(key.withSortKey(CLOSED_SORT_KEY))),
                        List.of(new Step.Put(key, Counters.encodeCounter(value)))))
                .isApplied();
    }

    @Override
    public long incrementIfEqual(String keyText, long expected) {
        Key key = Key.of(KEYSPACE, keyText);
        Session session = client.openSession();
        return session.compareAndSet(
                        key,
                        expected == 0 ? null : Counters.encodeCounter(expected),
                        Counters.encodeCounter(expected + 1))
                ? APPLIED
                : session.getText(key).map(Long::parseLong).orElse(0L);
    }

    @Override
    public Duration readCpuTime() {
        return processes.stream()
                .map(process -> process.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() throws IOException {
        client.close();
        system.close();
    }
}
