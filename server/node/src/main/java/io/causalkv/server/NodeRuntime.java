package io.causalkv.server;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.host.Host;
import io.causalkv.protocol.host.HostClock;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.host.SuperblockStore;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.transaction.TransactionCounter;
import io.causalkv.server.admin.AdminRegistry;
import io.causalkv.server.admission.AdmissionControl;
import io.causalkv.server.config.EmulationConfig;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.emulation.Emulator;
import io.causalkv.server.frontend.ClientFrontend;
import io.causalkv.server.frontend.RequestHandler;
import io.causalkv.server.hoststate.SavedMapFile;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.metrics.ServerMetrics.Timer;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.peer.PeerEnvironment;
import io.causalkv.server.peer.PeerTransport;
import io.causalkv.server.peer.SafetyBounds;
import io.causalkv.server.security.NodeSecurity;
import io.causalkv.server.security.Principal;
import io.causalkv.storage.NodeStorage;
import io.causalkv.storage.log.SegmentedLog;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Connects the protocol to its clients, peers, storage and clocks. Confined to the node's loop, except for {@link
 * #getMap} and the getters of its parts. Any exception from the protocol is a failed invariant and stops the node.
 */
final class NodeRuntime implements NodeLoop.Stage, HostClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeRuntime.class);
    private static final long STALL_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The longest wait in the selector while the log has a batch to collect. */
    private static final long BATCH_CHECK_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private final NodeLoop loop;
    private final SegmentedLog log;
    private final long tickNanos;
    private final ServerMetrics metrics = new ServerMetrics();
    private final Map<NodeEvent.Type, Long> eventCounts = new EnumMap<>(NodeEvent.Type.class);
    private final BatchingPolicy batching;
    private final @Nullable Emulator emulator;
    private final AdminRegistry adminCommands;
    private final AdmissionControl admission;
    private final ClientFrontend frontend;
    private final PeerTransport peers;
    private final ProtocolNode protocol;
    private volatile ClusterMap map;
    private Consumer<ClusterMap> mapListener = _ -> {};
    private long nextTickNanos;
    private long nextStallCheckNanos;
    private boolean isSalvaging;

    NodeRuntime(
            NodeConfig config,
            ClusterMap initialMap,
            NodeLoop loop,
            NodeStorage storage,
            @Nullable SuperblockStore superblocks,
            NodeSecurity security,
            Executor blockingExecutor) {
        this.loop = loop;
        log = storage.getLog();
        map = initialMap;
        tickNanos = TimeUnit.MICROSECONDS.toNanos(config.protocol().tickMicros());
        batching = new BatchingPolicy(config.limits());
        EmulationConfig emulation = config.emulation();
        emulator = emulation == null
                ? null
                : new Emulator(emulation, loop, config.nodeId(), initialMap, storage, blockingExecutor);
        adminCommands = new AdminRegistry(loop);
        admission = AdmissionControl.createControl(config.limits(), security.isEnabled(), loop, metrics);
        frontend = new ClientFrontend(
                loop,
                admission,
                metrics,
                this::dispatchRequest,
                keys -> getProtocol().prefetchKeys(keys));
        long silenceTimeoutNanos =
                2 * TimeUnit.MICROSECONDS.toNanos(config.protocol().failureTimeoutMicros());
        peers = new PeerTransport(
                new PeerEnvironment(loop, security, metrics, config.limits().peerBufferBytes(), silenceTimeoutNanos),
                config.nodeId(),
                initialMap,
                SafetyBounds.of(config.protocol()),
                this::handleMessage);
        var random = new SplittableRandom(new SecureRandom().nextLong());
        protocol = new ProtocolNode(
                config.nodeId(),
                initialMap,
                config.protocol(),
                new Host(this, peers, storage.getLog(), storage.getStore(), superblocks, random, this::recordEvent));
    }

    /** Starts the protocol, whose log has been replayed. It learns the map of {@code savedMap} as it would a peer's. */
    void start(SavedMapFile savedMap) {
        loop.refreshTime();
        mapListener = savedMap::saveMap;
        publishMap();
        protocol.start();
        ClusterMap saved = savedMap.findMap();
        if (saved != null) {
            protocol.installMap(saved);
        }
        loop.setStage(this);
    }

    /** Replaces {@link #start} in a {@link SalvageServer}. The protocol then gets no tick and no message. */
    void startSalvage() {
        isSalvaging = true;
        publishMap();
        protocol.getMergeService().startSalvage();
        loop.setStage(this);
    }

    @Override
    public long runStage(long iterationStartNanos) {
        if (loop.getNanos() >= nextTickNanos) {
            handleTick(loop.getNanos());
        }
        if (emulator != null) {
            emulator.pollRulesFile();
        }
        admission.scheduler().serveRequests();
        log.setPolled(batching.getPollIntervalNanos() > 0);
        long deadlineNanos = nextTickNanos;
        if (loop.getNanos() >= batching.getNextBatchNanos(protocol.hasUrgentWork())) {
            if (protocol.hasPendingWork()) {
                batching.recordBatch(iterationStartNanos);
            }
            protocol.flush();
        }
        if (protocol.hasPendingWork()) {
            deadlineNanos = Math.min(deadlineNanos, batching.getNextBatchNanos(protocol.hasUrgentWork()));
        }
        if (log.hasSubmittedBatch()) {
            deadlineNanos = Math.min(deadlineNanos, loop.getNanos() + BATCH_CHECK_NANOS);
        }
        publishMap();
        loop.flushOutputs();
        loop.runBackgroundTasks(admission.scheduler().hasWaitingRequests());
        long nowNanos = loop.refreshTime();
        batching.finishIteration(nowNanos);
        loop.setPollInterval(batching.getPollIntervalNanos());
        metrics.recordDuration(Timer.LOOP_ITERATION, nowNanos - iterationStartNanos);
        return admission.scheduler().hasWaitingRequests() ? 0 : deadlineNanos;
    }

    /** Waking up for each log batch instead would take a fifth of the loop's time. See journal/cost-at-low-rates.md. */
    @Override
    public void collectCompletions() {
        log.collectBatch();
    }

    /** A write waits for the logs of two nodes. A further poll at each would make it miss its latency budget. */
    @Override
    public boolean awaitsOverdueTask() {
        return TimeUnit.MICROSECONDS.toNanos(log.getPendingMicros()) > batching.getPollIntervalNanos() / 2;
    }

    void handleRequest(Request request, Consumer<Reply> onReply) {
        if (loop.hasFailed()) {
            return;
        }
        try {
            batching.countArrivals(1);
            protocol.handleRequest(request, onReply);
        } catch (Throwable e) {
            loop.reportFailure(e);
        }
    }

    /** Returns the handler of a connection whose requests are meant for the node {@code targetId}. */
    RequestHandler createForwardingHandler(int targetId) {
        return (request, principal, onReply) -> {
            if (request instanceof Request.Admin || isSalvaging || loop.hasFailed()) {
                dispatchRequest(request, principal, onReply);
                return;
            }
            try {
                protocol.forwardRequest(targetId, request, onReply);
            } catch (Throwable e) {
                loop.reportFailure(e);
            }
        };
    }

    void exportMetrics(Map<String, Long> target) {
        metrics.exportValues(target);
        admission.exportGauges(target);
        target.put("loop_stall_micros_total", loop.getStalls().getTotalNanos() / 1000);
        target.put("poll_interval_micros", batching.getPollIntervalNanos() / 1000);
        target.put("peer_unsent_bytes", peers.getUnsentBytes());
        target.put("imports_unfinished", protocol.getPurgeHolds().countActiveHolds());
        target.put(
                "backup_age_micros", protocol.getExports().findBackupAgeMicros().orElse(-1_000_000));
        target.put("imported_writes_total", protocol.getPurgeHolds().getImportedWriteCount());
        for (TransactionCounter counter : TransactionCounter.values()) {
            target.put("transactions_total{type=\"" + counter + "\"}", protocol.getTransactionCount(counter));
        }
        for (NodeEvent.Type type : NodeEvent.Type.values()) {
            target.put("events_total{type=\"" + type + "\"}", eventCounts.getOrDefault(type, 0L));
        }
    }

    @Override
    public long getMonotonicMicros() {
        return loop.getNanos() / 1000;
    }

    @Override
    public void refreshMonotonicClock() {
        loop.refreshTime();
    }

    @Override
    public long getWallClockMicros() {
        Instant now = Instant.now();
        long skewMicros = emulator == null ? 0 : emulator.getClockSkewMicros();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000 + skewMicros;
    }

    ClusterMap getMap() {
        return map;
    }

    ProtocolNode getProtocol() {
        return protocol;
    }

    PeerTransport getPeers() {
        return peers;
    }

    AdmissionControl getAdmission() {
        return admission;
    }

    ClientFrontend getFrontend() {
        return frontend;
    }

    AdminRegistry getAdminCommands() {
        return adminCommands;
    }

    ServerMetrics getMetrics() {
        return metrics;
    }

    @Nullable
    Emulator getEmulator() {
        return emulator;
    }

    private void handleTick(long nowNanos) {
        nextTickNanos = Math.max(nextTickNanos + tickNanos, nowNanos + tickNanos / 2);
        if (!isSalvaging) {
            protocol.handleTick();
            peers.handleTick();
        }

        if (nowNanos >= nextStallCheckNanos) {
            nextStallCheckNanos = nowNanos + STALL_CHECK_NANOS;
            admission.memory().closeStalledConnections();
        }
    }

    private void dispatchRequest(Request request, Principal principal, Consumer<Reply> onReply) {
        if (request instanceof Request.Admin admin) {
            adminCommands.handleRequest(admin, principal, onReply);
        } else if (isSalvaging
                && !(request instanceof Request.Hello
                        || request instanceof Request.Ping
                        || request instanceof Request.FetchMap)) {
            onReply.accept(new Reply.Failure(request.id(), ErrorCode.RECOVERING, "this node runs with --salvage"));
        } else if (request instanceof Request.Hello && emulator == null) {
            handleRequest(request, reply -> onReply.accept(((Reply.NodeState) reply).markSiteIndependent()));
        } else {
            handleRequest(request, onReply);
        }
    }

    private void handleMessage(int senderId, PeerMessage message) {
        if (loop.hasFailed() || isSalvaging) {
            return;
        }
        try {
            if (message instanceof PeerMessage.Append append) {
                batching.countArrivals(append.entries().size());
            }
            protocol.handleMessage(senderId, message);
        } catch (Throwable e) {
            loop.reportFailure(e);
        }
    }

    private void publishMap() {
        ClusterMap current = protocol.getMap();
        if (current != map) {
            map = current;
            peers.updateMap(current);
            mapListener.accept(current);
        }
    }

    private void recordEvent(NodeEvent event) {
        eventCounts.merge(event.type(), 1L, Long::sum);
        Level level = switch (event.type()) {
            case RANGES_DAMAGED, RANGES_LOST, COPIES_MISSING, POSSIBLE_DATA_LOSS, DIVERGENCE_REPAIRED -> Level.ERROR;
            case LOSS_ACCEPTED, LEFT_FRONTIER, ISOLATED, ROLLBACK_DETECTED -> Level.WARN;
            default -> Level.INFO;
        };
        LOGGER.atLevel(level).log("event={} {}", event.type().name().toLowerCase(Locale.ROOT), event.detail());
    }
}
