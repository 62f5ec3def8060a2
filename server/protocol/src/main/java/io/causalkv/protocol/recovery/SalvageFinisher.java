package io.causalkv.protocol.recovery;

import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.MapExchange;
import io.causalkv.protocol.state.Replica;

/** Decides when a node whose log has lost records, and with them perhaps a map, may rely on its map again. */
public final class SalvageFinisher {
    /** For this many failure timeouts the node must have heard a quorum of failure groups, and no newer epoch. */
    private static final int CONFIRMATION_TIMEOUTS = 2;

    private final LocalNode node;
    private final MapExchange maps;
    private final FrontierTracker tracker;
    private long confirmedTickCount;

    public SalvageFinisher(LocalNode node, MapExchange maps, FrontierTracker tracker) {
        this.node = node;
        this.maps = maps;
        this.tracker = tracker;
    }

    public void handleTick() {
        if (!node.state().isSalvaging()) {
            return;
        }
        boolean isConfirmed = tracker.isConnected() && maps.hasNewestKnownMap();
        confirmedTickCount = isConfirmed ? confirmedTickCount + 1 : 0;
        boolean isMapCurrent =
                confirmedTickCount * node.config().tickMicros() >= CONFIRMATION_TIMEOUTS * node.getTimeoutMicros()
                        && node.state().getReplicas().stream().noneMatch(Replica::isCollecting);
        // A removed node hears from nobody, and no later map has it again.
        if (isMapCurrent || node.getMap().findNode(node.id()) == null) {
            node.commits().stageRecord(new LogRecord.SalvageFinished());
        }
    }
}
