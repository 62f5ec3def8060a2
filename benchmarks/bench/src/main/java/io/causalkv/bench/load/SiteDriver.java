package io.causalkv.bench.load;

import io.causalkv.bench.data.KeyChooser;
import io.causalkv.bench.data.KeyspaceData;
import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.measure.Series;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.plan.SessionRange;
import io.causalkv.bench.workload.Chain;
import io.causalkv.bench.workload.Workload;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.Site;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one site on one thread, and their arrivals. An arrival goes to a random idle session. If none is idle
 * it waits, and its latency still runs from its scheduled time. Not thread-safe, other than its getters.
 */
final class SiteDriver implements Completion {
    /** Lets the event loop read replies between the batches of a backlog. */
    private static final int MAX_STARTS_PER_BATCH = 1024;

    private static final long BATCH_INTERVAL_MICROS = 1_000;
    private static final int MAX_WAITING_READERS = 1024;

    private final Worker worker;
    private final RunPlan plan;
    private final Workload workload;
    private final SessionRange range;
    private final Site site;
    private final RecordingClient client;
    private final ArrivalProcess arrivals;
    private final DisplacedSessions displacedSessions;
    private final IdleSessions idleSessions;
    private final Queue<Consumer<UserSession>> waitingReaders = new ArrayDeque<>();
    private int sessionCount;
    private boolean starting;
    private boolean stopped;
    private boolean batchScheduled;

    /** Creates the sessions of {@code range}, each with {@code startContext}, which covers the preload. */
    SiteDriver(Worker worker, SessionRange range, ClientEngine engine, Context startContext) {
        this.worker = worker;
        this.range = range;
        idleSessions = new IdleSessions(worker.random);
        plan = worker.shared.plan;
        workload = plan.workload();
        site = plan.homes().get(range.homeIndex());
        double loadShare = (double) range.sessionCount() / workload.userCount();
        client = new RecordingClient(worker, site, engine, new ProbeStarter(worker, loadShare));
        arrivals = ArrivalProcess.createForRun(plan, loadShare, worker.random);
        displacedSessions = new DisplacedSessions(worker.shared, range, startContext);
        for (; sessionCount < range.sessionCount(); sessionCount++) {
            idleSessions.addSession(
                    new UserSession(range.firstSessionId() + sessionCount, new SessionState(startContext, 0)));
        }
    }

    Worker getWorker() {
        return worker;
    }

    Site getSite() {
        return site;
    }

    int getHomeIndex() {
        return range.homeIndex();
    }

    RecordingClient getClient() {
        return client;
    }

    void handleTick(long nowMicros) {
        client.refreshMap();
        startOperations(nowMicros);
    }

    /** Returns the session to the idle ones, or moves it to another site. */
    @Override
    public void handleCompletion(UserSession session, @Nullable Version version) {
        // Keeping half of the sessions leaves enough of them for the site's fixed rate.
        if (worker.random.nextDouble() < workload.roamingFraction() && 2 * (sessionCount - 1) >= range.sessionCount()) {
            moveSession(session, chooseOtherDriver());
            return;
        }
        idleSessions.addSession(session);
        if (workload.isClosedLoop()) {
            startOperations(worker.getMicros());
        }
    }

    /** Passes the next idle session to {@code reader}. Returns false if too many are waiting for one. */
    boolean requestSession(Consumer<UserSession> reader) {
        if (waitingReaders.size() == MAX_WAITING_READERS) {
            return false;
        }
        waitingReaders.add(reader);
        startOperations(worker.getMicros());
        return true;
    }

    /** Returns whether the last arrival has completed. */
    boolean isDrained() {
        return client.getInFlightCount() == 0
                && worker.getMicros() >= plan.getEndMicros()
                && arrivals.getNextMicros() >= plan.getEndMicros();
    }

    void stopArrivals() {
        stopped = true;
    }

    private void startOperations(long nowMicros) {
        // An operation that fails at once completes within this method, which must not recurse.
        if (starting || stopped) {
            return;
        }
        starting = true;
        while (!waitingReaders.isEmpty() && !idleSessions.isEmpty()) {
            waitingReaders.remove().accept(idleSessions.takeSession());
        }
        if (!workload.isClosedLoop()) {
            startArrivals(nowMicros);
        } else if (nowMicros >= plan.getWarmUpStartMicros() && nowMicros < plan.getEndMicros()) {
            for (int count = Math.min(idleSessions.getCount(), MAX_STARTS_PER_BATCH); count > 0; count--) {
                startArrival(idleSessions.takeSession(), nowMicros);
            }
        }
        starting = false;
    }

    private void startArrivals(long nowMicros) {
        long lastDueMicros = Math.min(nowMicros, plan.getEndMicros() - 1);
        long expiryMicros = nowMicros - TimeUnit.MICROSECONDS.convert(worker.shared.access.timeout());
        int startCount = 0;
        for (; arrivals.getNextMicros() <= lastDueMicros; arrivals.advanceSchedule()) {
            long startMicros = arrivals.getNextMicros();
            Sample sample = worker.getSample(nowMicros);
            if (startMicros < expiryMicros) {
                sample.incrementCount(Counter.REFUSED);
                sample.incrementCount(Counter.NOT_STARTED);
            } else if (idleSessions.isEmpty()) {
                return;
            } else if (startCount++ == MAX_STARTS_PER_BATCH) {
                scheduleNextBatch();
                return;
            } else {
                sample.recordValue(Series.START_DELAY, nowMicros - startMicros);
                startArrival(idleSessions.takeSession(), startMicros);
            }
        }
    }

    /** Waiting for the next tick would limit the rate to one batch a tick. */
    private void scheduleNextBatch() {
        if (!batchScheduled) {
            batchScheduled = true;
            worker.scheduleTask(
                    () -> {
                        batchScheduled = false;
                        startOperations(worker.getMicros());
                    },
                    BATCH_INTERVAL_MICROS);
        }
    }

    private void startArrival(UserSession session, long startMicros) {
        if (displacedSessions.hasNext()
                && plan.schedule().getPeriodAt(startMicros).isSiteDown(site.id())) {
            // The real session stays out of use meanwhile, which bounds the requests in flight.
            worker.getSample(worker.getMicros()).incrementCount(Counter.REPLAYED_SESSIONS);
            startOperation(
                    displacedSessions.createSession(idleSessions, session),
                    startMicros,
                    (_, version) -> handleCompletion(session, version));
            return;
        }
        double draw = worker.random.nextDouble();
        for (Chain chain : workload.chains()) {
            draw -= chain.weight();
            if (draw < 0) {
                new ChainRun(chain, this, chooseOtherDriver()).startChain(session, startMicros, this);
                return;
            }
        }
        startOperation(session, startMicros, this);
    }

    private void startOperation(UserSession session, long startMicros, Completion completion) {
        KeyChooser keys = worker.chooser.chooseKeyspace();
        KeyspaceData data = keys.getData();
        int home = range.homeIndex();
        switch (worker.chooser.chooseType(data.getLoad())) {
            case GET -> client.getValue(session, data, keys.chooseKey(home, false), startMicros, completion);
            case MULTI_GET -> {
                int[] keyIds = keys.chooseDistinctKeys(home, data.getLoad().multiGetKeyCount());
                client.getValues(session, data, keyIds, startMicros, completion);
            }
            case SCAN -> client.scanPartition(session, data, keys.chooseKey(home, false), startMicros, completion);
            case PUT -> client.putValue(session, data, keys.chooseKey(home, true), startMicros, completion);
            case DELETE -> client.deleteValue(session, data, keys.chooseKey(home, true), startMicros, completion);
        }
    }

    /** Hands the session to {@code destination} with nothing but its token. */
    private void moveSession(UserSession session, SiteDriver destination) {
        SharedState shared = worker.shared;
        byte[] token = shared.tokenCodec.encodeBytes(session.state);
        int sessionId = session.id;
        sessionCount--;
        worker.getSample(worker.getMicros()).incrementCount(Counter.ROAMS);
        shared.transferCount.incrementAndGet();
        destination.worker.executeTask(() -> {
            destination.sessionCount++;
            destination.idleSessions.addSession(new UserSession(sessionId, shared.tokenCodec.decodeBytes(token, 0)));
            shared.transferCount.decrementAndGet();
        });
    }

    /** Returns a driver at another site, weighted by its sessions, or this one if the generator has no other site. */
    private SiteDriver chooseOtherDriver() {
        SiteDriver chosen = this;
        int totalWeight = 0;
        for (SiteDriver other : worker.shared.drivers) {
            if (other.range.homeIndex() != range.homeIndex()) {
                totalWeight += other.range.sessionCount();
                if (worker.random.nextInt(totalWeight) < other.range.sessionCount()) {
                    chosen = other;
                }
            }
        }
        return chosen;
    }
}
