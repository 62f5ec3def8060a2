package io.causalkv.simulator.scenario;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import io.causalkv.simulator.oracle.FaultHistory;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.oracle.UnverifiedRestarts;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.oracle.WriteLedger;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.EventQueue;
import io.causalkv.simulator.runtime.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Users that issue random operations, move between sites, and pass tokens to each other. */
public final class Workload {
    private static final long PROBE_WINDOW_MICROS = EventQueue.SECOND;
    /** More writes, with their hedges, would overflow the smallest unsettled table. */
    private static final int PROBE_WRITE_COUNT = 8;

    private static final int SITE_USER_COUNT = 6;
    private static final int JUDGED_USER_COUNT = 4;
    private static final int HOT_KEY_COUNT = 3;
    private static final double HOT_FRACTION = 0.4;
    /** Reads of recently written keys are the ones that replicas disagree about. */
    private static final double RECENT_FRACTION = 0.3;

    private static final int RECENT_WRITE_COUNT = 100;
    private static final double TOKEN_MERGE_FRACTION = 0.02;
    private static final double BATCH_FRACTION = 0.05;
    private static final double EXPIRING_FRACTION = 0.5;
    private static final byte[] SORT_KEY_BOUND = {'c'};

    private record SiteUsers(int siteId, CheckedSiteSession session, SimulatedClient client) {}

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final SeededRandom random;
    private final WriteLedger ledger;
    private final UnverifiedRestarts restarts;
    private final OperationListener listener;
    private final WorkloadProfile profile;
    private final EngineConfig config;
    private final List<SimulatedClient> clients;
    private final List<CheckedSession> sessionsByUser = new ArrayList<>();

    private final List<Key> writtenKeys = new ArrayList<>();

    private final List<SiteUsers> siteUsers = new ArrayList<>();
    private @Nullable Workload judgedUsers;
    private int sessionCount;
    private int activeUserCount;
    private boolean stopping;
    private boolean expiryEnabled;

    /** Starts one client at each site, and the users. */
    public Workload(
            SimulatedCluster cluster,
            WriteLedger ledger,
            OperationListener listener,
            WorkloadProfile profile,
            CacheMode cacheMode) {
        this.cluster = cluster;
        this.ledger = ledger;
        restarts = UnverifiedRestarts.observeCluster(cluster);
        this.listener = listener;
        this.profile = profile;
        environment = cluster.getEnvironment();
        random = environment.random().splitSource();
        config = EngineConfig.DEFAULT
                .withCacheMode(cacheMode)
                .withTimeoutMicros(profile.timeoutMicros())
                .withRebindEnabled(profile.rebindEnabled());
        clients = startClients(config);
        for (int user = 0; user < profile.userCount(); user++) {
            sessionsByUser.add(createSession());
            activeUserCount++;
            scheduleOperation(user);
        }
    }

    /** Adds users without a token at one site. Each of their commands goes to a random node of it. */
    public void addSiteUsers(FaultHistory faults) {
        addSiteUsers(
                faults, random.drawElement(cluster.getNodes()).getEndpoint().siteId(), SITE_USER_COUNT);
    }

    public void addSiteUsers(FaultHistory faults, int siteId, int userCount) {
        var client =
                new SimulatedClient(cluster, cluster.getMap().getSites().get(siteId), config.withRebindEnabled(false));
        var users = new SiteUsers(siteId, new CheckedSiteSession(cluster, ledger, listener, faults, siteId), client);
        siteUsers.add(users);
        for (int user = 0; user < userCount; user++) {
            activeUserCount++;
            scheduleSiteCommand(users);
        }
    }

    /** Adds a few users whose clients rebind and wait 2.5 s, and whose outcomes go to {@code judge}. */
    public void addJudgedUsers(OperationListener judge) {
        judgedUsers = new Workload(
                cluster,
                ledger,
                judge,
                new WorkloadProfile(
                        profile.keys(),
                        JUDGED_USER_COUNT,
                        profile.meanSessionLength(),
                        200 * EventQueue.MILLISECOND,
                        0.2,
                        profile.deleteFraction(),
                        profile.roamingFraction(),
                        2500 * EventQueue.MILLISECOND,
                        true),
                config.cacheMode());
    }

    /** Gives some of the later puts a time to live. */
    public void enableExpiry() {
        expiryEnabled = true;
        if (judgedUsers != null) {
            judgedUsers.enableExpiry();
        }
    }

    /** Lets each user finish its operation and start no other. */
    public void stopUsers() {
        stopping = true;
        if (judgedUsers != null) {
            judgedUsers.stopUsers();
        }
    }

    public boolean isIdle() {
        return activeUserCount == 0 && (judgedUsers == null || judgedUsers.isIdle());
    }

    /** Makes each session read, and some also write, and fails the simulation if any is refused. */
    public void probeSessions() {
        // The workload's timeout may be shorter than a write over the slowest links.
        List<SimulatedClient> probeClients = startClients(EngineConfig.DEFAULT);
        for (CheckedSession session : sessionsByUser) {
            session.moveToClient(random.drawElement(probeClients));
            Runnable onDone = () -> activeUserCount--;
            Runnable onRead = activeUserCount < PROBE_WRITE_COUNT
                    ? () -> session.putValue(drawKey(), 0, expectSuccess(List.of(), onDone))
                    : onDone;
            long delayMicros = activeUserCount++ * PROBE_WINDOW_MICROS / sessionsByUser.size();
            environment.events().scheduleAfter(delayMicros, () -> probeKey(session, drawKey(), probeClients, onRead));
        }
        siteUsers.forEach(users -> probeSiteSession(users, probeClients.get(users.siteId)));
    }

    /** Makes each session that has a causal past read one of {@code lostKeys}, and other keys. It may be refused, but no result may be stale. */
    public void probeLostKeys(List<Key> lostKeys) {
        for (CheckedSession session : sessionsByUser) {
            if (session.getState().getContext().getMaxPosition() > 0) {
                activeUserCount += 2;
                session.getValue(random.drawElement(lostKeys), Callback.of(_ -> activeUserCount--, failure -> {
                    environment.counters().incrementSum("oracle.lost_key_refusals", failure.code());
                    activeUserCount--;
                }));
                startRead(session, () -> activeUserCount--);
            }
        }
    }

    /** A session from before an accepted loss of the range of {@code key} may get DATA_LOST. A new session must then be served. */
    private void probeKey(CheckedSession session, Key key, List<SimulatedClient> probeClients, Runnable onRead) {
        session.getValue(key, Callback.of(_ -> onRead.run(), failure -> {
            if (failure.code() == ErrorCode.DATA_LOST && startedBeforeAcceptedLoss(session, key)) {
                CheckedSession newSession = createSession();
                newSession.moveToClient(random.drawElement(probeClients));
                newSession.getValue(key, expectSuccess(List.of(key), onRead));
            } else {
                expectSuccess(List.of(key), onRead).handleFailure(failure);
            }
        }));
    }

    private boolean startedBeforeAcceptedLoss(CheckedSession session, Key key) {
        return cluster.getReplicas(key).stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.getProtocol().getDiagnostics().replicas().stream())
                .filter(replica ->
                        replica.status().shardId() == cluster.getShard(key).id())
                .mapToLong(replica -> replica.status().loss().findAcceptedLossMicros(key.getLocator()))
                .anyMatch(lossMicros -> lossMicros > 0 && session.getState().getStartMicros() <= lossMicros);
    }

    private void probeSiteSession(SiteUsers users, SimulatedClient client) {
        for (SimulatedNode node : listNodes(users.siteId)) {
            activeUserCount++;
            users.session.runCommand(
                    node,
                    client,
                    EngineConfig.DEFAULT.timeoutMicros(),
                    // A lease for writes proves that the lease grantors have recovered the past.
                    () -> new CheckedSiteSession.Operation(Access.WRITE, (session, onDone) -> {
                        Key key = drawKey();
                        session.getValue(key, expectSuccess(List.of(key), onDone));
                    }),
                    refusal -> {
                        if (refusal != null) {
                            throw new Violation(
                                    Violation.Kind.UNAVAILABLE,
                                    "the site's session failed at %s after the recovery: %s".formatted(node, refusal));
                        }
                        activeUserCount--;
                    });
        }
    }

    private <T> Callback<T> expectSuccess(List<Key> readKeys, Runnable onSuccess) {
        return Callback.of(_ -> onSuccess.run(), failure -> {
            if (!restarts.isDueToLostPeriod(readKeys, failure)) {
                throw new Violation(Violation.Kind.UNAVAILABLE, "an operation failed after the recovery: " + failure);
            }
            onSuccess.run();
        });
    }

    private List<SimulatedClient> startClients(EngineConfig clientConfig) {
        return cluster.getMap().getSites().stream()
                .map(site -> new SimulatedClient(cluster, site, clientConfig))
                .toList();
    }

    private CheckedSession createSession() {
        return new CheckedSession("s" + sessionCount++, cluster, ledger, listener, random.drawElement(clients));
    }

    private void scheduleOperation(int user) {
        environment.events().scheduleAfter(random.drawBetween(1, profile.maxThinkMicros()), () -> {
            if (stopping) {
                activeUserCount--;
                return;
            }
            CheckedSession session = selectSession(user);
            drawOperation().body().accept(session, () -> scheduleOperation(user));
        });
    }

    private void scheduleSiteCommand(SiteUsers users) {
        environment.events().scheduleAfter(random.drawBetween(1, profile.maxThinkMicros()), () -> {
            List<SimulatedNode> nodes = listNodes(users.siteId);
            if (stopping || nodes.isEmpty()) {
                activeUserCount--;
                return;
            }
            users.session.runCommand(
                    random.drawElement(nodes),
                    users.client,
                    profile.timeoutMicros(),
                    this::drawOperation,
                    _ -> scheduleSiteCommand(users));
        });
    }

    private List<SimulatedNode> listNodes(int siteId) {
        return cluster.getNodes().stream()
                .filter(node -> node.getEndpoint().siteId() == siteId)
                .toList();
    }

    private CheckedSiteSession.Operation drawOperation() {
        return random.drawChance(profile.writeFraction())
                ? new CheckedSiteSession.Operation(Access.WRITE, this::startWrite)
                : new CheckedSiteSession.Operation(Access.READ, this::startRead);
    }

    private CheckedSession selectSession(int user) {
        CheckedSession session = sessionsByUser.get(user);
        if (random.nextInt(profile.meanSessionLength()) == 0) {
            // Two users that share a session make its operations overlap.
            session = random.drawChance(0.1) ? random.drawElement(sessionsByUser) : createSession();
        } else if (random.drawChance(profile.roamingFraction())) {
            CheckedSession moved = createSession();
            moved.importToken(session);
            session = moved;
        }
        if (random.drawChance(TOKEN_MERGE_FRACTION)) {
            session.importToken(random.drawElement(sessionsByUser));
        }
        sessionsByUser.set(user, session);
        return session;
    }

    private void startWrite(CheckedSession session, Runnable onDone) {
        Key key = drawKey();
        writtenKeys.add(key);
        if (random.drawChance(BATCH_FRACTION)) {
            session.putBatch(drawKeys(6, this::drawKey), onDone);
        } else if (random.drawChance(profile.deleteFraction()) && ledger.canBeginDelete(key)) {
            session.deleteValue(key, ignoreOutcome(onDone));
        } else {
            session.putValue(key, random.drawOne(0, 0, 0, 200), drawExpiration(), ignoreOutcome(onDone));
        }
    }

    private Expiration drawExpiration() {
        return expiryEnabled && random.drawChance(EXPIRING_FRACTION)
                ? Expiration.ofTimeToLive(Duration.ofMillis(random.drawOne(1, 30, 100, 300, 1000, 5000)))
                : Expiration.NEVER;
    }

    private void startRead(CheckedSession session, Runnable onDone) {
        switch (random.nextInt(8)) {
            case 0 -> session.getValues(drawKeys(4, this::drawReadKey), ignoreOutcome(onDone));
            case 1 -> session.scanRange(drawRange(), random.drawOne(1, 2, 100), ignoreOutcome(onDone));
            case 2 -> session.readRange(drawRange(), random.drawOne(1, 2, 100), ignoreOutcome(onDone));
            default -> session.getValue(drawReadKey(), ignoreOutcome(onDone));
        }
    }

    private static <T> Callback<T> ignoreOutcome(Runnable onDone) {
        return Callback.of(_ -> onDone.run(), _ -> onDone.run());
    }

    private Key drawKey() {
        List<Key> keys = profile.keys();
        return keys.get(
                random.nextInt(random.drawChance(HOT_FRACTION) ? Math.min(HOT_KEY_COUNT, keys.size()) : keys.size()));
    }

    private Key drawReadKey() {
        return !writtenKeys.isEmpty() && random.drawChance(RECENT_FRACTION)
                ? writtenKeys.get(
                        random.nextInt(Math.max(0, writtenKeys.size() - RECENT_WRITE_COUNT), writtenKeys.size()))
                : drawKey();
    }

    private List<Key> drawKeys(int maxCount, Supplier<Key> drawOneKey) {
        return random.ints(random.nextInt(2, maxCount + 1))
                .mapToObj(_ -> drawOneKey.get())
                .distinct()
                .toList();
    }

    private KeyRange drawRange() {
        Key key = drawReadKey();
        Key partitionStart = key.withSortKey(new byte[0]);
        return switch (random.nextInt(4)) {
            case 0 -> new KeyRange(key, null);
            case 1 -> new KeyRange(partitionStart, key.withSortKey(SORT_KEY_BOUND));
            default -> new KeyRange(partitionStart, null);
        };
    }
}
