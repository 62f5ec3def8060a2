package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.Limits;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes of a client that is bound to one site, and the health of that site as its nodes report it. */
final class Binding {
    /** The most nodes of the site that are probed at once. */
    private static final int MAX_PROBE_COUNT = 8;

    /** Replaces {@link #MAX_PROBE_COUNT} once no node of the site is live, since all of its clients are probing it. */
    private static final int FAILED_SITE_PROBE_COUNT = 3;

    private static final long PROBE_ROTATION_MICROS = 3_000_000;

    /** From worst to best. */
    enum Health {
        DOWN,
        /** Answers, but is starting, isolated or stopping. It may still serve reads. */
        RESPONSIVE,
        /** Has not answered yet. */
        UNKNOWN,
        AVAILABLE
    }

    private final Dispatcher dispatcher;
    private final int siteId;
    private int[] siteNodeIds = {};

    /** The only node of the site that is pinged, for as long as it is available. */
    private int monitorNodeId = -1;

    private int probeOffset;
    private long availableMicros;
    private long unavailableMicros;
    private long nextIdleProbeMicros = Long.MIN_VALUE;
    private Site site;
    private Health health = Health.UNKNOWN;
    private boolean closed;

    Binding(Dispatcher dispatcher, int siteId) {
        this.dispatcher = dispatcher;
        this.siteId = siteId;
        site = dispatcher.getMap().getSites().get(siteId);
        probeOffset = dispatcher.host.getRandom().nextInt(Limits.MAX_NODE_ID);
        handleMapChange();
    }

    Site getSite() {
        return site;
    }

    Health getHealth() {
        return health;
    }

    /** Returns why the connection to the monitored node has failed, or null. */
    @Nullable
    Failure findMonitorFailure() {
        return siteNodeIds.length == 0 ? null : getLink(monitorNodeId).getFailure();
    }

    /** Returns an available node of the site to which the client has a direct link, or null. */
    @Nullable
    Node findGateway() {
        NodeLink monitor = siteNodeIds.length == 0 ? null : getLink(monitorNodeId);
        return monitor != null && getNodeHealth(monitor) == Health.AVAILABLE && !monitor.usesGateway()
                ? monitor.node
                : null;
    }

    /** See {@link NodeLink#requestStateSince}. */
    void requestStateSince(long timeMicros, long nowMicros) {
        if (siteNodeIds.length > 0) {
            getLink(monitorNodeId).requestStateSince(timeMicros, nowMicros);
        }
    }

    boolean isClosed() {
        return closed;
    }

    /** Makes the binding's operations select another one for their next attempt. */
    void closeBinding() {
        closed = true;
    }

    NodeLink getLink(int nodeId) {
        return dispatcher.links.getLink(siteId, nodeId);
    }

    void handleMapChange() {
        ClusterMap map = dispatcher.getMap();
        site = map.getSites().get(siteId);
        siteNodeIds = map.getNodes().stream()
                .filter(node -> node.siteId() == siteId)
                .mapToInt(Node::id)
                .toArray();
        if (siteNodeIds.length > 0 && map.findNode(monitorNodeId) == null) {
            monitorNodeId = siteNodeIds[probeOffset % siteNodeIds.length];
        }
    }

    void handleTick(long nowMicros, long elapsedMicros, boolean isCurrent) {
        health = siteNodeIds.length == 0 ? Health.DOWN : monitorSite(nowMicros, isCurrent);
        if (health == Health.AVAILABLE
                && dispatcher.config.rebindEnabled()
                && PartitionDetector.isCutOff(dispatcher, site, nowMicros)) {
            health = Health.RESPONSIVE;
        }
        availableMicros = health == Health.AVAILABLE ? availableMicros + elapsedMicros : 0;
        unavailableMicros = health == Health.AVAILABLE ? 0 : unavailableMicros + elapsedMicros;
        if (unavailableMicros > PROBE_ROTATION_MICROS) {
            unavailableMicros = 0;
            probeOffset++;
        }
    }

    private Health monitorSite(long nowMicros, boolean isCurrent) {
        boolean mayProbe = !dispatcher.pings.isIdle() || tryStartIdleProbe(nowMicros);
        NodeLink monitor = getLink(monitorNodeId);
        boolean isPingDue = !isCurrent
                || dispatcher.pings.isIdle()
                || getNodeHealth(monitor) != Health.AVAILABLE
                || dispatcher.pings.tryStartPing(monitor.getStateAgeMicros(nowMicros), availableMicros);
        useLink(monitor, mayProbe && isPingDue, nowMicros);
        return isAvailableOrPending(monitor)
                ? getNodeHealth(monitor)
                : probeOtherNodes(getNodeHealth(monitor), mayProbe, nowMicros);
    }

    /**
     * Probes one further node and, unless that answers, several at once. They are spread evenly over the site's live
     * nodes, because nodes with adjacent ids often share a rack.
     */
    private Health probeOtherNodes(Health monitorHealth, boolean mayProbe, long nowMicros) {
        int[] liveNodeIds =
                IntStream.of(siteNodeIds).filter(dispatcher.view::isLive).toArray();
        int[] nodeIds = liveNodeIds.length > 0 ? liveNodeIds : siteNodeIds;
        int probeCount = Math.min(
                nodeIds.length,
                liveNodeIds.length > 0 && dispatcher.view.hasLiveNodes() ? MAX_PROBE_COUNT : FAILED_SITE_PROBE_COUNT);
        Health best = monitorHealth;
        boolean isFirstProbe = true;
        for (int index = 0; index < probeCount; index++) {
            int nodeId = nodeIds[(probeOffset + index * nodeIds.length / probeCount) % nodeIds.length];
            if (nodeId == monitorNodeId) {
                continue;
            }
            NodeLink link = getLink(nodeId);
            useLink(link, mayProbe, nowMicros);
            if (getNodeHealth(link).compareTo(best) > 0) {
                best = getNodeHealth(link);
                monitorNodeId = best == Health.AVAILABLE ? nodeId : monitorNodeId;
            }
            if (isFirstProbe && isAvailableOrPending(link)) {
                break;
            }
            isFirstProbe = false;
        }
        return best;
    }

    private boolean tryStartIdleProbe(long nowMicros) {
        if (nowMicros < nextIdleProbeMicros) {
            return false;
        }
        nextIdleProbeMicros = nowMicros + PingSchedule.IDLE_INTERVAL_MICROS;
        return true;
    }

    private static void useLink(NodeLink link, boolean refreshesState, long nowMicros) {
        link.recordProbeUse(nowMicros);
        if (refreshesState) {
            link.refreshState(nowMicros);
        }
    }

    /** Returns whether the node is available, or its first answer is not overdue yet. */
    private static boolean isAvailableOrPending(NodeLink link) {
        return getNodeHealth(link).compareTo(Health.UNKNOWN) >= 0 && !link.isSilent();
    }

    private static Health getNodeHealth(NodeLink link) {
        if (!link.isUsable()) {
            return Health.DOWN;
        }
        if (!link.isReady()) {
            return Health.UNKNOWN;
        }
        return link.isAvailable() ? Health.AVAILABLE : Health.RESPONSIVE;
    }
}
