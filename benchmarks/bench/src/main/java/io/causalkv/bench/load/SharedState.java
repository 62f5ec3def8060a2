package io.causalkv.bench.load;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.bench.data.WriteCursors;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.client.token.TokenCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** What the threads of one generator have in common. Thread-safe. */
final class SharedState {
    final RunPlan plan;
    final GeneratorOptions options;
    final ClusterAccess access;
    final TokenCodec tokenCodec;
    /** By keyspace index. */
    final List<WriteCursors> writeCursors;

    final List<SiteDriver> drivers = new CopyOnWriteArrayList<>();
    /** Chains, probes and roaming sessions, which move between threads. The run ends when there is none. */
    final AtomicInteger transferCount = new AtomicInteger();
    /** Completes with the first exception on an event loop, which ends the run. */
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    private final AtomicInteger extraSessionCount = new AtomicInteger();

    SharedState(RunPlan plan, ClusterAccess access, GeneratorOptions options) {
        this.plan = plan;
        this.access = access;
        this.options = options;
        tokenCodec = new TokenCodec(plan.map().getClusterId(), List.of());
        writeCursors = plan.dataset().getKeyspaces().stream()
                .map(data -> new WriteCursors(
                        data, options.share().index(), options.share().count()))
                .toList();
    }

    /** Returns a session number that no user of the workload and no other generator has. */
    int allocateSessionId() {
        return Math.toIntExact(plan.workload().userCount()
                + (long) extraSessionCount.getAndIncrement() * options.share().count()
                + options.share().index());
    }
}
