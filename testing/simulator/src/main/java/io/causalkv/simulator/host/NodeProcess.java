package io.causalkv.simulator.host;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.host.BatchCounter;
import io.causalkv.protocol.host.DurableLog;
import io.causalkv.protocol.host.Host;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.host.PeerNetwork;
import io.causalkv.protocol.host.SiteContextMirror;
import io.causalkv.protocol.host.Superblock;
import io.causalkv.protocol.host.SuperblockStore;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.EventQueue;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One start of a node: the production {@link ProtocolNode} on a simulated event loop, log and store. */
final class NodeProcess {
    private static final long PURGE_INTERVAL_MICROS = 300 * EventQueue.MILLISECOND;

    private final long flushSpacingMicros;
    private final EventLoop loop;
    private final SimulatedLog log;
    private final SimulatedStore store;
    private final ProtocolNode protocol;
    private boolean flushScheduled;

    NodeProcess(SimulatedCluster cluster, SimulatedNode node, Disk disk, ClusterMap initialMap) {
        Environment environment = cluster.getEnvironment();
        HostProfile profile = cluster.getProfile();
        flushSpacingMicros = profile.flushSpacingMicros();
        loop = new EventLoop(environment.events(), this::requestFlush);
        log = new SimulatedLog(environment, profile, loop, disk, node.getDiskTiming(), node::reportDurableRecord);
        store = new SimulatedStore(
                environment,
                profile,
                loop,
                disk,
                node.getDiskTiming(),
                () -> cluster.notifyObservers(observer -> observer.handleBlocksDropping(node)));
        var host = new Host(
                node.getClock(),
                createNetwork(node, environment),
                log,
                store,
                createRecordStore(node, profile),
                environment.random().splitSource(),
                node::reportEvent);
        protocol = new ProtocolNode(node.getId(), initialMap, cluster.getConfig(), host);
        protocol.getSiteSession().setMirror(createMirror(node.getMirroredPasts(), profile));
        List.copyOf(disk.snapshot()).forEach(protocol::replayRecord);
        List.copyOf(disk.logRecords()).forEach(protocol::replayRecord);

        long tickMicros = cluster.getConfig().tickMicros();
        loop.scheduleAfter(
                environment.random().nextLong(tickMicros),
                () -> loop.scheduleRepeating(tickMicros, protocol::handleTick));
        loop.scheduleRepeating(
                PURGE_INTERVAL_MICROS,
                () -> store.purgeTombstones(
                        row -> cluster.notifyObservers(observer -> observer.handleTombstonePurged(node, row))));
    }

    ProtocolNode getProtocol() {
        return protocol;
    }

    SimulatedStore getStore() {
        return store;
    }

    void runAction(Consumer<ProtocolNode> action) {
        loop.runAction(() -> action.accept(protocol));
    }

    void setPaused(boolean paused) {
        loop.setPaused(paused);
    }

    void crashProcess() {
        loop.stopLoop();
        log.simulateCrash();
        store.simulateCrash();
    }

    /** A node that spaces its log batches also defers messages. */
    private PeerNetwork createNetwork(SimulatedNode node, Environment environment) {
        return new PeerNetwork() {
            @Override
            public void sendMessage(int nodeId, PeerMessage message) {
                node.sendMessage(nodeId, message, 0);
            }

            @Override
            public boolean isReceivingMessage(int nodeId, Lane lane) {
                return node.isReceivingMessage(nodeId, lane);
            }

            @Override
            public boolean hasSlowInboundMessage(int nodeId, Lane lane) {
                return node.hasSlowInboundMessage(nodeId, lane);
            }

            @Override
            public boolean hasSlowOutboundMessage(int nodeId, Lane lane) {
                return node.hasSlowOutboundMessage(nodeId, lane);
            }

            @Override
            public void sendDeferrableMessage(int nodeId, PeerMessage message) {
                node.sendMessage(
                        nodeId,
                        message,
                        flushSpacingMicros == 0 ? 0 : environment.random().nextLong(MAX_DEFERRAL_MICROS));
            }
        };
    }

    private SiteContextMirror createMirror(Map<Integer, Context> pastsBySiteId, HostProfile profile) {
        return new SiteContextMirror() {
            @Override
            public @Nullable Context findPast(int siteId) {
                return pastsBySiteId.get(siteId);
            }

            @Override
            public void savePast(int siteId, Context past, Runnable onSaved) {
                loop.scheduleAfter(profile.diskLatencyMicros() / 2, () -> {
                    pastsBySiteId.put(siteId, past);
                    onSaved.run();
                });
            }
        };
    }

    private @Nullable SuperblockStore createRecordStore(SimulatedNode node, HostProfile profile) {
        Superblock initialRecord = node.getSuperblock();
        if (initialRecord == null) {
            return null;
        }
        return new SuperblockStore() {
            private BatchCounter requestedCounter = BatchCounter.EMPTY;

            @Override
            public Superblock getInitialRecord() {
                return initialRecord;
            }

            @Override
            public void saveRecord(Superblock record, Runnable onSaved) {
                loop.scheduleAfter(profile.diskLatencyMicros(), () -> {
                    node.setSuperblock(record);
                    onSaved.run();
                });
            }

            @Override
            public BatchCounter getInitialCounter() {
                return node.getBatchCounter();
            }

            @Override
            public long findRetainedTimeMicros() {
                return node.findRetainedTimeMicros();
            }

            @Override
            public void retainTime(long timeMicros) {
                node.retainTime(timeMicros);
            }

            @Override
            public boolean isInitialCounterDurable() {
                return node.isCounterDurable();
            }

            // The batch's latency includes this write. A crash before it can persist the batch without the counter.
            @Override
            public DurableLog.EndRecorder prepareCounter(BatchCounter counter, long diskId) {
                requestedCounter = counter;
                return (sequence, digest) -> node.setBatchCounter(
                        requestedCounter.withCurrent(new BatchCounter.LogEnd(diskId, sequence, digest)));
            }

            @Override
            public void saveCounter(BatchCounter counter, Runnable onFinished) {
                requestedCounter = counter;
                node.setBatchCounter(counter);
                onFinished.run();
            }
        };
    }

    private void requestFlush() {
        if (flushSpacingMicros == 0) {
            protocol.flush();
        } else if (!flushScheduled && protocol.hasPendingWork()) {
            flushScheduled = true;
            loop.scheduleAfter(flushSpacingMicros, () -> {
                flushScheduled = false;
                protocol.flush();
            });
        }
    }
}
