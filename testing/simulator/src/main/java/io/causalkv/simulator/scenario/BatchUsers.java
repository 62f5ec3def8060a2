package io.causalkv.simulator.scenario;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Mutation;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.runtime.SeededRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** Users that write atomic batches to a few partitions, read those in every way, and write other keys that depend on them. */
public final class BatchUsers {
    private static final int USER_COUNT = 8;
    private static final int MAX_PARTITION_COUNT = 6;
    private static final double NEW_SESSION_FRACTION = 0.1;
    private static final double EXPIRING_FRACTION = 0.1;

    private final SimulatedCluster cluster;
    private final WriteLedger ledger;
    private final OperationListener listener;
    private final WorkloadProfile profile;
    private final SeededRandom random;
    private final List<List<Key>> partitions;
    private final List<SimulatedClient> clients;
    private int sessionCount;
    private int activeUserCount;
    private long endMicros;

    public BatchUsers(
            SimulatedCluster cluster,
            WriteLedger ledger,
            OperationListener listener,
            WorkloadProfile profile,
            CacheMode cacheMode) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.listener = listener;
        this.profile = profile;
        random = cluster.getEnvironment().random().splitSource();
        partitions = profile.keys().stream()
                .collect(Collectors.groupingBy(
                        key -> key.withSortKey(new byte[0]), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(keys -> keys.size() > 1)
                .limit(MAX_PARTITION_COUNT)
                .toList();
        EngineConfig config = EngineConfig.DEFAULT
                .withCacheMode(cacheMode)
                .withTimeoutMicros(profile.timeoutMicros())
                .withRebindEnabled(profile.rebindEnabled());
        clients = cluster.getMap().getSites().stream()
                .map(site -> new SimulatedClient(cluster, site, config))
                .toList();
    }

    /** Starts the users. They begin no operation after {@code durationMicros}. */
    public void startUsers(long durationMicros) {
        endMicros = cluster.getEnvironment().getNowMicros() + durationMicros;
        for (; activeUserCount < USER_COUNT && !partitions.isEmpty(); activeUserCount++) {
            scheduleOperation(createSession());
        }
    }

    public boolean isIdle() {
        return activeUserCount == 0;
    }

    private CheckedSession createSession() {
        return new CheckedSession("batch" + sessionCount++, cluster, ledger, listener, random.drawElement(clients));
    }

    private void scheduleOperation(CheckedSession previous) {
        cluster.getEnvironment().events().scheduleAfter(random.drawBetween(1, profile.maxThinkMicros()), () -> {
            if (cluster.getEnvironment().getNowMicros() >= endMicros) {
                activeUserCount--;
                return;
            }
            CheckedSession session = random.drawChance(NEW_SESSION_FRACTION) ? createSession() : previous;
            if (random.drawChance(profile.roamingFraction())) {
                session.moveToClient(random.drawElement(clients));
            }
            startOperation(session, () -> scheduleOperation(session));
        });
    }

    private void startOperation(CheckedSession session, Runnable onDone) {
        List<Key> partition = random.drawElement(partitions);
        List<Key> keys = random.drawSample(partition, random.nextInt(2, partition.size() + 1));
        switch (random.nextInt(8)) {
            case 0, 1 ->
                session.writeAtomically(keys.stream().map(this::drawMutation).toList(), ignoreOutcome(onDone));
            case 2 -> session.putValue(random.drawElement(profile.keys()), 0, ignoreOutcome(onDone));
            case 3, 4 -> session.getValues(keys, ignoreOutcome(onDone));
            case 5 ->
                session.readRange(
                        new KeyRange(keys.getFirst().withSortKey(new byte[0]), null), 100, ignoreOutcome(onDone));
            default ->
                session.getValue(
                        keys.getFirst(), ignoreOutcome(() -> session.getValue(keys.getLast(), ignoreOutcome(onDone))));
        }
    }

    private Mutation drawMutation(Key key) {
        if (random.drawChance(profile.deleteFraction()) && ledger.canBeginDelete(key)) {
            return new Mutation(key, null);
        }
        return new Mutation(
                key,
                new byte[0],
                random.drawChance(EXPIRING_FRACTION)
                        ? Expiration.ofTimeToLive(Duration.ofMillis(random.drawOne(30, 300, 3000)))
                        : Expiration.NEVER);
    }

    private static <T> Callback<T> ignoreOutcome(Runnable onDone) {
        return Callback.of(_ -> onDone.run(), _ -> onDone.run());
    }
}
