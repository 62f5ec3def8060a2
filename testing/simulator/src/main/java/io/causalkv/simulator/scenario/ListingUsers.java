package io.causalkv.simulator.scenario;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Users that list partitions and scan them in descending order, between their own puts and deletes. */
public final class ListingUsers {
    private static final int USER_COUNT = 4;
    private static final double NEW_SESSION_FRACTION = 0.05;

    private final SimulatedCluster cluster;
    private final WriteLedger ledger;
    private final WorkloadProfile profile;
    private final SeededRandom random;
    private final List<SimulatedClient> clients;
    private final long endMicros;

    private int sessionCount;
    private int activeUserCount;

    /** Starts the users. They begin no operation after {@code durationMicros}. */
    public ListingUsers(SimulatedCluster cluster, WriteLedger ledger, WorkloadProfile profile, long durationMicros) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.profile = profile;
        random = cluster.getEnvironment().random().splitSource();
        EngineConfig config = EngineConfig.DEFAULT.withTimeoutMicros(profile.timeoutMicros());
        clients = cluster.getMap().getSites().stream()
                .map(site -> new SimulatedClient(cluster, site, config))
                .toList();
        endMicros = cluster.getEnvironment().getNowMicros() + durationMicros;
        for (; activeUserCount < USER_COUNT; activeUserCount++) {
            scheduleOperation(createSession());
        }
    }

    public boolean isIdle() {
        return activeUserCount == 0;
    }

    private CheckedSession createSession() {
        return new CheckedSession(
                "listing" + sessionCount++, cluster, ledger, OperationListener.NONE, random.drawElement(clients));
    }

    private boolean hasEnded() {
        return cluster.getEnvironment().getNowMicros() >= endMicros;
    }

    private void scheduleOperation(CheckedSession previous) {
        cluster.getEnvironment().events().scheduleAfter(random.drawBetween(1, profile.maxThinkMicros()), () -> {
            if (hasEnded()) {
                activeUserCount--;
                return;
            }
            CheckedSession session = random.drawChance(NEW_SESSION_FRACTION) ? createSession() : previous;
            session.moveToClient(random.drawElement(clients));
            startOperation(session, () -> scheduleOperation(session));
        });
    }

    private void startOperation(CheckedSession session, Runnable onDone) {
        Key key = random.drawElement(profile.keys());
        switch (random.nextInt(6)) {
            case 0, 1 -> {
                // The listing starts at the partition that the session has just changed.
                Runnable listing = () -> listPages(session, key.getKeyspace(), key.toPartition(), 1, onDone);
                if (random.nextBoolean() && ledger.canBeginDelete(key)) {
                    session.deleteValue(key, ignoreOutcome(listing));
                } else {
                    session.putValue(key, 0, ignoreOutcome(listing));
                }
            }
            case 2 -> listPages(session, random.nextBoolean() ? "" : key.getKeyspace(), null, 4, onDone);
            default -> {
                KeyRange range = random.drawOne(
                        new KeyRange(key.toPartition(), null),
                        new KeyRange(key, null),
                        new KeyRange(key.toPartition(), key));
                session.scanRange(range.reverseOrder(), random.drawOne(1, 2, 100), ignoreOutcome(onDone));
            }
        }
    }

    private void listPages(
            CheckedSession session, String keyspace, @Nullable Key start, int pageCount, Runnable onDone) {
        Consumer<PartitionSlice> onPage = page -> {
            if (page.next() == null || pageCount == 1) {
                onDone.run();
            } else {
                listPages(session, keyspace, page.next(), pageCount - 1, onDone);
            }
        };
        if (hasEnded()) {
            onDone.run();
        } else {
            session.listPartitions(keyspace, start, random.drawOne(1, 3, 100), Callback.of(onPage, _ -> onDone.run()));
        }
    }

    private static <T> Callback<T> ignoreOutcome(Runnable onDone) {
        return Callback.of(_ -> onDone.run(), _ -> onDone.run());
    }
}
