package io.causalkv.simulator.scenario;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.wire.ShardCursor;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.FeedChecker;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.EventQueue;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Groups of consumers that each mirror the keyspace. They pause, move between sites, crash back to a saved cursor without their
 * session, and start again from a full copy after {@code FEED_EXPIRED}.
 */
public final class FeedUsers {
    /** No run is this long, unless wrong clocks step its cluster time. */
    public static final long LONG_RETENTION_SECONDS = 3600;

    private static final int GROUP_COUNT = 3;
    private static final double CRASH_FRACTION = 0.03;

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final WriteLedger ledger;
    private final SeededRandom random;
    private final long retentionSeconds;
    private final String keyspace;
    private final BooleanSupplier mayExpire;
    private final List<SimulatedClient> clients;
    private final List<Group> groups = new ArrayList<>();

    private int sessionCount;
    private boolean isDraining;
    private long drainPosition;

    /** Opens the feeds within {@code durationMicros}. {@code mayExpire} tells whether a loss or a restore may have ended a cursor. */
    public FeedUsers(
            SimulatedCluster cluster,
            WriteLedger ledger,
            String keyspace,
            long durationMicros,
            long retentionSeconds,
            BooleanSupplier mayExpire) {
        this.cluster = cluster;
        this.ledger = ledger;
        this.retentionSeconds = retentionSeconds;
        this.keyspace = keyspace;
        this.mayExpire = mayExpire;
        environment = cluster.getEnvironment();
        random = environment.random().splitSource();
        clients = cluster.getMap().getSites().stream()
                .map(site -> new SimulatedClient(cluster, site, EngineConfig.DEFAULT))
                .toList();
        for (int index = 0; index < GROUP_COUNT; index++) {
            var group = new Group(random.drawOne(FeedStart.NOW, FeedStart.FULL_COPY));
            groups.add(group);
            environment.events().scheduleAfter(index == 0 ? 1 : random.drawBetween(1, durationMicros), group::openFeed);
        }
    }

    /** Returns {@code scenario} with a change feed for all keyspaces. */
    public static Scenario enableFeed(Scenario scenario, long retentionSeconds) {
        ClusterMap map = scenario.map()
                .withKeyspaces(scenario.map().getKeyspaces().stream()
                        .map(keyspace -> keyspace.withSettings(FeedRetention.createSettings(retentionSeconds)))
                        .toList());
        return new Scenario(
                scenario.kind(),
                map,
                scenario.config(),
                scenario.host(),
                scenario.workload(),
                scenario.faults(),
                scenario.startsCold());
    }

    /** Makes each consumer read up to the present, and then stop. Call it once all writes have settled. */
    public void startDraining() {
        isDraining = true;
        drainPosition = cluster.getClusterTimeMicros();
    }

    /** Describes a group that has not read up to {@link #startDraining}. */
    public Optional<String> findLaggingGroup() {
        return groups.stream()
                .filter(group -> group.checker == null || group.activeCount > 0)
                .findFirst()
                .map(group -> "a feed has not caught up; its last outcome is " + group.lastOutcome);
    }

    public void checkMirrors() {
        groups.forEach(group -> Objects.requireNonNull(group.checker).checkMirror());
    }

    private CheckedSession createSession() {
        return new CheckedSession(
                "feed" + sessionCount++, cluster, ledger, OperationListener.NONE, random.drawElement(clients));
    }

    private final class Group {
        private FeedStart start;
        private @Nullable FeedChecker checker;
        private int activeCount;
        private Object lastOutcome = "none";

        Group(FeedStart start) {
            this.start = start;
        }

        void openFeed() {
            checker = null;
            createSession().openFeed(keyspace, start, Callback.of(this::startConsumers, failure -> {
                lastOutcome = failure;
                environment.events().scheduleAfter(300 * EventQueue.MILLISECOND, this::openFeed);
            }));
        }

        private void startConsumers(FeedCursor cursor) {
            var opened = new FeedChecker(ledger, cluster, keyspace, start);
            checker = opened;
            activeCount = random.nextInt(1, 4);
            cursor.divideCursor(activeCount).forEach(part -> new FeedConsumer(this, opened, part).scheduleRead());
        }
    }

    private final class FeedConsumer {
        private final Group group;
        private final FeedChecker checker;
        private final double pauseFraction = random.drawOne(0.0, 0.02, 0.2);

        private CheckedSession session = createSession();
        private FeedCursor cursor;
        private String savedCursor;

        FeedConsumer(Group group, FeedChecker checker, FeedCursor cursor) {
            this.group = group;
            this.checker = checker;
            this.cursor = cursor;
            savedCursor = cursor.toString();
        }

        void scheduleRead() {
            long maxDelayMicros = !isDraining && random.drawChance(pauseFraction)
                    ? 12 * EventQueue.SECOND
                    : 200 * EventQueue.MILLISECOND;
            environment.events().scheduleAfter(random.drawBetween(1, maxDelayMicros), this::readPage);
        }

        private void readPage() {
            if (!checker.equals(group.checker)) {
                return;
            }
            if (!isDraining && random.drawChance(CRASH_FRACTION)) {
                session = createSession();
                cursor = FeedCursor.parseCursor(savedCursor);
            }
            session.readChanges(
                    cursor,
                    isDraining ? 100 : random.drawOne(1, 3, 100),
                    Callback.of(this::handlePage, this::handleFailure));
        }

        private void handlePage(FeedPage page) {
            if (!checker.equals(group.checker)) {
                return;
            }
            checker.applyPage(page);
            cursor = page.cursor();
            group.lastOutcome = List.of(cursor.partsByShardId(), page.failures());
            countPhases();
            if (random.drawChance(0.3)) {
                savedCursor = cursor.toString();
            }
            if (isDraining
                    && page.isCaughtUp()
                    && page.failures().isEmpty()
                    && cursor.partsByShardId().values().stream()
                            .allMatch(part -> part.cursor().position() >= drainPosition)) {
                group.activeCount--;
            } else {
                scheduleRead();
            }
        }

        private boolean hasPassedRetention() {
            return cursor.partsByShardId().values().stream()
                    .anyMatch(part -> cluster.hasReachedTime(
                            part.cursor().getOldestPosition() + retentionSeconds * EventQueue.SECOND));
        }

        private void countPhases() {
            for (FeedCursor.Part part : cursor.partsByShardId().values()) {
                ShardCursor.Scan scan = part.cursor().scan();
                ShardCursor.Hint hint = part.cursor().hint();
                if (scan != null) {
                    environment.counters().incrementSum(scan.isCopy() ? "feed.copy_pages" : "feed.scan_pages");
                } else if (hint != null && hint.isInIndex()) {
                    environment.counters().incrementSum("feed.index_pages");
                }
            }
        }

        private void handleFailure(Failure failure) {
            group.lastOutcome = failure;
            if (failure.code() != ErrorCode.FEED_EXPIRED) {
                // A session from before an accepted loss gets DATA_LOST for good.
                session = failure.code() == ErrorCode.DATA_LOST ? createSession() : session;
                scheduleRead();
            } else if (!mayExpire.getAsBoolean() && !hasPassedRetention()) {
                throw new Violation(
                        Violation.Kind.UNAVAILABLE, "a cursor within the retention has expired: " + failure);
            } else if (checker.equals(group.checker)) {
                group.start = FeedStart.FULL_COPY;
                group.openFeed();
            }
        }
    }
}
